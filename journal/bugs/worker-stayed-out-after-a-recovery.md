# A worker whose joining was lost in a recovery stayed out, and nothing said so

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H10, which holds now
- **Test:** `CatalogRecoveryTest.aWorkerWhoseJoiningWasGivenUpJoinsAgain`

**How it showed.** It ran on, `weft status` left it out, and its copies were out of reach.

**Cause.** A node joined only at its start.

**Fix.** A node that was a member joins again whenever it sees a new lineage. One that has seen itself drained stays out.

**Cost.** None.

**Second look.** The loop that joins again was read, and nothing was found.
