# During an election, calls gave up on slow witnesses after five seconds, and called them absent

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** [a second reader of the cures for slow disks](../estate.md#the-cures-tried-by-someone-who-did-not-write-them) (part of N230)
- **Reproduction:** none
- **Test:** `ResumedGatewayTest.aReadOutwaitsAnElectionBehindSlowWitnesses`

**How it showed.** All witnesses took 8 s for a sync, and the leader was killed. Every statement failed for as long as anyone watched, which was 18 s, with advice to recover.

**Cause.** An election and its first commit take up to three syncs of a witness, and only a leader could say that they were slow.

**Fix.** A witness says whether its syncs are slow, without waiting for one. A call that finds no leader asks, and waits its half minute if some are slow and a quorum is within reach (`SlowElection`). Its error then names the slow disks. The election is no faster, and the gateway's log may still call them absent. [Slow disks under the gateways](slow-disks-hold-no-leader.md) are still open.

**Cost.** A call that fails for want of a leader may take 150 ms longer.

The test on real gateways was seen to fail without the fix.
