# Through a catalog service, expire_snapshots deleted files outside the table's folder

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.expiredSnapshotsOfACatalogServicesTableTakeNoFileOutsideItsFolderWithThem`

**How it showed.** A table began with another table's files, as Spark's procedure `snapshot` makes it. Once its first snapshot expired, the other table had lost its data file and its manifests.

**Cause.** Iceberg deletes whatever only the expired snapshots name. Only a catalog without a service held those deletions against the table's folder.

**Fix.** While snapshots expire, `ServedTables` leaves alone every file outside the table's folder. The test also checks that the table's own expired files go.

**Cost.** A catalog with a service deletes its batches of files one after another. A table that keeps its data outside its folder keeps its expired files.

**Second look.** By reading, single and batched deletions are both held against the folder. Nothing was found.
