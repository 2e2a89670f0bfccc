# A job stood still for a minute and a half when it could not call a worker, and blamed another

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** A7, which holds now: a commit after 26 s, on busy cores
- **Test:** `JobStateMachineTest.aNodeThatReportsButCannotBeCalledIsNamedAndLeftOut`, `JudgeTest.aMemberThatCannotBeCalledIsDownInSpiteOfItsHeartbeats`, `HeartbeatMonitorTest`

**How it showed.** Behind a firewall rule that let its own calls through, a worker kept reporting, and only the general patience of a minute ended the attempt.

**Cause.** An unanswered grant was repeated for ever, and the state machine never heard of it.

**Fix.** The state machine hears of each unanswered call. It names that node at once, and leaves it out after 8 s in which the node has reported steadily. A node that merely stood still keeps its grace.
That alone gave a commit after 42 s, because every write and look-up of the store still waited for the node, and the job soon took it back. So the leading gateway now takes such a node for down until it answers a probe, and the workers follow it.
It does so for fewer than half of the members. The other gateways keep their own opinion, and nothing notices such a node while no job runs on it, so an `INSERT` can still wait ten seconds for it. The state machine's test failed when it ignored unanswered calls, and the detector's when it heeded such a node's heartbeats. Neither noticed when the gateway dropped the doubt, so `HeartbeatMonitorTest` was added, which fails then. The reproduction fails on ad0d0f4c.

**Cost.** A node that only the leading gateway cannot call is not used until that is mended, and in time its files are copied elsewhere.

**Second look.** By reading, a doubt ends at the first answered probe and never covers half of the members. The wait of an `INSERT` costs time only.
