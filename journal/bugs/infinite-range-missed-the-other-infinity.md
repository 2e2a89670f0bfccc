# A window's infinite range was wrong at an infinite key

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/windows.sql`

**How it showed.** `count(*) OVER (ORDER BY d RANGE BETWEEN infinity() PRECEDING AND infinity() FOLLOWING)` was 0 for the key infinity. With other rows it failed with an internal error.

**Cause.** The frame's bound is infinity minus infinity, which is NaN.

**Fix.** `RangeFrames` puts the opposite infinity in its place. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** One more column for each edge of a range of doubles.

**Second look.** Infinite offsets were run over `REAL`s with NaN and NULL, descending, and as the start of a frame that follows. All were right.
