/** Runs the statements about models. */
package dev.weft.sql.models.statement;
