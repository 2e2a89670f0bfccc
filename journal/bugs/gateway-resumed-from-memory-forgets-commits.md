# A gateway that is resumed from a snapshot of its memory can undo a confirmed change

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `ClonedGatewayTest.aGatewayThatIsResumedFromASnapshotOfItsMemoryUndoesNoCommit`
- **Known issue:** A gateway that is resumed from a snapshot of its running machine, memory and all, forgets what it has confirmed since, and those changes can be lost. Boot a restored machine afresh.

**How it showed.** The documents admitted it. In the test, A and B confirm a change while C is cut off. A dies, B is back at its snapshot, and B and C answer without the change. The test gives B's forgotten answers in its place, since it cannot copy a process.

**Cause.** A gateway distrusts its disk after every start, but trusts its memory.

**Fix.** None is possible among the gateways. In a second run B was merely paused from the snapshot on, and A died with nothing confirmed. B and C are the same in every bit in both runs, and in the second they must serve, since they are a sound majority.
A jump of the clock does not tell the runs apart, as a pause makes one too. To take every pause for a restart would spread [another open bug](restart-with-a-gateway-down-stops-the-catalog.md) to pauses, and would still miss a machine whose clock resumes with it.

A worker that has seen the change [shows it up](old-disks-under-most-gateways-go-unnoticed.md), unless a resumed leader has counted past it before the worker speaks. A leader could remember what it has shown to each worker, which would narrow that gap but not close it. That was not built.

**Cost.** None.

**Second look.** By reading, the argument holds for all that gateways can tell each other. Only a sign from the hypervisor could tell the runs apart, and not every one gives it.
