# A rollback of an attached table by CALL was not counted as a commit

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.theSettlingFailsUntilAProcedureOfAnAttachedCatalogHasEnded`

**How it showed.** It was found by reading. `CALL lake.system.rollback_to_snapshot(...)` could commit after `SETTLE WRITES`, and if it was killed during its commit, the error did not say that the outcome was unknown.

**Cause.** `WriteOutcomes` watched the methods of a connector's metadata. A procedure commits without them.

**Fix.** Each procedure of an attached catalog is wrapped as those methods are. The connectors' other ways to change something were read: the end of a transaction publishes nothing in either, and `ALTER TABLE ... EXECUTE` goes through the metadata.

**Cost.** As for [any commit to an attached catalog](attached-commit-outlives-the-settling.md).

**Second look.** The parameters of each procedure were read. The fix had broken [one whose first is not the session](unregistering-from-a-catalog-service-failed.md).
