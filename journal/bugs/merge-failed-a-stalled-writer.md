# A merge could fail a table's only writer

- **Area:** tables
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** none
- **Test:** `MergeRecordExpiryTest`

**How it showed.** By reading: a `DELETE`, `UPDATE` or `MERGE` that stalled for 20 s between its snapshot and its analysis met a conflict.

**Cause.** The record by which it undoes a merge was kept for statements that were known as changes, and 20 s were assumed to be enough to become known.

**Fix.** Each gateway also reports the oldest snapshot of a statement that has neither scanned nor written yet. Later records wait for it, but merging goes on.

**Cost.** A statement that waits in a queue keeps those records. Its snapshot kept their files already.
