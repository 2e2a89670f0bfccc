# A node that was slow as it left a job was never taken back

- **Area:** training
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `RebalancingTest.aNodeThatWasSlowAsItLeftIsTakenBackOnceItHasRecovered`, `RebalancingTest.sparesThatOutnumberTheNodesAtWorkAreNotHeldToTheirOwnOldSpeed` and `RebalancingTest.theSpeedOfAFormerMemberIsForgotten`

**How it showed.** In the sixth night the job ran on two of four nodes for an hour, from just after a pause of 6 s until another gateway took the lead. Gateway 0 then got its share back, which looked like a leak of threads, sockets and memory. That night's logs are gone, so the cause below fits it but is not proven for it.

**Cause.** A spare keeps the last speed that it showed, and only those below 0.3 of the median were measured again. But the planner also passes over nodes above that mark: with speeds of 2, 1, 0.5 and 0.5 it gives a model like the night's two nodes. In a short night, equal nodes showed from 47 to 156 GFLOP/s. The median also counted the spares' old readings, and those of nodes that had been replaced. A new leader knows no speeds, and so takes all.

**Fix.** At each look, every spare that counts as slower than the nodes at work is measured again, and is held to their speed. A former member's reading is dropped.

**Cost.** Such a spare runs the measurement at each look, which is every five minutes in a long attempt.
