# Gateways that were catching up from a restarted leader knew of no commit, and could go on without any

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.gatewaysThatWereToldOfCommitsDoNotGoOnWithoutThem`, `CatalogFolderTest.aGoalIsRememberedWhenANewLeaderKnowsOfFewerCommits`, `CatalogFolderTest.droppingAFragmentRemembersTheGoal`

**How it showed.** It was found by reading [the fix that heeds a catch-up's goal](gateways-went-on-without-commits-that-they-were-told-of.md), and forced once in a cluster. One gateway was behind and another was on an old disk.
While both were catching up, the leader restarted, sent them a little more, and lost its disk. They went on by themselves, in the same lineage. So they did if it had restarted before they began, which the first test forces. Each test fails without its part of the fix.

**Cause.** A leader that had restarted told of no commit until it had made one, and its goal replaced the earlier one because its term was later. A gateway that dropped a fragment for `weft recover` forgot its goal too, which was seen only in the test.

**Fix.** A leader tells of the last commit in its file `confirmed`, if that is of its own lineage. Its first entry comes after that one, so a catch-up ends no later than before.
A goal that is dropped or lowered is kept in `cluster/raft/given-up`, as it is when a catch-up is undone. Any entry of a later leader goes beyond that mark, so it never holds a gateway up afterwards.

**Cost.** One more small synced write if a new leader lowers the goal.

**Second look.** It was read for a leader whose mark lies beyond its log or is of an earlier lineage, and for a heartbeat that waits for the disk; neither can happen. The mark that it keeps is one more way for [gateways that have moved to be refused](moved-gateways-cannot-give-up-a-commit.md).
