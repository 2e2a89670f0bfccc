# A gateway that was frozen during a recovery served the lost history as current

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B21, which holds [if the frozen gateway is also cut off](../promise-checks.md#all-outside-scripts-on-ae213a6a)
- **Test:** `CatalogRecoveryTest.aGatewayThatMissedARecoveryNeverShowsItsHistoryAndRejoins`

**How it showed.** It showed changes that had been given up, and missed confirmed ones, until the new log had passed its own.

**Cause.** A read waited only for the index of the leader's last commit, and the lost history was the longer one.

**Fix.** A read now waits for that commit's term and index. Every term of a new lineage comes after all those of the old. The gateway then [sets its history aside](gateway-never-rejoined-after-a-recovery.md).

**Cost.** The call for the leader's last commit has changed.

**Second look.** By reading, with an absent history that is longer or shorter than the new one: no read gets past the wait for the new term.
