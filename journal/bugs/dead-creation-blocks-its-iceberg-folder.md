# A gateway that died while it created an Iceberg table left a folder that had to be deleted by hand

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationWhoseGatewayDiedLeavesItsFolderFreeForTheNext`, `AttachedCatalogsTest.aCopyWhoseGatewayDiesLeavesNoTableAndCanBeMadeAgain`

**How it showed.** The documents admitted it, and `AttachedCatalogsTest` always deleted the folder after it had killed the gateway. The first test puts such a file there, and the creation was refused.

**Cause.** A table was created only in a folder that held no file, since its drop deleted all that are named as Iceberg's writers name theirs.

**Fix.** [A drop now spares them](drop-deleted-the-data-of-an-unlisted-lodger.md), so a table may be made among such files, unless a listed table writes there or cannot be read. They may still be the data of a table that keeps its versions elsewhere, or has lost them. So the creation first puts the empty file `metadata/.found-other-files` there, and `remove_orphan_files` is refused while that exists, also through a catalog service. The file outlives a replacement and a drop. The error says what deleting it risks.

**Cost.** The dead statement's files stay beside the new table, where a program that ignores Iceberg's metadata and reads every file would meet them. To have them removed, someone must delete the empty file. A creation that begins while a rival writes puts it there too. A creation among leftovers reads the current version of every table in the catalog.

**Second look.** The gateway was killed while a creation on S3 wrote its list of manifests, its statistics or its first version, and each time the table could be made again and read. A table that was made among another's files refused `remove_orphan_files`.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
