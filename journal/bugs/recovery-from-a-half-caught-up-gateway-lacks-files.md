# A recovery from a gateway that was still catching up could name files that were gone

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `InterruptedCatchUpTest`, `CatalogRecoveryTest.aRecoveryFromAGatewayThatWasCatchingUpGoesOnFromBeforeItsAbsence`, `CatalogRecoveryTest.aRecoveryFromAGatewayThatHasCaughtUpLosesNothing`, `ReplicaTest.aCatchUpIsUnfinishedUntilTheLogHasAllThatTheLeaderHadCommittedByItsLastMessage`, `StoreNodeTest.aGatewayThatIsTakenForDownKeepsTheFilesOfTheLogThatItWasSent`

**How it showed.** It was found by reading. A returning gateway was given a part of the log, and the others lost their disks. The recovered catalog named a file that had no holder.

**Cause.** While a gateway is down, [only the files that its own catalog may name are kept](recover-found-its-files-collected.md). On its way back it passes through later revisions, whose files were collected.

**Fix.** For a recovery, a catch-up counts only once it is whole. Before a follower writes entries or an image that may leave it short of the leader's commit, it keeps its folder as it is, and it drops that copy once it is abreast.
`weft recover` takes a gateway that is part of the way back to the copy, whose files were kept, and never goes on from the part. No entry is committed with a follower's help before it is abreast, so this breaks no promise of Raft.
A gateway that started empty [gives its part only if no other has a catalog](half-filled-gateway-passed-for-a-whole-one.md).

That part may name files that are gone, and so may an old copy of a disk. No fix is possible there. Those files were deleted before anyone could know that such a catalog would be needed, so to have them the cluster would have to keep every file for ever, where a drop promises to free space.
Nor can the gateway be given a better catalog first: a transfer that is broken off leaves a part or nothing, and nothing is worse. A read of such a file fails with an error.

The cousin was a gateway that becomes abreast and dies before its first heartbeat, so that the collector still went by its old catalog. The collector now also looks whether the gateway's log has grown.

Two other ways were weighed. Keeping every file while a gateway is down would let a job's checkpoints fill the disks. Sending a fresh image in place of entries fails for a leader that has just restarted, which cannot apply its log until that very follower has it.

The first test of this bug copied another gateway's log into the folder, which no real catch-up does, and which leaves no copy to go back to. It was replaced by one that withholds a real leader's last entries. That one fails without the kept folder. It checks which catalog is recovered, and `InterruptedCatchUpTest` does the same with a real store and reads the file.

**Cost.** Such a recovery gives up the part that had arrived, which stays in `cluster/abandoned-*`. A follower that is behind makes some links, a copy of up to 2 MB and a few syncs first. A leader's messages carry its last commit, in eight more bytes.
Nothing is collected while the log of a gateway grows that does not otherwise answer.

**Second look.** By reading, going back gives up no entry that the gateway helped to commit, also among five or after a needless `weft recover`, and survives a crash between its steps. A gateway that began empty [was handled wrongly](half-filled-gateway-passed-for-a-whole-one.md), which was forced and mended.
