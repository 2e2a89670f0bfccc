# Three kinds of job that `TRAIN` accepted then ran out of memory

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** I4, which holds now
- **Test:** `ShortOfMemoryTest.anEarlyIterationThatCannotFitIsRefusedUnlessItIsPast`, `ShortOfMemoryTest.theLeastBudgetThatIsAcceptedHoldsAllOperandsOfAFormula`, `WideValuesTest.aLargeBatchOfLargeBagsTrains`

**How it showed.** Jobs failed in their third attempt: with a large first iteration, with a formula over a transpose at the largest accepted size, and with large bags in a large batch.

**Cause.** Only the typical iteration was priced. The estimate counted a node's tiles, but an operation pins whole buffers, which the pieces of a transpose make larger. And each lookup under way kept its keys on the heap.

**Fix.** `EarlyIterations` schedules each earlier step that has a larger matrix than the typical one, and checks that the buffers of each task fit. If not, all nodes are tried, and then the job is refused. `SpillPlanner` has the same floor. `KeyReader` cuts the examples into pieces of about a million entries, by the size that their bags turn out to have, and `KeyExchange` reads those again in place of keeping them. The different keys of a lookup are still held on the heap, at 8 bytes each, and the random programs were not tried again at their least budgets. Each of the three tests failed without its fix. `ExecutorTest.bagsThatAreReadInPiecesGiveTheReferenceBits` checks that pieces change no bit.

**Cost.** Some programs are refused at a budget at which they would just have run. Lookups beyond a million entries read and sort their keys twice.

**Second look.** Read. `EarlyIterations` left out [matrices that have a row for each example](early-iteration-with-wide-examples-ran-out-of-memory.md), which is mended. It leaves out iterations after the 10,000th, so such a job is still accepted and fails later by itself. We did not run the formula or the bags again.
