# The audit log lost the events that it was writing if memory ran out just then

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `AuditLimitsTest.linesStayInTheQueueUntilTheyAreWrittenWhateverBecomesOfTheirWriter`

**How it showed.** By reading. The test is of the queue's new methods, and so was not run without the fix.

**Cause.** The writer took the lines out of their queue first, and put them back only after an error of the disk.

**Fix.** Lines stay in the queue until they have been written, whatever is thrown.

**Cost.** If memory runs out just after the write, those lines are written twice, as they may be after an error of the disk.

**Second look.** Read: lines are only added at the queue's end, and only as many bytes as were written leave its front. Nothing was found.
