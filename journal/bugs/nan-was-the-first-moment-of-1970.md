# from_unixtime took NaN for the first moment of 1970

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** `from_unixtime(nan())` gave 1970-01-01 00:00:00 UTC. The script was not run without the fix.

**Cause.** Java rounds NaN to 0.

**Fix.** All three forms of the function fail for NaN, as they do for a number that is out of range, and `TRY` makes it NULL. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** A query that had such a row now fails.

**Second look.** The three forms were run under `TRY` with NaN, and each with an infinity or with 1e300. All gave NULL.
