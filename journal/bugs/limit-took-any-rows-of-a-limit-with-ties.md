# Under a LIMIT, FETCH FIRST WITH TIES gave any rows instead of the first

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/groups.sql`

**How it showed.** `SELECT * FROM (SELECT score FROM scores ORDER BY score DESC FETCH FIRST 1 ROW WITH TIES) LIMIT 3` gave 3 where the highest scores are 9 and 9. Tools that put a limit around each query would meet it. It was found by reading the rules for limits.

**Cause.** Trino removes the sort below a limit with ties, which sorts by itself. Two other rules count on that sort when they move an outer limit below the ties, or put it in their place.

**Fix.** The outer limit stays outside. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** The other rules for limits were read and tried. The fix holds, but two cousins got through: [ties above an offset](ties-were-chosen-among-skipped-rows.md), and [the order of the rows](rows-with-ties-came-unsorted.md).
