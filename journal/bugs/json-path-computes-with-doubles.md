# Arithmetic in a JSON path rounded a long fraction to a double

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second look at another fix
- **Reproduction:** none
- **Test:** `JsonNumbersTest.aPathComputesWithAllTheDigits`, the script `answers/json.sql`

**How it showed.** It is what [the fix for JSON's fractions](json-fractions-are-read-as-doubles.md) left. The `floor()` of 0.99999999999999999999 was 1, and `$ + 0` of 9007199254740993.0 was 9007199254740992, although the path `$` returned every digit. The test failed for this; the script was not run without the fix, but most of its statements were.

**Cause.** Trino's paths compute with doubles for every number that has a point. That fix handed them a double as before, and was exact only in what a path returned or compared.

**Fix.** Each fraction of the input, and each whole number beyond a bigint, is an exact ratio while a path computes or compares. Short fractions are too, since 0.1 + 0.2 was rounded as well. A double that meets such a number counts as the digits that it prints as.
A result that a double holds is returned as one, so a result that was right is spelled as before. A step that needs over 2,000 digits is an error, which `ON ERROR` handles. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).
What still rounds: `double()`; a quotient that does not end, to 40 digits, and only as it is returned; and `json_value`, to its result's type, by way of a `number` of 200 digits. To refuse a third would have made it NULL under the default `NULL ON ERROR`.
Where no such number takes part, the arithmetic is still SQL's, so 7 / 2 is 3. A fraction that is divided by zero is still infinite.

**Cost.** Results change in their last digits, and so may the bits of a model whose query computes in a path; `double()` on each operand gives the old ones. A quotient as text is longer, and so is an error for a short `varchar`. A path's arithmetic is slower, which was not measured.

**Second look.** 2,325 results of random paths with arithmetic, floor, ceiling and abs agreed with exact fractions, as text, as doubles and in filters. Subscripts, json_table, parameters and huge exponents were compared with the build before. Beyond the last digits, an endless quotient is now NULL as a short varchar or as a boolean, and 1 / -0.0 is now positive infinity.
