/** The seams through which the rest of the system adds statements, tables and functions to the SQL engine. */
package dev.weft.sql.spi;
