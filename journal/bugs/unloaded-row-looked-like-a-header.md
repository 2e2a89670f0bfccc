# weft unload wrote a row of CSV that weft load refused as a repeated header

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `UnloadTest.whatCouldNotBeReadBackIsRefused`

**How it showed.** The result of `SELECT 'a' a, 'b' b` was unloaded, and could not be loaded.

**Cause.** A load takes such a row for a sign that files were joined, and CSV has no other spelling for it.

**Fix.** `weft unload` refuses the row, and names the formats that can hold it.

**Cost.** That refusal.

**Second look.** By reading, only CSV of several columns is refused, and never for a row that holds a NULL. A file that was there before stays as it was.
