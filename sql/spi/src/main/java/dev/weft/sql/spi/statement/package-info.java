/** Weft's own statements, and what an extension's code can use during any statement. */
package dev.weft.sql.spi.statement;
