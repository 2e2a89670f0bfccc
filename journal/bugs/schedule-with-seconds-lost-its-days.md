# A schedule with a field for the second lost most of its days

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** `CronTimetableTest`

**How it showed.** On 6 January, `'0 22 8 * 6'` was due on 8 January, and `'0 0 22 8 * 6'` on 8 May. With six fields, `NOV-FEB` lost January and February. With five, `SUN-THU` was refused.

**Cause.** Five and six fields were read as two dialects of the library. One takes a day beside a weekday to mean either, and the other both. Each misreads some ranges.

**Fix.** `CronFields` rewrites each range as a list, and a day beside a weekday as two expressions, of which the earlier time counts. One dialect reads the result. It agreed with a plain matcher on 26,372 random schedules. Two of the new tests failed before the fix.
At first it refused the library's forms with bars, such as `0 22 * * 1-5 || 0 6 * * 6`, so a stored schedule of that form never ran again. A tester found that, and `severalSchedulesInOneKeepTheirMeaning` failed on it. Now, of 200,000 random texts with unusual forms, it refuses none that the old code accepted.

**Cost.** A stored schedule of six fields with both a day and a weekday now runs when either matches, from its next run on.

**Second look.** About 250 unusual schedules were read by the old and the new code, and the meanings differed only as documented, except for the library's forms with bars. A stored schedule of two expressions joined by `||` ran before an upgrade, and afterwards never ran and gave no reason. That is fixed. A schedule with single bars in both its day and its weekday, which we never documented, has changed its meaning.
For 1,517 schedules, most of them with single or double bars, the next nine times were the same as in the previous release wherever that accepted the schedule. A schedule with `||` that the previous release had stored ran again after an upgrade.
