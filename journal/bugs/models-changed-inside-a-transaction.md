# Statements about models committed inside a transaction, even a read-only one, and read outside its snapshot

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** A1, which holds now
- **Test:** `ModelTransactionsTest.thoseThatWriteAreRefusedAndThoseThatReadSeeTheSnapshot`

**How it showed.** `CREATE OR REPLACE MODEL` in a read-only transaction destroyed every version, and `ROLLBACK` succeeded. `SHOW MODELS` showed a newer version than the next query.

**Cause.** A command that returns rows runs as a `SELECT`, which Trino allows in any transaction, and each command had a snapshot of its own.

**Fix.** `CommandFunction` refuses a command inside a transaction unless the command says that it only reads, so a new command is refused by default. Those that read get the transaction's scope. The test also tries `STOP TRAINING`, `EXPLAIN ANALYZE TRAIN`, `DROP MODEL`, `UNDRAIN NODE` and `SHOW CREATE MODEL`.

**Cost.** A JDBC program with auto-commit off can no longer send `CREATE MODEL`, `TRAIN`, `STOP TRAINING` or `DRAIN NODE`.

**Second look.** `CLONE`, `GRANT`, `DROP CATALOG`, `SETTLE WRITES`, and `TRAIN` and `DROP MODEL` through `EXECUTE IMMEDIATE`, were run inside a transaction, and all were refused. `EXPLAIN TRAIN`, `SHOW` and `predict` still work there.
