# A node that keeps falling silent for a few seconds holds up every query that uses it

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the fault campaign
- **Reproduction:** none
- **Test:** `SicknessTest.aMemberThatKeepsFallingSilentGetsNoWork`

**How it showed.** The fault `flapping` made reads miss their target of 10 s three times in [the fault campaign](../fault-campaign.md), and that was never traced.
At a77b0936 we paused one of three nodes for 3.5 s in every 3.9. A join that had taken about 2 s then took 11, 12, 20 and 24 s, with the right answer each time.

**Cause.** A node counts as down only after 4.5 s of silence, and one heartbeat starts that count afresh. So such a node keeps getting tasks, and each exchange with it may wait for most of a pause.

**Fix.** [The judge](../sick-nodes.md) keeps a running share of the time in which each node's heartbeats are overdue, and compares it with the other nodes'. Work keeps off a node that stands out, and at most a third are blamed.

**Cost.** It takes some ten seconds to find such a node, and queries that use it wait until then.
