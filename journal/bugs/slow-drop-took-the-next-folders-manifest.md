# A slow drop of a folder of Parquet deleted the manifest of the next table of that name

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aSlowDropTakesNoConfirmedFolderOfParquetWithIt`

**How it showed.** A `DROP TABLE` was held at the request that deletes the manifest. A second drop went through, and a new table of that name was confirmed. After the held request that table could be neither read nor dropped, until its files were renamed by hand.

**Cause.** Every table of one name has a manifest of the same name, and a folder cannot delete a file on a condition. Only Iceberg's drops had a marker against this.

**Fix.** A drop of a folder of Parquet has a marker of `ChangeMarkers` too. No creation begins while one is there, and none is confirmed unless, after its commit, it sees no marker and then its own manifest. The bug was shown by the steps above; the test has the same steps, but expects the refusal.

**Cost.** A drop lists the folder twice, and a creation twice more. A gateway that dies in a drop leaves the marker, which must be deleted by hand before that name is used again, as for Iceberg.

**Second look.** A [withdrawal](slow-withdrawal-took-the-next-folders-manifest.md) could still delete the next manifest, and the marker [stayed longer than it had to](dead-drop-blocked-a-folders-name.md). Both were shown by tests, and are mended. Since [a later fix](dead-drop-left-a-marker-to-delete-by-hand.md), a creation that begins after the marker is no longer refused, and nothing is deleted by hand.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
