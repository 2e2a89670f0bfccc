# A NULLIF or a CASE among the items of an IN list changed the answer for the other items

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a comparison with DuckDB
- **Reproduction:** none
- **Test:** the script `answers/lists.sql`, `DifferentialTest`

**How it showed.** The comparison with DuckDB found a `NOT IN` with a NULL among its items that passed rows. `a IN (id + 10, nullif(id + 10, 0))` was true for any `a`.

**Cause.** Trino compiles the items before it reserves its own variables, so they share them with the value that is looked for, and with the note that a NULL was met.

**Fix.** Only constants stay in the compiled list, and other items are compared with `=`. The other generators that use such variables were read: those of rows, arrays, fields and names reserve theirs first. The wrong answers were seen by hand before the fix. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None that was noticed.

**Second look.** Lists were run with `TRY`, lambdas, nested lists, a failing item and 600 computed items, and in a join and a routine. All were right, and none that the unfixed build accepted is refused.
