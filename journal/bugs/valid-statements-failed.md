# Several valid statements failed with internal errors

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D12, which holds now
- **Test:** the scripts `answers/lambdas.sql`, `answers/functions.sql` and `answers/casts.sql`

**How it showed.** An `INSERT` of doubles into `map(varchar(10), real)`, `LIKE 'DEU%'` on a `varchar(2)`, a comparison of a text cast to CHAR, `TRY` around a field of a failing cast, `max_by` of n rows with a NULL, and a join with `max_hash_partition_count` under 4.

**Cause.** The first had the cause of [NULLIF in lambdas](nullif-and-between-failed-in-lambdas.md). Each of the others was a fault of Trino's.

**Fix.** Each has a cure of its own. The cousins were mended too: `TRY` around a cast of JSON to text and around `<` of arrays, `max_by` of arrays and maps, and the partitions of a write. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** About thirty statements were run beside each case: `starts_with` and `LIKE` with escapes on short texts, casts to `CHAR` in lists and ranges, `TRY` around twenty kinds of failing expression, `max_by` of NULL rows, maps and JSON in groups and windows, and nested casts in `UPDATE` and `MERGE`. All were right.
