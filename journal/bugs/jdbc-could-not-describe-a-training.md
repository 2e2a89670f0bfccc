# JDBC could not read the metadata of a prepared `TRAIN`

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `ClientsTest.jdbcWithExecuteUpdate`

**How it showed.** `getMetaData()` threw "SQL statement is not a query".

**Cause.** Analysing the command marked the answer as an update's, also for a `DESCRIBE`.

**Fix.** A `DESCRIBE` is not marked.

**Cost.** None.
