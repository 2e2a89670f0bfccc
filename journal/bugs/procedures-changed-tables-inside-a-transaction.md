# `ALTER TABLE ... EXECUTE` changed a table inside a read-only transaction

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of the clients
- **Reproduction:** none
- **Test:** `ProceduresInTransactionsTest`

**How it showed.** `rollback_to_snapshot` of an Iceberg table succeeded inside `START TRANSACTION READ ONLY`, and `ROLLBACK` did not bring the later rows back. `expire_snapshots` and Weft's own `optimize` were accepted too.

**Cause.** Trino checks a write when it asks for a catalog's metadata for writing. It does not ask so for a procedure that reads no rows.

**Fix.** `TransactionMends` refuses every procedure of a table, in any catalog, unless the statement is its own transaction. `CALL`, `ANALYZE` and the statements about catalogs, users, roles and grants were tried, and are refused already.

**Cost.** A JDBC program with auto-commit off can no longer send `optimize`.
