# Two `INSERT ... WHERE NOT EXISTS` at once both added their key

- **Area:** tables
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** none
- **Test:** `ConcurrentWritesTest.soDoInsertsThatLookForItFirst`

**How it showed.** The manual warned of it.

**Cause.** No `INSERT` was checked at its commit, whatever it had read.

**Fix.** One that has scanned its own table's current rows is checked as a `MERGE` is, by the filters of those scans, and counts as one for others. It is stored as `READING_INSERT`, and listed as `INSERT`.

**Cost.** This narrows [P23](../promises.md) on purpose: such an `INSERT` can now meet a conflict, and cause one. We preferred an error that says to try again to a doubled key. Starting it again unseen would keep P23, but a restart keeps its plan and its snapshot. Every other `INSERT` still never conflicts.
