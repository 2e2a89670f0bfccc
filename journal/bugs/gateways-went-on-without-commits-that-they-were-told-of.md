# Gateways went on by themselves without commits of which a leader had told them

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.gatewaysThatWereToldOfCommitsDoNotGoOnWithoutThem`, `RejoinRuleTest.someLogMustHaveTheLastCommitOfWhichALeaderHasTold`, `CatalogFolderTest.goingBackThatFailsAtAnyStepCanBeDoneAgainAndRemembersTheGoal`

**How it showed.** It was found by reading, and then forced in the first test, which fails without the fix. One gateway was behind and another was on an old disk. Both were catching up when the leader lost its disk.
They went on from the part that they had been sent, in the same lineage, although each had written down how far the leader had committed.

**Cause.** The rule for restarted gateways looked only at the commits that each had applied.

**Fix.** The goal of a catch-up counts as a known commit, so the gateways wait for an operator unless some log is that long. A gateway that goes back for `weft recover` keeps the goal in `cluster/raft/given-up`, so that the recovery still begins a lineage.
A gateway on an old disk that has not yet been sent anything has no goal. That is the case of [old disks under most gateways](old-disks-under-most-gateways-go-unnoticed.md), which only a worker can show up.

**Cost.** A gateway's status carries the goal, and its folder may gain that small file.

**Second look.** By reading, a mark that was given up holds nobody up after any later leader or recovery, and a crash at each step of going back is safe. But [a leader's restart erased the goal](new-leader-made-gateways-forget-known-commits.md), which was forced and mended.
