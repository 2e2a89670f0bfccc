/**
 * {@code WriterRouting} deals the rows to the writers, a {@code TableSink} or {@code ChangeSink} on each node fills files,
 * and their {@code Fragments} come back to be committed.
 */
package dev.weft.sql.tables.connector.write;
