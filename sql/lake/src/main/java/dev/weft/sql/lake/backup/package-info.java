/** Backups on S3. They are in this module because its libraries, which stay off a node's class path, include the client. */
package dev.weft.sql.lake.backup;
