# Skipped checks that took over ten minutes together kept short timed jobs from training

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the developers, as the cost of [an earlier fix](owed-checks-starved-timed-jobs.md)
- **Reproduction:** none
- **Test:** `OwedChecksTest`

**How it showed.** Each job gave the [owed checks](../skipped-checks.md) up ten minutes after its interval, and said only that it had made no version. No release had this.

**Cause.** They were recorded together, so the next job began them all anew.

**Fix.** `OwedChecks` records each as it is made. A job that ends before the last says how many are left.

**Cost.** One change of the catalog for each check. A job whose interval and ten more minutes do not hold a single scan still settles none, and now says so. It could not have its result judged either, by the [same limit](../../docs/versions.md#publishing).
