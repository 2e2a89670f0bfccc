# Without a majority, `weft status` on a guarded cluster did not name the missing gateways

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `CatalogOutageTest.aPasswordThatMayHaveBeenChangedGivesNoRights`

**How it showed.** With two of three gateways killed, it said only that the password could not be checked.

**Cause.** The command reads `system.copy_groups` first, which was not among the tables that an unconfirmed password may read.

**Fix.** Now it is; every user may read it anyway. The test failed without the fix, and the tester's script holds now.

**Cost.** None.

**Second look.** With two of three real gateways killed, `weft status` named both. The unconfirmed password could still read no user's table and drain no node.
