# Conditions on arrays and rows that hold a NULL or a NaN passed the wrong rows

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/compared-rows.sql`

**How it showed.** Beside a condition that narrows the scan, `w IS DISTINCT FROM ARRAY[5]` missed `ARRAY[NULL]`, and `w <> ARRAY[5] OR w <> ARRAY[7]` passed it. `NOT v < ARRAY[1e0]` was false for `ARRAY[nan()]`, although the comparison was false too. It was found by reading the rules beside those for [comparisons of rows](comparison-of-rows-was-taken-for-never-null.md).

**Cause.** Trino turns such conditions into ranges of values and back, and turns `NOT <` into `>=`. Both assume one order of all values.

**Fix.** Only `=` and `IN` over rows and arrays become ranges, and a negated order stays as it is written. The wrong answers were seen by hand before the fix, with the same conditions as the script's. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Other comparisons of rows and arrays no longer let a scan of an attached table skip anything.

**Second look.** The cures were read, and `=`, `<>`, `<` and `>=` over arrays with NaN were checked against their `ANY` and `ALL` by running. Nothing was found.
