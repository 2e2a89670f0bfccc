# Old disks under most of several gateways went unnoticed, although a running worker knew better

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.gatewaysThatAreAllOnOldDisksAnswerNothingWhileAWorkerKnowsBetter`, `CatalogRecoveryTest.aDoubtBindsLaterLeadersAndIsOverruledByTheGatewaysThatRun`, `TimelineTest.anOldDiskLacksAllThatFollowedItHoweverFarItCountsOn`

**How it showed.** All three gateways were put back while a worker ran on. They answered from the old catalog.

**Cause.** Gateways vouched only for each other. Workers were [witnesses](old-disk-of-the-only-gateway-went-unnoticed.md) only for a single gateway, by a rule about what one process had found on its disk.

**Fix.** One rule now serves one gateway and many. Each leader commits a random mark before its first change, so a revision and the mark then in force name one state of one history. Workers remember the newest such pair, and keep telling the leader.
If a linearizable read lacks it, the leader commits a doubt, which stops every gateway and outlasts restarts. `weft recover` raises the gateways' term into a new lineage, in which the doubt and all earlier sightings no longer count.
A leader whose majority includes a gateway that started with no working majority hears the workers before it answers.

A sound cluster is not stopped, for these reasons. Workers are shown only committed states. A leader judges only after a majority has confirmed its lead and it has applied its last commit, so a replaced or slow one convicts nobody.
Every recovery and accepted damage begins a lineage. The worker's file is checked against its cluster's id, so a restored cluster, or a folder that has changed clusters, is not judged. Folders of older releases have no such file. A sighting older than the oldest mark is let pass.

What remains cannot be known: changes that no worker has seen (a worker learns of a change within about half a second, and saves that within two more), and clusters without workers. Old marks are [kept for a worker that is away](witness-was-forgotten-after-256-leaders.md).
A gateway that is resumed from a snapshot of its memory is in every bit one that was paused, and goes on under the same mark. A worker shows that up only if it speaks before the gateway has counted past it, so the documents still forbid it.

**Cost.** Each leader makes one more commit before its first change. Gateways that start together wait for their workers, for five seconds at most. Every worker makes two more calls a second, and joins only after the leader has heard it.
The catalog gains the keys `cluster/reign/*` and `cluster/doubt`, which backups leave out. A gateway's status gains a field.

**Second look.** By reading, no way was found to put a sound cluster in doubt: not by a replaced leader, a worker that is ahead of a follower, a recovery, a restore, an upgrade or forgotten marks. [Attached catalogs were read around the doubt](dropped-catalog-was-usable-without-a-majority.md), and that and the limit of 256 leaders were mended.
