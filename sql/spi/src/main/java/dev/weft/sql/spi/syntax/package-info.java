/** What the parsers of Weft's own statements share. */
package dev.weft.sql.spi.syntax;
