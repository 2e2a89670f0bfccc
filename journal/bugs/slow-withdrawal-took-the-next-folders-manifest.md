# A slow withdrawal of a folder of Parquet could delete the manifest of the next table of that name

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationWhoseFilesWereDeletedIsNeverSeen`

**How it showed.** It was found by reading. A creation finds its files gone, and is held just before it deletes its manifest. A slow drop of the earlier table deletes that manifest instead, and ends. Without the fix, the test then saw a new table confirmed under the held request.

**Cause.** [Drops have a marker](slow-drop-took-the-next-folders-manifest.md) against this, but a withdrawal deleted the same file without one.

**Fix.** A withdrawal has the marker too, and looks at the manifest only once that is there.

**Cost.** A gateway that dies in a withdrawal leaves the marker in a folder that [must be deleted by hand anyway](unconfirmed-table-outlives-its-gateway.md).

**Second look.** By reading, it holds. The next table is [no longer refused](dead-drop-left-a-marker-to-delete-by-hand.md), and the test now sees it outlive the withdrawal.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
