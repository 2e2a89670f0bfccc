# A view that runs as its reader had two results through another user's view

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O9)
- **Reproduction:** O9
- **Test:** `UsedTwiceTest.aViewThatRunsAsItsReaderHasOneResultForAllReaders`

**How it showed.** A random split of 1,000 rows had about 750 different ones.

**Cause.** The reader was a part of a view's identity.

**Fix.** Only the masks beneath a view tell its readers' uses apart. See [the design](../one-result.md#telling-uses-apart).

**Cost.** None.
