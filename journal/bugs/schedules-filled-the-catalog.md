# Padded schedules filled the catalog, so that nobody could write

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G6, which holds now
- **Test:** `FullCatalogTest.withPaddedSchedules`

**How it showed.** After one user had set 25 schedules whose timetables were padded to 900 kB, `admin` could not insert a row.

**Cause.** `SET SCHEDULE` never asked the quota, and a schedule had no owner.

**Fix.** It is the fix of [kept jobs](kept-jobs-filled-the-catalog.md): every statement's commit is checked, and a schedule counts for its model's owner.

**Cost.** None beyond that fix's.

**Second look.** By reading, with [kept jobs](kept-jobs-filled-the-catalog.md): a schedule's record is charged to its model's owner. Nothing was found.
