/** Statements of our own, and what an extension's code has to hand in any statement. */
package dev.weft.sql.spi.statement;
