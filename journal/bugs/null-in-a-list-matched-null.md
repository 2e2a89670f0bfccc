# A NULL in an IN list of consecutive values matched the rows that were NULL, and DELETE removed them

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D1, which holds now
- **Test:** the script `answers/lists.sql`

**How it showed.** `status IN (1, 2, NULL)` was true where `status` was NULL.

**Cause.** Trino rewrites consecutive values as a range, and wrote `x IS NULL OR range` for the NULL.

**Fix.** The rule skips a list that has a NULL. Since the cure is in the rule itself, it also covers a NULL that comes from folding and ORs that become a list, which the script tries, with dates and decimals. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Such a list is no longer a range. Each node starts a second Java agent, which puts all these cures in place.

**Second look.** Such lists were run in `MERGE`, in a lambda and in a model's `TRANSFORM`, and were right.
