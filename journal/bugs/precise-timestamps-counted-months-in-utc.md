# Between precise timestamps with a zone, days and months were counted in UTC

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/functions.sql`

**How it showed.** From May 1 to May 31 in Tokyo, `date_diff('month', ...)` was 1 with microseconds and 0 with milliseconds. Days differed across a change of the clocks.

**Cause.** The function for precise timestamps ignores their zone.

**Fix.** It calls the other function. About seventy functions, operators and casts of times were compared at three precisions, and agreed. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** By reading, it now takes the path of the coarser timestamps. Like Trino's own, it leaves out what is finer than milliseconds.
