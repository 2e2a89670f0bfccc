# A view was called stale once the view beneath it had gained a column

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of stored views
- **Reproduction:** none
- **Test:** the script `answers/views-of-stars.sql`

**How it showed.** The lower view was replaced with a new column before an old one of another type. The upper one failed with "its query now gives integer". No release had this.

**Cause.** The check of a view's types paired its visible columns with all of its query's, though [new ones are hidden](views-still-saw-new-columns.md).

**Fix.** Hidden columns keep their places in that check. The bug was seen on a cluster; the test was not run without the fix.

**Cost.** None.
