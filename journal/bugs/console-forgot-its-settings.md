# The console said "Done" to `SET TIME ZONE`, `SET SESSION` and `PREPARE`, and forgot them

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J5, which holds now
- **Test:** `ClientsTest.theConsoleKeepsItsSettingsAndPreparedStatements`

**How it showed.** Later answers were still in UTC.

**Cause.** Its client followed only the headers for the catalog and the schema.

**Fix.** It now also keeps and sends back session properties and prepared statements, and forgets them when it is told to.

**Cost.** None.

**Second look.** By reading, several settings in one answer are kept apart, and commas within values stay encoded. Nothing was found.
