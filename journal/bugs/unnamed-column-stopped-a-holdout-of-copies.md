# A model with a holdout, rows that repeat and a column without a name could not be trained

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none; it came with [the numbering of copies](holdout-took-all-copies-of-a-row.md), and was in no release
- **Test:** `feed/repeated-rows.sql`

**How it showed.** `CREATE MODEL` accepted `SELECT c || 'x', k, y`, and `TRAIN` failed with "Column '_col0' cannot be resolved".

**Cause.** The query that numbers the copies named the source's columns, and one had no name.

**Fix.** It names them by position first, as the query of a slice does. The script fails with that message without the fix.

**Cost.** Such a source is analysed once more for each scan.

**Second look.** By reading, the columns are named for small sources as for sliced ones. Nothing was found.
