# The only gateway could never change its address

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B24, which holds now
- **Test:** `CatalogRecoveryTest.theOnlyGatewayMovesToAnotherAddress`

**How it showed.** It waited for ever for its own old address, and `weft recover` claimed a success and changed nothing.

**Cause.** Voters are addresses, and only a leader could change them.

**Fix.** It says what it waits for, and `weft recover` appends one entry that makes it the only voter, in a new lineage. That is refused if the old address answers. It is not automatic, because a copy of the folder that someone starts elsewhere would then command the real workers.
Several gateways that are [all renamed at once](gateways-cannot-all-move-at-once.md) go on in a like way.

**Cost.** None.

**Second look.** By reading, a crash at any step of the new lineage leaves the history whole. The move of several at once was forced in a test, and then fixed.
