# A drop deleted the data of another Iceberg table in the same folder, if the catalog did not list that table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** not recorded; it is what another fix left
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aDropSparesTheDataOfALodgerOutsideTheCatalog`, `OtherPeoplesFilesTest.aDropTakesTheFilesThatOnlyEarlierVersionsKnow`, `OtherPeoplesFilesTest.aCreationOfAnIcebergTableOutlivesARivalThatIsMadeAndDropped`

**How it showed.** In the first test, a table whose versions lie outside the catalog writes into the folder of another. Dropping that other, without a catalog service, deleted the file.

**Cause.** A drop took every file that is named as Iceberg's writers name theirs for a leftover of a failed write, unless [a listed table wrote there](drop-takes-the-data-of-a-lodger-for-leftovers.md). It had to, since leftovers kept the next table out of the folder.

**Fix.** A drop deletes only what the table can show to be its own. That is its versions and the files that the latest one names. If others remain, it reads the earlier versions too, and deletes the statistics that they name and the data files that bear the id of a statement which committed to the table. So old deletion vectors go, and the files of a restarted statement. The second test passed before, and guards that.
A table can now [be made among leftovers](dead-creation-blocks-its-iceberg-folder.md), and no error asks for a folder to be deleted. [A search for orphans](lodger-outside-the-catalog-is-not-seen.md) still cannot know of such a lodger.

Two tests expected a drop to delete files that its table did not name. The one of a copied folder now expects exactly its versions to go. In the one of a rival's drop, the files are now deleted by hand for Iceberg, and the creation must still be withdrawn.

**Cost.** Space. What a failed or refused write left outlives the drop, unless `remove_orphan_files` has taken it, and so do all the files of a copied or moved table but its versions. A drop that finds files which the latest version does not name reads every version, eight at a time; that was not timed on a long history.

**Second look.** On S3, a table of a REST catalog wrote its data into another table's folder, and kept every file while that other was dropped, made again, replaced and dropped once more. Of about 190 tables with random histories on disk, the drop left nothing of any but five, each of which had had a write fail.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
