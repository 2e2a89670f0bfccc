# A prepared view was stored with its question mark

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** the script `tables/assignments.sql`

**How it showed.** `CREATE OR REPLACE VIEW v AS SELECT ? x`, with a value for the parameter, was confirmed. Every read of the view then failed.

**Cause.** Trino checks the query with its parameters, and stores its text without them.

**Fix.** The statement is refused, and the old view stays. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** A tester read the fix, and ran the first reproduction again. The statement is refused and the old view stays.
Another tester ran the finder's script, and tried a parameter in a LIMIT, in an Iceberg view and in a materialized view; all were refused. Prepared views without parameters, one with a question mark in a text, are still created.
