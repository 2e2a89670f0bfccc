# A search for orphans deletes the data of another Iceberg table in the same folder, if the catalog does not list that table

- **Area:** files
- **Class:** LOSS
- **State:** open
- **Found by:** not recorded; it is what another fix left
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.soDoesASearchForOrphans`
- **Known issue:** If a table outside an attached Iceberg catalog writes its data into the folder of a table in that catalog, and keeps its versions elsewhere, `remove_orphan_files` deletes that data. Give every table a folder of its own.

**How it showed.** It is what remains of [the lodger's bug](drop-takes-the-data-of-a-lodger-for-leftovers.md), now that [a drop spares such data](drop-deleted-the-data-of-an-unlisted-lodger.md). The test shows it in a folder. A search through a catalog service, and a listed table that no longer says that it writes there, are known by reading.

**Cause.** A data file does not say whose it is. Nothing that the catalog can reach tells such a file from one that a failed write left.

**Fix.** None is possible for a search for orphans, whose very task is to delete the files there that the table does not name. It is refused where there is a sign of a lodger: a listed table that writes there, or files that were in the folder before Weft made the table without a service. A lodger that comes later leaves no sign.

**Cost.** None.

**Second look.** By reading, the argument holds: a lodger's file and a failed write's can be the same in name, place and bytes, so the only cure is to withdraw the procedure.
