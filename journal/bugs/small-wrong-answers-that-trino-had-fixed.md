# Many functions and rules gave small wrong answers that Trino had fixed since our version

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the scripts `numbers`, `texts`, `lists`, `equalities`, `subqueries`, `unions`, `unusual`, `groups` and `json` in `answers`, and `IcebergFiltersTest.theHistoryHasARollback`

**How it showed.** Among others, 1 / 10000000 was 0 as `NUMBER`s, a map did not find the key `repeat(1, 3)`, `information_schema.tables` repeated rows, a recursive `CORRESPONDING` swapped columns, and Iceberg's `$history` lacked rollbacks.

**Cause.** Each is in the tables of mended faults, of [the engine](../../sql/trino/README.md#mended-faults) and of [the connectors](../../sql/lake/README.md#mended-faults).

**Fix.** Where there is a right answer, it is given. Otherwise the statement fails.
