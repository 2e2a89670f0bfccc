/** The audit log: what each gateway records of its clients, the files that hold it, and the table that shows it. */
package dev.weft.sql.tables.audit;
