/** Runs the queries that the system sends itself. */
package dev.weft.sql.trino.internal;
