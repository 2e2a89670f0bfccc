/** The gateway's part in backups and restores: which records and files belong to one, and the jobs that have the nodes move them. */
package dev.weft.sql.io.backup;
