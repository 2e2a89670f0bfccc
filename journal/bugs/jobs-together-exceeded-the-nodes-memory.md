# Several jobs with embeddings took a node far beyond its `--memory`

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C7, which holds now
- **Test:** `WideValuesTest.jobsWhoseKeysHaveGrownShareTheNodesMemory`

**How it showed.** Five jobs took 2,321 MB on a node of 1,536 MB. They now take 1,385 MB.

**Cause.** Each run could fill two thirds of all that was not booked with rows, and was booked only for the keys that its source once had.

**Fix.** `NodeMemory` is one account for all of a node's runs. A run holds its booking or what it has touched, whichever is more, and heartbeats report that. Rows beyond a booking stay in memory only while the node has room and all runs' rows are within two thirds of the budget; the rest are paged to disk. Other blocks [are held to the account too](blocks-beyond-a-booking-exceed-the-nodes-memory.md).

**Cost.** Jobs that share a node page their rows sooner, and a job may wait for memory that another really holds.

**Second look.** Read, and nothing found in the account of rows. Other blocks were then counted but never refused, which has since been fixed.
