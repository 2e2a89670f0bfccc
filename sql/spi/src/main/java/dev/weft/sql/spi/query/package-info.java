/** SQL that the system runs for itself. */
package dev.weft.sql.spi.query;
