/** Runs Trino inside a node. This is the only package that uses Trino's internals. */
package dev.weft.sql.engine;
