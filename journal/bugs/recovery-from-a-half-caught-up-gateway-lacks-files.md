# A recovery from a gateway that was still catching up could name files that were gone

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aRecoveryFromAGatewayThatWasCatchingUpGoesOnFromBeforeItsAbsence`, `CatalogRecoveryTest.aRecoveryFromAGatewayThatHasCaughtUpLosesNothing`, `ReplicaTest.aCatchUpIsUnfinishedUntilTheLogHasAllThatTheLeaderHadCommittedByItsLastMessage`, `StoreNodeTest.aGatewayThatIsTakenForDownKeepsTheFilesOfTheLogThatItWasSent`

**How it showed.** It was found by reading. A returning gateway was given a part of the log, and the others lost their disks. The recovered catalog named a file that had no holder.

**Cause.** While a gateway is down, [only the files that its own catalog may name are kept](recover-found-its-files-collected.md). On its way back it passes through later revisions, whose files were collected.

**Fix.** For a recovery, a catch-up counts only once it is whole. Before a follower writes entries or an image that may leave it short of the leader's commit, it keeps its folder as it is, and it drops that copy once it is abreast.
`weft recover` takes a gateway that is part of the way back to the copy, whose files were kept, and never goes on from the part. No entry is committed with a follower's help before it is abreast, so this breaks no promise of Raft.
A gateway that started empty keeps the part, which is better than nothing, and may lack files. So may an old copy of a disk.

The cousin was a gateway that becomes abreast and dies before its first heartbeat, so that the collector still went by its old catalog. The collector now also looks whether the gateway's log has grown.

Two other ways were weighed. Keeping every file while a gateway is down would let a job's checkpoints fill the disks. Sending a fresh image in place of entries fails for a leader that has just restarted, which cannot apply its log until that very follower has it.

The first test of this bug copied another gateway's log into the folder, which no real catch-up does, and which leaves no copy to go back to. It was replaced by one that withholds a real leader's last entries. That one fails without the kept folder. It checks which catalog is recovered, and `RecoveryTest` checks that such a catalog finds its files.

**Cost.** Such a recovery gives up the part that had arrived, which stays in `cluster/abandoned-*`. A follower that is behind makes some links, a copy of up to 2 MB and a few syncs first. A leader's messages carry its last commit, in eight more bytes.
Nothing is collected while the log of a gateway grows that does not otherwise answer.
