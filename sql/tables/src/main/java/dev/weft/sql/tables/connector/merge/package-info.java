/**
 * Merges small files. The pure {@code MergePolicy} chooses the steps, {@code MergeWorkers} has the files' holders carry
 * them out, and {@code TableMerger} commits them, for {@code optimize} or for the leader's {@code BackgroundMerges}.
 */
package dev.weft.sql.tables.connector.merge;
