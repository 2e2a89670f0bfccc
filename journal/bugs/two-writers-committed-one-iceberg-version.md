# Two writers could both commit one Iceberg version, and one commit was lost

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a review of the design of 19a2af73
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.twoWritersAreNotBothToldThatTheyCommittedOneVersion`, `OtherPeoplesFilesTest.aTableWhoseFolderHoldsAForeignVersionIsOnlyRead`, `OtherPeoplesFilesTest.aTableThatAsksForCompressedVersionsGetsTheirNames`, `OwnTablesTest`

**How it showed.** Iceberg's own Hadoop writer and Weft both committed version 2 of a table whose versions were compressed. Both were confirmed, and a fresh reader saw only Weft's change.

**Cause.** A commit was the creation of `v2.metadata.json`, and the other writer's file was `v2.gz.metadata.json`. More broadly, Weft wrote to any table in Hadoop's layout, whose other writers rename files and are not bound by an exclusive create.

**Fix.** Weft writes only the tables that it has created, and [decides their commits in its catalog](../iceberg-pointers.md). It refuses to write once the folder holds a version that it did not commit. It names a version by the table's codec, and withdraws one beside which a rival has appeared.

**Cost.** Other programs' tables in folders are read-only. A program that writes to Weft's table regardless can still overwrite a commit, or hide its own.
