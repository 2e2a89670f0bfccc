# `write` dropped the keys of an Arrow table that pandas had made

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E305)
- **Test:** `PythonTest`, in `package.py`: `test_what_arrow_does_not_hold_as_it_is_meant_is_refused`

**How it showed.** A frame's named index of evenly spaced keys was missing from the table, and NULL after an append.

**Cause.** Arrow keeps such an index only as a note in the schema. The package removed the notes, so the gateway's check never saw it.

**Fix.** The write is refused, and names the index. We did not rebuild the keys from the note: it survives `sort_by` with its length unchanged, and would then give each row another's key.
It is refused at any number of rows, since two tables that are concatenated keep the first one's note and lose their keys just as well. The test was seen to fail on bcc05fe3.
