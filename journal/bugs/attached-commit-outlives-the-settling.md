# A commit that has begun in an attached catalog can take effect after SETTLE WRITES

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.aCommitThatIsOnItsWayToAnAttachedCatalogIsFencedOff`
- **Known issue:** `SETTLE WRITES` does not stop a write to an attached catalog whose commit has already begun. After a lost connection, look for such a write only once its gateway has ended the statement or has been stopped.

**How it showed.** It follows from the design, and the test shows it with a stand-in for the connector. If a gateway is paused, or its storage is slow, in the midst of such a commit, a client can settle, look, see nothing and repeat the write, and then has its rows twice.

**Cause.** The fence is a condition of a transaction in the cluster's catalog. An attached catalog commits by writing a file to its own storage, which knows no such condition.

**Fix.** None yet. [A commit that has not begun](attached-commit-began-after-the-settling.md) is held back. For the rest, one way was thought through but not built: record each such commit in the catalog before it begins, and let `SETTLE WRITES` fail while one is recorded. A paused gateway cannot be told from a dead one, so after a gateway's death that user could not settle until it is back or removed. For Iceberg, the settling could instead commit an empty change that makes the older commit lose, but Iceberg then tries again on the newer version.

**Cost.** None.
