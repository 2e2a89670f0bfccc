# One statement's read by time had rows that its plain read lacked

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fix, before its release; its author had noted the gap
- **Test:** `TimeTravelTest.aStatementDoesNotReadAPastThatIsAheadOfItsPresent`

**How it showed.** Beside three writers on three gateways, one `SELECT` counted a table plainly and as of a millisecond ago. The past had more rows in 2 tries of 45, and in none of 9 without the writers.

**Cause.** A read by time adds the commits that were dated by its moment, but still under way at the snapshot. [Transactions had been mended](read-by-time-passed-its-transactions-snapshot.md), and single statements had not.

**Fix.** The statement notes each table of which it has read such a version. A scan of that table's current rows, or of its `$versions` or `$files`, then fails with `TRANSACTION_CONFLICT`. With the same writers, 170 answers were right and 2 were refused. The test fails without the fix.

**What was not chosen.** To refuse every such read by time, as a transaction does, would fail statements that read nothing else of the table, such as the one that undoes a mistake. To move the snapshot on comes too late once the statement has been analyzed against it.

**Cost.** A statement that reads a table both ways must be sent again, if its moment is so recent that a commit of that time is still under way.
