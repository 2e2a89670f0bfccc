# Gateways that had moved could not be recovered if no log had a commit that one of them knew of

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RejoinRuleTest.gatewaysThatHaveMovedAreRecoveredAlthoughNoLogHasTheLastCommit`, `CatalogRecoveryTest.gatewaysThatHaveMovedAreRecoveredFromTheOneDiskThatIsLeft`

**How it showed.** The logs of all three gateways were damaged and their folders were moved. `weft recover` refused six times out of six.

**Cause.** [A move](gateways-cannot-all-move-at-once.md) was allowed only if it gave up nothing, and a recovery that gives up commits needed a majority of the old addresses.

**Fix.** A move goes on from the newest log in any case. If most disks are missing, or that log may lack a commit, the command says so and asks first, since the operator may only have meant to move.

**Cost.** None.
