/** The catalog {@code weft} as Trino sees it, through its public interfaces only. */
package dev.weft.sql.connector;
