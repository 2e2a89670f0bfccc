/** Floating-point aggregates that round once, at the end, so that their results do not depend on the order of rows. */
package dev.weft.sql.models.input.exact;
