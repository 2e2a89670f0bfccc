/** The table functions {@code predict} and {@code evaluate}. */
package dev.weft.sql.models.scoring;
