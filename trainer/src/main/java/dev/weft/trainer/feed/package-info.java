/** Turns a model's query into batches: a seeded, uniform sample of one snapshot, encoded and spooled in the store. */
package dev.weft.trainer.feed;
