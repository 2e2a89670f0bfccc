# A gateway that died at any point in dropping a folder of Parquet blocked that table's name

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aDropThatHasOnlyFilesLeftToDeleteKeepsNoTableFromTakingItsName`

**How it showed.** A drop was held while it deleted the table's data files, which to all others is its gateway's death. The table was gone, but none of that name could be made.

**Cause.** [The drop's marker](slow-drop-took-the-next-folders-manifest.md) stayed until the last file was deleted, though only the manifest's name is used again.

**Fix.** The marker goes as soon as the manifest has. A death in the few requests before that still leaves it, as the cost of that fix says: a dead gateway cannot be told from a paused one that will yet delete the manifest.

**Cost.** None.

**Second look.** By reading, the files that are deleted after the marker has gone are no other table's. The marker that an earlier death leaves [no longer blocks the name](dead-drop-left-a-marker-to-delete-by-hand.md).
