# A job whose scan asked an operator for one huge array was stalled for ever

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `WideValuesTest.aLongTextThatIsSpreadOverManyRowsFailsOnlyItsStatement`, `HeapGuardTest`

**How it showed.** A source with a partitioned window over long texts failed 31 times in 50 s with "Java heap space", and its job went on trying. A client's `SELECT` got the same three words.

**Cause.** Only functions had that error turned into a verdict. From an operator it arrived as it was, and counted as a fault of the node, which may pass.

**Fix.** `HeapMends` has [the guard judge](waiting-train-kept-its-job-from-failing.md) every split that fails for want of heap. The same job then failed after 13 s, for its memory; that was run by hand, with and without the fix. A scan that is repeated still avoids that node.

**Cost.** None.

**Second look.** By reading, the verdict changes only errors for want of heap that come in a split's own turn. The other mend of that class [could leave memory booked](stopped-task-kept-memory-booked.md), which is fixed.
