# Copies of one large value filled the heap between two checkpoints

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FullHeapTest.copiesOfOneLargeValueFailAlone`, `FullHeapTest.aSharedValueWhoseCopiesFitIsStillSent`, `CheckpointAgentTest.theMakingOfALargeArrayStopsAndThatOfASmallOneDoesNot`

**How it showed.** `SELECT a FROM (SELECT rpad('', 1000000 + n, 'x') a FROM TABLE(sequence(1, 1)) t(n)), UNNEST(sequence(1, 8000))` ended a worker, and its restart then ended the gateway. Sorting those rows ended the gateway too.

**Cause.** The engine holds such a value once, and copies it for each row when it sorts, groups or sends a page. Checkpoints count rounds, and a few hundred rounds of those loops fill the heap. The loop that cuts a page into pieces had no checkpoint, and also runs while an operator is being closed, where none may stop a thread.

**Fix.** `CheckpointAgent` puts a checkpoint before the making of each array of over 8,192 elements, in the engine and in the classes that hold its values, so checks now come by bytes too. The pieces of a page have [a check of their own](shared-long-value-ended-a-node.md). The statement now fails for memory, alone. We tried values of 60 kB to 45 MB, in sorts, windows, joins, groups, aggregates and results. We saw such statements end nodes without the fix.

**Cost.** One comparison for each array that the engine makes, and a look at the heap for a large one. We did not time that. Such statements are refused rather than streamed.

**Second look.** By reading, the new checkpoints stop a thread by the same rules as those in loops: never where the nearest caller is Weft's own code, and `TRY` repeats the stop. `copiesOfOneLargeValueFailAlone` passed with those checkpoints taken out and the check of the pieces left in, so it does not show them. The new case of `CheckpointAgentTest` does.
