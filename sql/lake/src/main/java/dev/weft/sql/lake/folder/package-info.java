/** A folder on S3 or a shared file system, whose subfolders are tables. */
package dev.weft.sql.lake.folder;
