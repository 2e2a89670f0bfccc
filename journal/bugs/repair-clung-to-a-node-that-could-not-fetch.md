# A repair clung to a node that could not reach the other holders

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (O304)
- **Test:** `StoreNodeTest.aNewcomerThatCannotReachTheHoldersIsNamedAndReplaced`

**How it showed.** A new worker reached only the gateway. It was chosen for a dead node's copies, and the drain of that node waited without a reason.

**Cause.** A holder was given up only for its disk. No report told that its fetches failed.

**Fix.** A node reports each group in which its last try failed, and all of them while no piece has come for ten seconds. `waits_for` names it, and after a minute [another takes its place](../reliable-holders.md). The test was seen to fail with the fix taken out.
