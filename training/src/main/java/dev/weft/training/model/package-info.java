/** What {@code CREATE MODEL} records: a model's options, query and program, and its entry in the catalog. */
package dev.weft.training.model;
