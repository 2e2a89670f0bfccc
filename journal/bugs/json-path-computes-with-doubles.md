# Arithmetic in a JSON path rounds a long fraction to a double

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Reproduction:** none
- **Test:** `JsonNumbersTest.aPathComputesWithAllTheDigits`
- **Known issue:** Arithmetic and methods such as `floor()` inside a JSON path read a number with a point as a double, so digits beyond the fifteenth can be lost. Return the number with `json_value(... RETURNING decimal(p, s))`, and compute in SQL.

**How it showed.** It is what [the fix for JSON's fractions](json-fractions-are-read-as-doubles.md) left. The `floor()` of 0.99999999999999999999 is 1, and `$ + 0` of 9007199254740993.0 is 9007199254740992, although the path `$` returns every digit.

**Cause.** Trino's paths compute with doubles for every number that has a point. The fix hands them a double as before, and is exact only in what a path returns or compares.

**Fix.** None yet, and none was tried. Each operator and method of a path would have to take a `number`. `answers/json.sql` expects one such rounded product today, and must change with it.

**Cost.** None.
