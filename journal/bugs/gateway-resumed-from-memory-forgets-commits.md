# In a cluster with few workers, a gateway that is resumed from a snapshot of its memory can undo a confirmed change

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `ResumedGatewayTest.aFollowerThatIsResumedWithoutWorkersUndoesNoCommit`
- **Known issue:** With fewer than three workers, or if two witnesses go back or are wiped (one, of three or five), a gateway resumed from a snapshot of its running machine can lose changes unnoticed. Boot a restored machine afresh.

**How it showed.** A and B confirm a change while C is cut off. A dies, B is back at its snapshot, and B and C answer without the change. The test gives B's forgotten answers in its place, since it cannot copy a process.

**Cause.** Every node that held the change has failed at once: one is gone, and one has forgotten.

**Fix.** [Witnesses mend it](gateway-resumed-from-memory-undid-commits.md) where there are three workers. None is possible among the gateways, given that any two sound ones must serve, also after a pause. In a second run B was merely paused from the snapshot on, and A died with nothing confirmed. B and C are the same in every bit in both runs, and in the second they must serve, since they are a sound majority.
A jump of the clock does not tell the runs apart, as a pause makes one too. Only a sign from the hypervisor could, and not every one gives it.

With one or two workers, a witness that answers prevents the loss, and five gateways outlast one resume for each worker. The only gateway has the only copy, so its later changes go with it, but [three workers](only-gateway-answered-from-its-past-beside-three-workers.md) keep it from answering without them.
[Otherwise no fix keeps the cluster serving after ordinary failures](../losses-without-a-fix.md#what-is-left-now), [at any size](../losses-without-a-fix.md#seven-workers-or-more).

Three more cases [are mended](few-or-replaced-witnesses-let-gateways-forget.md): all gateways are resumed after their witnesses were replaced in turn, two of five beside two workers, and one of four or six witnesses with them.

So is [a change that is confirmed while all seats are vacant](vacant-seats-saved-nothing.md).

**What was tried.** [Quorums of four witnesses of five](../losses-without-a-fix.md#larger-quorums), against witnesses that are resumed with a gateway. They let one rack stop the catalog.

**Until it is fixed.** Boot a restored machine afresh.

**Cost.** None.
