# A commit to a REST catalog undid a rollback, or dropped the key of a new deletion

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U5 and U19, which hold now
- **Test:** `ServedTablesTest.anExpiryDoesNotUndoARollbackThatOvertakesIt`, `ServedTablesTest.anExpiryThatTakesANewTagWithItSaysSoAndKeepsItsFiles`, `ServedTablesTest.aColumnStaysIfRowsAreDeletedByItWhileItsDropIsOnItsWay`

**How it showed.** A rollback was confirmed while an expiry's commit was on its way, and the table then had no rows. A column was dropped while another engine deleted rows by it, and the table was unreadable.

**Cause.** Iceberg puts conditions only on what a commit changes. It also keeps an expiry's chosen snapshots from one attempt to the next.

**Fix.** Every commit asserts the schema. One that removes a snapshot, a reference or a field also asserts every reference, the partitioning and the order. Each attempt of an expiry chooses anew.
The protocol cannot assert that no other reference exists, so the service still removes a tag that is set in that moment. The expiry finds it in the versions between its base and its commit, deletes no file, and fails with the name of a version that has the tag. That takes a service which keeps a log of versions.

**Cost.** An expiry is tried again, and `DROP COLUMN` fails, if any write lands between its load and its commit.
