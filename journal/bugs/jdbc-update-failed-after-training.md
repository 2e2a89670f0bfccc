# JDBC's `executeUpdate` threw after `CREATE MODEL` or `TRAIN` had taken effect

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H7, which holds now
- **Test:** `ClientsTest.jdbcWithExecuteUpdate`

**How it showed.** A tool that sends DDL that way saw three failures, and had trained twice.

**Cause.** The statements answered with rows unless `training_as_updates` was set.

**Fix.** For Trino's JDBC driver they are updates by default, like `CREATE TABLE`. No answer suits both methods: the driver sends the same request for each, and throws afterwards if the answer is of the other kind. So `executeQuery` now throws after these statements have run, as it does for an `INSERT`, unless `training_as_updates` is false. `weft sql` and the tests' client set that.

**Cost.** A changed default: a JDBC program that reads the rows of `TRAIN` must set the property to false.

**Second look.** Read. The changed test is stricter, since it no longer sets the property; `docs/models.md` still told JDBC programs to use `executeQuery`, and is corrected.
