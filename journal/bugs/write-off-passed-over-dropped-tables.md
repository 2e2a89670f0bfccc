# A write-off passed over dropped tables and old versions

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (R3, Z8)
- **Reproduction:** none
- **Test:** `BadDayTest.lostFilesComeBackAndLaterWritesStay`

**How it showed.** `WRITE OFF LOST FILES` succeeded, and the files stayed in `system.lost_files`, under a raw key.

**Cause.** Both knew only live tables, and guessed their records from ids in keys.

**Fix.** `Belongings` finds an object's records by the lists that delete them. A dropped table gives up only its lost rows and its history, and can still be brought back. A lost old version without a tag is let go.
