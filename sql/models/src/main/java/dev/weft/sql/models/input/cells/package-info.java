/**
 * Shows Trino's pages to the training module as a {@code RowPage} of {@code Cells}, for sampling and for scoring alike.
 */
package dev.weft.sql.models.input.cells;
