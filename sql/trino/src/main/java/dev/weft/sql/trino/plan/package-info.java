/** Our changes to Trino's plans: repeatable queries, and table functions that stream and run where their rows are. */
package dev.weft.sql.trino.plan;
