# Tables' files moved to and fro for as long as a job ran

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** `weft bench night`
- **Reproduction:** none
- **Test:** `GroupUpkeepTest.checkpointsWithThreeCopiesCauseNoMoves`

**How it showed.** On four nodes, several groups moved in each minute, and one of them 19 times. A leaver keeps its copies for a day, so after 70 minutes the nodes kept 1.6 GB, beside 1.3 GB that they needed.

**Cause.** The balancer weighed all the bytes in groups of three copies. A job puts files there that last for a minute or so, and they were as large as its tolerance.

**Fix.** It weighs only tables' files.

**Cost.** Models' finished versions are not evened out, and a stray group that holds nothing else stays until they are dropped.
