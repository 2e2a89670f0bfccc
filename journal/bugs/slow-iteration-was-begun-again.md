# A slow iteration was thrown away while its nodes computed

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (I304)
- **Reproduction:** none
- **Test:** `JobStateMachineTest.anIterationThatIsFarSlowerThanPlannedIsNotBegunAgainWhileItsNodesCompute`

**How it showed.** On starved nodes, attempts were closed after 60, 120 and 240 s, each before its first iteration. A new leader began that doubling afresh.

**Cause.** Only a finished iteration or a save counted as progress, although each report has the node's arithmetic.

**Fix.** An attempt stands still only if no node has reported more arithmetic for as long. Beside a stuck node the others soon have none left. The test of [the doubling](long-early-iteration-never-ended.md) now has nodes that report none, and is otherwise as it was. The test fails without the fix.

**Cost.** A node that crawls is left only by the judge's verdict. A change of leader still begins a new attempt.

**A second tester.** By reading, only a finished product adds arithmetic, so a paused or stuck node cannot keep an attempt open. `JobStateMachineTest.aSlowIterationIsGivenUpAMinuteAfterItsLastArithmetic` shows that bound. No crawling node was tried on real processes. [A change of leader](each-new-leader-begins-a-slow-iteration-again.md) has a test.
