/** Shows Trino's pages to the trainer as {@code Rows} of {@code Cells}, for the feed and for scoring alike. */
package dev.weft.sql.models.input.cells;
