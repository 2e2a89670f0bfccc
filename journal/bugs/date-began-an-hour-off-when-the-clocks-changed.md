# A date began an hour off on the days when the clocks change

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/zones`

**How it showed.** In Sydney, `moment >= DATE '2025-10-05'` took the last hour of the 4th. `date_trunc` gave a day in Havana two beginnings, a moment of 1940 in Cairo had the next date, `GMT-00:30` lay east, and an offset of 40 hours became 5:52.

**Cause.** The offset was taken at midnight in Greenwich. The others lose a sign, or round toward zero.

**Fix.** `ZoneMends`.
