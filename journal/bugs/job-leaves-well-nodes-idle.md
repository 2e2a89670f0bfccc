# After faults on busy cores, a small job can leave nodes that are well idle

- **Area:** training
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `RebalancingTest.aSpareThatIsMeasuredFastEnoughToHelpIsTakenBack`

**How it showed.** In the seventh night, whose cores tests also used, a node was left out as slow. Ten minutes later it was well and still out, and the job ran on two of four nodes, although [spares are now measured again](spare-was-judged-by-its-old-speed.md). One node's pool had grown from 40 to 104 MB.

**Cause.** Not proven, since speeds are not logged. A new reading below 0.6 of the nodes at work is thrown away, even if the planner would take the node at that speed, which the test shows. With two at work, the faster sets that mark. A node with a small share may also seem slow for that very reason.

**Fix.** A spare's better reading is believed, and the planner decides. The mark of 0.6 holds only for a node that counts as a laggard, which would otherwise come and go. The night has not been run again, so only this cause is known to be gone.

**Cost.** None.
