/** Lets training read a model's query, and lets users list a batch. */
package dev.weft.sql.models.input;
