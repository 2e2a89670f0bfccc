# `optimize` succeeded and left a deleted row in a current file

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (K302)
- **Test:** `TableMergerTest.optimizeFoldsADeletedRowThatAMergeHadCopiedBefore`

**How it showed.** A merge was copying a file when a row of it was deleted. `optimize` reported success, and the merged file still held the row, marked as deleted.

**Cause.** `optimize` listed the worn files once, and took one that was gone for done. By reading, it also reported success after six rounds that lost their race.

**Fix.** If a file of its list was replaced by anyone else, `TableOptimization` goes on with the worn files that merges have made since. After 100 lost races in a row it fails, and says so.

**Cost.** Only after such a race: two walks over the table's manifests, and perhaps a file that is folded for later deletions.

**Seen to fail.** The test fails with the fix taken out.
