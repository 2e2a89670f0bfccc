# A lost race on an Iceberg table did not say that nothing was changed

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** none
- **Test:** `ServedTablesTest.aLostRaceIsAConflictThatChangedNothing`

**How it showed.** The second of two updates of a row failed with `ICEBERG_COMMIT_ERROR`.

**Cause.** The connector has one code for every failure of a commit.

**Fix.** `LostRaces` makes it a `TRANSACTION_CONFLICT`, unless a request of the commit is in doubt.

**Cost.** None.
