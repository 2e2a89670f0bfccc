# The held-out losses of a search's trials filled the leader's heap

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** an independent test of [checks in the executor](../checks-in-the-executor.md#a-second-reader)
- **Test:** `HeldOutMemoryTest`

**How it showed.** A search of twelve trials with `holdout_rows = 500000` left 613 of the leader's 659 MB in use after a full collection, which came every few seconds. That node lived, but the least heap is 512 MB.

**Cause.** Each job remembered its own copy of the labels, and every row's loss for its last six checks. That is 32 MB a job, and nothing bounded the sum.
Counting to six also meant that the published version, which is scored after the first check, was forgotten before the end of any job with seven.

**Fix.** All jobs of a gateway share one `HeldOutMemory` of a sixteenth of the heap, and the trials share their labels.

**Cost.** With very many rows, a job's end may score a version a second time.
