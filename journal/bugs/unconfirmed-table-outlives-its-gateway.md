# A gateway that dies while it withdraws a new attached table leaves a table that gives errors

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationWhoseFilesWereDeletedIsNeverSeen`
- **Known issue:** If a gateway dies while it creates a table in an attached folder, just after another table of that name was created and dropped, the new table may be listed though it lacks files, and reading it fails. Drop it if it is Iceberg's, and otherwise delete its folder.

**How it showed.** One creation is held just before its commit, while a second one creates the table and that is dropped. The first then commits, finds its files gone, and [withdraws the commit](drop-deleted-the-files-of-a-new-table.md). The test holds that request back, which to all others is the gateway's death. The table is listed, and reading it fails. Its creation was never confirmed, so no confirmed row is lost and no answer is wrong. By reading, an Iceberg table can be left in the same way only if another program deleted its files, since [Weft's drop spares them](drop-deleted-the-data-of-an-unlisted-lodger.md), and it can be dropped. Also by reading, such a table appears if the network delays a creation's first attempt to commit until the repeated one has succeeded and the table has been dropped.

**Cause.** A folder offers one atomic step, which is to create a file if its name is free. A commit therefore cannot depend on its files still being there, and a drop deletes the files of other writes, since it cannot tell a slow one from a dead one.

**Fix.** None; two were worked through but not built. A creation could first claim its files, so that no drop takes them. But then the files of a gateway that dies with its claim stay for ever, which takes fewer faults than this bug does. And the withdrawal would still be needed, since the S3 client repeats a commit whose answer was lost. Or `DROP TABLE` could take a folder of Parquet that lacks files. But a gateway that was only paused would then withdraw the next table of that name, which is worse.

**Cost.** None.
