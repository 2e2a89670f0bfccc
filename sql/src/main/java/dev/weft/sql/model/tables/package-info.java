/** The read-only tables of each model's schema, and {@code system.jobs} and {@code system.placement}. */
package dev.weft.sql.model.tables;
