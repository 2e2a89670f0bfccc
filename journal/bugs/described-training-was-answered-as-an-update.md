# JDBC's description of a `TRAIN` was now and then answered as an update

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a full run of the suite
- **Reproduction:** none
- **Test:** `ClientsTest.jdbcDescribesATrainingOnABusyGateway`

**How it showed.** `getParameterMetaData` failed with "SQL statement is not a query".

**Cause.** The analysis asked the engine's list of queries whether it was only a description, and can run before its query is listed.

**Fix.** The reply asks instead, which costs one lookup for each reply of a command.
