# A search threw its best trial away where it could have kept it

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers' own notes (N10), and the tests of a job's end when they were run for searches
- **Reproduction:** none
- **Test:** `SearchEndingTest.aTimedSearchThatHasTimeLeftComputesItsLostLeaderAgain`, `SearchCurfewTest.aFailureThatRecursEndsASearchTheFifthTime`

**How it showed.** In the tests. A search with an hour left failed when its best trial had lost both copies. One whose judging failed five times deleted all its trials, where a job keeps its result.

**Cause.** Any deadline counted as past, and only a search that had to end tried to do without judging.

**Fix.** A timed search repeats its leader in the time that is left. Before any search gives up judging, it commits its best trial as withheld.

**Cost.** None. A search whose time is up still fails, and names the loss.
