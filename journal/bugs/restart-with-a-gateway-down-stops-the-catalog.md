# In a cluster without workers, with one of three gateways down, a crash of a second stops the catalog

- **Area:** catalog
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H4 stops the second in order, and that case is mended
- **Test:** `AbsentGatewayTest.twoGatewaysWithSoundDisksServeWithoutWorkers`
- **Known issue:** In a cluster without workers, while one of three gateways is down, a crash of a second stops the catalog until the first is back, even if both disks are sound. Stop it in order instead. Otherwise bring the first back, start an empty gateway under its name, or run `weft recover`.

**How it showed.** Two gateways with sound disks run, and serve nothing until the third is back. So it is not true that nothing stops while a minority is lost.

**Cause.** A gateway that starts cannot know whether its disk is an old copy, so it neither votes nor answers until a working majority, or everyone, has told it what it may have promised.

**Fix.** [Witnesses mend it](restart-with-a-gateway-down-stopped-the-catalog.md) where there is a worker. Among gateways of which any two may go on, none is safe after a crash or a loss of power. Let A be down, B restarted, and C running. In one run nothing happened after some moment, and B's disk is current. In another, B's disk was copied at that moment, C was cut off, A and B confirmed a change, A died, and B was put back to the copy.
B's disk and all that C knows are the same in both runs, so any rule that serves in the first serves in the second, where it loses a confirmed change. Counting B's lives does not help, since the copy and the change belong to the same life. Only a witness of every commit, or a counter in hardware, would tell the runs apart.

An orderly stop is different, and [has been mended](../serving-with-the-nodes-that-are-up.md#a-word-at-an-orderly-stop): B tells exactly one running gateway its last term and entry, and that one vouches for its next start. `AbsentGatewayTest.twoGatewaysWithoutWorkersRestartInTurnIfTheyStopInOrder` shows it. A third gateway that dies only after B has stopped is not covered.

The two that are left could also commit that [only they may go on](../witnesses.md#options). That would trade this stop for another, when one of them dies just as the third returns. A later reader thinks that the trade could be avoided, by naming them only when the third's port refuses connections, and by letting the third finish its start only once they are dismissed. That is neither built nor simulated. [A second reader](../losses-without-a-fix.md#the-fifth-reading) agrees that no fix covers every run, but not that none covers the run of H4.
[A replica that is reopened in the same process](election-died-on-a-failed-write.md) does not wait.

**Cost.** Among three gateways without witnesses, an orderly stop asks the other two, which takes up to 2 s if one is paused.
