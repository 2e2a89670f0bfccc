# A read by time missed a commit if the table was then renamed or dropped

- **Area:** tables
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** none
- **Test:** `TimeTravelTest.soItDoesIfTheTableHasSinceBeenRenamedOrDropped`

**How it showed.** By reading: the same moment gave one version before the rename, and another under the new name.

**Cause.** A commit that was dated before the moment, but missed the reader's snapshot, was looked for under the table's old name.

**Fix.** The table is found by its id, also among the dropped ones.

**Cost.** In that case the catalog's tables are listed once.
