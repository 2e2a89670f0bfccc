/** Puts TLS, passwords and the rules of access in front of Trino. */
package dev.weft.sql.trino.guard;
