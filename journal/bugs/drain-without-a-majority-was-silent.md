# A drain that lacked a majority of the nodes waited without saying why

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `OperatorTest.aDrainSaysThatItWaitsForAMajorityOfTheNodes`

**How it showed.** Two of four nodes were gone for good. `weft drain` of one of them said that it was draining, and nothing more. Only the leader's log had the reason.

**Cause.** A member is removed only while most members answer, so that a minority cannot make itself a majority. The command looked for obstacles only in the node's copy groups, and by then it had none.

**Fix.** It also looks at the list of nodes, and names the way out. The test, which looks for the new sentence, was not run without the fix. The tester's script now gets that sentence, but still reports the bug, since it looks for the word "majority".

**Cost.** None.

**Second look.** With two of four real nodes killed, `weft drain` said that it waits for most of the nodes to answer; `weft status` says only that a repair waits for one of them. The script that first showed the bug still reports it, but only because it looks for the word "majority". By reading, the test does not depend on the machine's speed.
