# A search outlasted its interval and its stop

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X2, X6)
- **Reproduction:** X2, X6
- **Test:** `SearchEndingTest.aTimedSearchDoesNotWaitForAnAbsentHolder`, `SearchEndingTest.aTimedSearchGivesUpJudgingThatKeepsFailing`, `SearchEndingTest.aStopCancelsTheScansOfTheJudging`

**How it showed.** A search of 70 s was still stalled twelve minutes later, for an absent holder. Another was still stopping after 65 s, while it scanned for held-out rows.

**Cause.** `SearchDriver` judged on its only thread, and looked at its deadline neither then nor after a failure.

**Fix.** It judges on a thread that can be cancelled, under the `Curfew` and the `ActivityWatch` of every job. When their patience is over, the best trial is committed as withheld, and the model keeps its weights. If that commit fails too, the search [ends without it](stop-during-an-outage-loses-a-search.md). An absent holder is [no longer waited for](stopped-search-committed-one-copy.md).

**Cost.** A trial that would have won is withheld if its scans outlast a stop by 15 s. `RESTORE VERSION` takes it.
