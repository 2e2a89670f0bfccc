/** The statements about models, and the tables in which models and jobs can be read. */
package dev.weft.sql.models.statement;
