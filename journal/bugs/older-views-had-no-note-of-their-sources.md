# A view from before format 4 could show other columns once its source had changed

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second reading of [the limits of tables](../honest-limits-of-tables.md)
- **Reproduction:** none
- **Test:** `UpgradeTest.oldViewsKeepTheirMeaning`

**How it showed.** Such a view swapped the columns of a table that was rebuilt in another order, or took an outer column for a lost one, unless it had been replaced since.

**Cause.** Only `CREATE VIEW` noted a view's sources. The migration could not, since it runs before the engine.

**Fix.** `EarlierViews` [binds each stored view](../binding-views.md) before a gateway serves, and before a restore's records are in place. No view of the fixtures can give a wrong answer, so the test asks that a lost column is missed in its own table.

**Cost.** A gateway's first start waits for that, for 30 s at most. A swap from before the upgrade left no trace, and stays.
