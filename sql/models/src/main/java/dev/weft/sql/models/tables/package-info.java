/** The read-only tables of each model's schema, and those about training in the schema {@code system}. */
package dev.weft.sql.models.tables;
