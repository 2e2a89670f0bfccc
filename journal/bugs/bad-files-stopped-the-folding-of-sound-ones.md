# A few lost or damaged files stopped the folding of all others

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M308 and I305)
- **Test:** `TableMergerTest.moreLostFilesThanARoundTakesDoNotHoldUpASoundOne`

**How it showed.** With four lost files, or two with a flipped byte, their table's sound files kept their deleted rows for good.

**Cause.** Each round took the first steps of the plan, and nothing remembered that those had failed.

**Fix.** `FailedFiles` lets the files of a failed step rest, from a second up to five minutes, and then puts them behind all that have failed less. `optimize` still tries every file, and reports the one that fails.

**Cost.** A new leader learns the failures again. Small sound files still wait with a bad neighbour that they are to be joined with.

**Seen to fail.** The test fails with the fix taken out.
