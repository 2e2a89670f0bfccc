# A job whose shift left most nodes without tiles was never reviewed again

- **Area:** training
- **Class:** PROMISE
- **State:** fixed
- **Found by:** `LaggardTest`, which failed once in the suite at a load of 140
- **Test:** `RebalancingTest.reviewsGoOnWhenAShiftLeavesHalfOfTheNodesWithoutTiles`

**How it showed.** The log ended with a shift from iteration 3, and the crawling node was not evicted in three minutes. A script with the same model did that in two of five first jobs of a new cluster, and in none of seven later ones. The job trained on, but no review got past the forecast.

**Cause.** A forecast waited until most nodes had shown a speed, and a node without tiles shows none. In a new cluster a well node can read seven times too slow at iteration 3, and two traced shifts gave one of three nodes 92% of the work. We infer that the failing ones gave it all: their layouts were not logged.

**Wrong guesses.** That the laggard kept a tile without arithmetic: a sweep of 33 cases with the planner had none. That the job hung: its iterations went on.

**Fix.** Only nodes with tiles count. The test was seen to fail without that.

**Limit.** Laggards are judged by the median speed. If the misread node and the crawling one are within a factor of three, neither counts as one, and both stay idle for the attempt.
