# A client whose statements keep filling a node's heap takes more than the clients' share from a job

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** the check of the promises
- **Reproduction:** none
- **Test:** `TokenBucketQuotaTest.aQueryThatKeepsTheCollectorBusyTakesAtMostAQuarterInAll`, which shows the quota's part on a made-up clock
- **Known issue:** A client who keeps sending statements that fill a node's heap can slow a job many times over, though each of them fails by itself and nothing is lost. Use dedicated gateways, against statements that do it while they are planned, and find the sender in `system.runtime.queries`.

**How it showed.** Under [hostile clients](../promise-checks.md#after-the-second-batch-of-fixes), a job went 39.8 s without a commit. The leading gateway spent 15 s of 50 collecting, and a stranger's job ran meanwhile.
We tried the two apart on four nodes of one thread, at a77b0936, on busy cores. The stranger's job alone cost the other about a quarter of its speed. One user who sent the cast of `Excess.CONSTANT_CAST` to the leader over and over cost it about 60%,
and both together about 80%. No wait came near 39.8 s, so that figure itself is not explained.

**Cause.** A collection stops every thread of a node, and so the whole job. The quota blames clients for at most three times their own time, since it cannot tell their collections from the node's other duties, and it leaves long work 5% whatever that causes.
Nor does it hold back the first two seconds of a planning, in which such a constant is computed.

**Fix.** None has been tried. The quota could read the collectors' own times, and charge them to the user whose statement the heap's guard then stops.

**Cost.** None.

**For users.** A client who keeps sending statements that fill a node's heap can slow a job many times over, though each of them fails by itself and nothing is lost. Use dedicated gateways, against statements that do it while they are planned, and find the sender in `system.runtime.queries`.
