# A lost piece of a scan was listed as lost data

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** deleting both copies of a piece during a scan
- **Test:** `LostFilesTest`

**How it showed.** `system.lost_files` listed the piece, as needed by `drawn/1572`, and `weft restore --lost-files` would have counted it among those that no backup has. The job read that part again and ended with the right bits.

**Cause.** Every record's files counted as needed, and [kept samples](../kept-samples.md) are the first in the catalog that can be made again.

**Fix.** `LostFiles` leaves out that record, as a backup does. A file that a version needs too is still listed.
