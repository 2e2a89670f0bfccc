# In a cluster without workers, with one of three gateways down, restarting a second stops the catalog

- **Area:** catalog
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H4, which is still broken
- **Test:** `AbsentGatewayTest.twoGatewaysWithSoundDisksServeWithoutWorkers`
- **Known issue:** In a cluster without workers, while one of three gateways is down, restarting a second stops the catalog until the first is back, even if both disks are sound. Bring the first back, start an empty gateway under its name, or run `weft recover`.

**How it showed.** Two gateways with sound disks run, and serve nothing until the third is back. So it is not true that nothing stops while a minority is lost.

**Cause.** A gateway that starts cannot know whether its disk is an old copy, so it neither votes nor answers until a working majority, or everyone, has told it what it may have promised.

**Fix.** [Witnesses mend it](restart-with-a-gateway-down-stopped-the-catalog.md) where there is a worker. Among gateways of which any two may go on, none is safe after a crash or a loss of power. Let A be down, B restarted, and C running. In one run nothing happened after some moment, and B's disk is current. In another, B's disk was copied at that moment, C was cut off, A and B confirmed a change, A died, and B was put back to the copy.
B's disk and all that C knows are the same in both runs, so any rule that serves in the first serves in the second, where it loses a confirmed change. Counting B's lives does not help, since the copy and the change belong to the same life. Only a witness of every commit, or a counter in hardware, would tell the runs apart.

An orderly stop is different. B could fall silent, tell exactly one running gateway its last term and entry, and have that one vouch for its next start, once. A note on B's own disk would not do, since it is copied with the disk, and nor would two witnesses, since one could vouch for a copy after the other had let a later life commit.
That seems sound among three gateways, but it breaks the rule on which the defence against clones rests: that a majority of the others has heard of every life. It was not built, and it would leave this bug open for every other kind of restart.

The two that are left could also commit that [only they may go on](../witnesses.md#options). That would trade this stop for another, when one of them dies just as the third returns. A later reader thinks that the trade could be avoided, by naming them only when the third's port refuses connections, and by letting the third finish its start only once they are dismissed. That is neither built nor simulated. [A second reader](../losses-without-a-fix.md#the-fifth-reading) agrees that no fix covers every run, but not that none covers the run of H4.
[A replica that is reopened in the same process](election-died-on-a-failed-write.md) does not wait.

**Cost.** None. Safety was chosen over availability.
