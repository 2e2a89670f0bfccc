# After faults on busy cores, a small job can leave nodes that are well idle

- **Area:** training
- **Class:** PROMISE
- **State:** open
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `RebalancingTest.aSpareThatIsMeasuredFastEnoughToHelpIsTakenBack`

**How it showed.** In the seventh night, whose cores tests also used, a node was left out as slow. Ten minutes later it was well and still out, and the job ran on two of four nodes, although [spares are now measured again](spare-was-judged-by-its-old-speed.md). One node's pool had grown from 40 to 104 MB.

**Cause.** Not proven, since speeds are not logged. A new reading below 0.6 of the nodes at work is thrown away, even if the planner would take the node at that speed, which the test shows. With two at work, the faster sets that mark. A node with a small share may also seem slow for that very reason.

**What was tried.** Measuring all slow spares again was not enough. Believing every new reading is untried, and may let a laggard come and go.

**Until it is fixed.** Name the number of `nodes` in `TRAIN`.
