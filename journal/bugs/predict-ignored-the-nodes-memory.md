# `predict` took any amount of memory outside the heap

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F10, which holds now
- **Test:** `WideValuesTest.aPredictionThatNeedsMoreThanTheNodeIsRefused`

**How it showed.** The prediction for one row took a node of 1.5 GB to 3.6 GB.

**Cause.** Each table of `PREDICT` was allocated for at least eight rows, and nothing added them up.

**Fix.** `ForwardPass` knows the most that it holds at once, and chunks are sized to keep that within 32 MB. A pass that needs more borrows it from `NodeMemory`, which the node's jobs share. It waits for other loans, and is refused with a message if the node is too small or jobs hold the memory. The width of the result, which goes on the heap, is limited too. A job that starts while a loan is out does not wait for it.

**Cost.** A model whose pass needs over 32 MB cannot be scored on a node whose jobs hold all its training memory.

**Second look.** Read. A loan comes back on every path. A job's own held-out checks borrow too, so a pass of over 32 MB can be refused for memory that this very job holds; we did not run that.
