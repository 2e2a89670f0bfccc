# A refused CREATE MATERIALIZED VIEW deleted a whole folder of an Iceberg catalog

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E1, which holds now
- **Test:** `OtherPeoplesFilesTest.whatIsNotOfferedIsRefusedBeforeItTouchesAFile`

**How it showed.** The statement was refused, but the subfolder with the view's name, or the one that its `location` named, was gone with all its files.

**Cause.** The connector writes a view's storage first, asks the metastore afterwards, and cleans up by deleting the folder. The folder's metastore refused only at that second step.

**Fix.** `SafeOperations` stands in front of both connectors and lets through only the calls that read, and a list of changes. `FolderChanges` has that list for Iceberg, and the list of procedures. Besides, the file system that the connector gets can neither rename nor delete a folder. The test sends 34 statements and procedures that are not offered to both kinds of catalog, on a folder and on S3, and compares all files after each. A catalog that is attached through a catalog service keeps all of Trino's operations, since the service supports them.

**Cost.** A statement that a later Trino adds is refused until it is put on the list.

**Second look.** The list was read, and its test run again. It holds in a folder; with [a catalog service](catalog-service-deletes-foreign-files.md) the deletions themselves are narrowed instead.
