# A gateway without the shared mount confirmed a table on its own disk

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U17, which holds now
- **Test:** `SharedMountsTest.aFileIsSharedIfMostOfTheNodesThatAnswerSeeIt`, `FolderTableTest.aCreationThatOtherNodesDoNotSeeIsNeverFinished`

**How it showed.** `CREATE TABLE` succeeded, and no other gateway found the table.

**Cause.** [Only the committing gateway looked](iceberg-committed-files-that-it-could-not-see.md).

**Fix.** Before a pointer moves for a folder on a file system, `SharedMounts` asks the other nodes whether they see the commit's draft. Most of those that answer must. Every commit is checked, since a copy may lie beneath the mount point. A node that is the only one alive has nobody to ask.

**Cost.** One small request to each node for each such commit. It waits for a majority, or for 15 s.
