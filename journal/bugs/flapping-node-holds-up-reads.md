# A node that keeps falling silent for a few seconds holds up every query that uses it

- **Area:** jobs
- **Class:** PROMISE
- **State:** open
- **Found by:** the fault campaign
- **Reproduction:** none
- **Test:** `SicknessTest.aMemberThatKeepsFallingSilentGetsNoWork`, which shows the cause and times no query
- **Known issue:** While a node keeps falling silent for under 4.5 s at a time, queries that use it can take 20 s instead of two. Their answers are right. Stop that node, and queries go on without it.

**How it showed.** The fault `flapping` made reads miss their target of 10 s three times in [the fault campaign](../fault-campaign.md), and that was never traced.
At a77b0936 we paused one of three nodes for 3.5 s in every 3.9. A join that had taken about 2 s then took 11, 12, 20 and 24 s, with the right answer each time.

**Cause.** A node counts as down only after 4.5 s of silence, and one heartbeat starts that count afresh. So such a node keeps getting tasks, and each exchange with it may wait for most of a pause.

**Fix.** None has been tried. Queries could pass over a node that has been silent for most of the last ten seconds. But on busy machines healthy nodes look the same, so that needs a bound on how many are passed over, and runs to tune it.

**Cost.** None.
