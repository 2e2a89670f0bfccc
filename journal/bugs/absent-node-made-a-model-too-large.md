# While the largest node was down, a search failed its best trial and a schedule skipped its run

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X1)
- **Reproduction:** X1
- **Test:** `SearchEndingTest.aModelIsTooLargeOnlyIfAllNodesAreUp`

**How it showed.** During one restart, the trial that would have won failed as too large, and a worse one was published.

**Cause.** The planner guessed an absent member's memory from the others', and took a refusal on that guess for final.

**Fix.** While a member is down, or one of two machines is being drained, the refusal is a fault of the cluster, which schedules and untimed searches wait out. In a timed search the trial stalls by itself. Recording each member's budget would have spared the wait, but changes a stored record.

**Cost.** A trial that can never fit holds an untimed search up until all members are back.
