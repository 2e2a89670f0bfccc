# Gateways that have moved cannot be recovered if no log has a commit that one of them knows of

- **Area:** catalog
- **Class:** HANG
- **State:** open
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RejoinRuleTest.gatewaysThatHaveMovedAreRecoveredAlthoughNoLogHasTheLastCommit`
- **Known issue:** If most gateways have new addresses, and most have also lost their disks or no log has every confirmed change, `weft recover` refuses and says only that the old addresses do not answer. Start them at their old addresses, recover there and then move them; if those are gone, restore a backup into a new cluster.

**How it showed.** It was found by reading. In one run, the logs of all three gateways were damaged and their folders were moved. `weft recover` refused six times out of six. At the old addresses it went ahead, and after that the move did too.

**Cause.** [A move](gateways-cannot-all-move-at-once.md) is allowed only if it gives up nothing: most disks must be there, nobody may be catching up, and the newest log must reach every commit that a gateway knows of. A recovery that gives up commits needs a majority of the old addresses. So neither applies.
By reading, [the goal of a catch-up that was undone](new-leader-made-gateways-forget-known-commits.md) counts as such a commit. It bars a move even if all that has gone with the leader's disk is that leader's first entry.

**Fix.** None was tried. To drop those conditions would let an operator who only meant to move lose confirmed changes without being told. It needs a refusal that names the loss, and a way to accept it.

**Cost.** None.

**For users.** If most gateways have new addresses, and most have also lost their disks or no log has every confirmed change, `weft recover` refuses and says only that the old addresses do not answer. Start them at their old addresses, recover there and then move them; if those are gone, restore a backup into a new cluster.
