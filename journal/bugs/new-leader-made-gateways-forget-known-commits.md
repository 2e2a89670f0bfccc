# Gateways that were catching up forgot the commits of which they had been told, when their leader restarted

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Reproduction:** none
- **Test:** `CatalogFolderTest.aGoalIsRememberedWhenANewLeaderKnowsOfFewerCommits`, `CatalogFolderTest.droppingAFragmentRemembersTheGoal`

**How it showed.** It was found by reading [the fix that heeds a catch-up's goal](gateways-went-on-without-commits-that-they-were-told-of.md), and forced once in a cluster. One gateway was behind and another was on an old disk.
While both were catching up, the leader restarted, sent them a little more, and lost its disk. They went on by themselves, in the same lineage. With the fix they waited for the operator. Both tests fail without it.

**Cause.** A leader that has restarted knows of no commit until it has made one, and its goal replaced the earlier one because its term was later. A gateway that dropped a fragment for `weft recover` forgot its goal too, which was seen only in the test.

**Fix.** In both cases the old goal is kept in `cluster/raft/given-up`, as it is when a catch-up is undone. Any entry of a later leader goes beyond that mark, so it never holds a gateway up afterwards.
Gateways that only ever heard the restarted leader have no such goal. That is the case of [old disks under most gateways](old-disks-under-most-gateways-go-unnoticed.md).

**Cost.** One more small synced write when the leader of a catch-up has restarted.
