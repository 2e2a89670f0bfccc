# A read finished an earlier drop in a copy of the table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U4 and U6, which hold now
- **Test:** `CopiedTablesTest.aTableThatIsPutBackAfterAnUnfinishedDropIsATableAgain`, `CopiedTablesTest.aMirrorOnAnotherServerOutlivesEachChangeOfItsOriginal`

**How it showed.** After a drop that could not delete its data, `SHOW TABLES` deleted a copy that was put in its place, and a `SELECT` deleted the mirror on another server. An `INSERT` made that mirror unreadable.

**Cause.** The pointer stayed at `DROPPING`, any look carried that out, and a pointer is filed under a path alone.

**Fix.** No read deletes. A drop counts only for the folder that has its notice, and a pointer shows a lost commit only at the address through which it was moved. [The alternatives](../whole-reads.md#which-folder-a-pointer-means).

**Cost.** Other engines see a table whose drop was interrupted until its folder is deleted or its name is used again. The files that a dead gateway had yet to delete stay. A drop sends two more requests.
