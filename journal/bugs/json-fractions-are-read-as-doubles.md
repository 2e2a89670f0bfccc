# Several JSON functions rounded a fraction to a double's digits

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/json.sql`

**How it showed.** `json_value('[1.234567890123456789012]', 'lax $[0]' RETURNING decimal(22, 21))` was 1.234567890123456700000. `json_query`, `json_table`, `json_extract`, and the casts of JSON to text, to whole numbers, to `variant` and to arrays or maps of JSON rounded likewise. A whole number beyond a bigint was NULL in `json_value`. These were seen in single statements; the script was not run without the fix.

**Cause.** They read each number that has a point as a double.

**Fix.** `json_extract` and the other parts of type `json` spell a fraction as `json_parse` does, unless it is spelled as the cast of a double writes it, like `1.0E10`. Elsewhere a number that a double would change is read as a decimal, and a path returns and compares it as a `number`. All others are still doubles, so their results are as they were. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).
[A path's arithmetic](json-path-computes-with-doubles.md) and [the spelling of doubles](one-json-number-gets-two-spellings.md) were mended later. A `variant` still holds a double beyond 38 digits.

**Cost.** Each fraction is parsed twice. `json_extract` gives `1.50` and `1E+2` where it gave `1.5` and `100.0`. `RETURNING boolean` of a long fraction counts as an error, since a `number` has no such cast.

**Second look.** Dozens of expressions on one node tried halves, huge exponents, `json_table`, binary input, and comparisons with NaN and with other types. Digits were lost only where this file says so. A path now finds `0.10000000000000001` unequal to the double 0.1, to which it used to be rounded.
