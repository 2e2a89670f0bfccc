# Several JSON functions round a fraction to a double's digits

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Reproduction:** none
- **Test:** `JsonValuesTest.aFractionKeepsAllItsDigits`
- **Known issue:** `json_value`, `json_query`, `json_extract` and some casts of JSON keep only about 17 digits of a number that has a point. To keep all, cast the result of `json_extract_scalar` to a decimal.

**How it showed.** `json_value('[1.234567890123456789012]', 'lax $[0]' RETURNING decimal(22, 21))` is 1.234567890123456700000. `json_query`, `json_extract`, and the casts of JSON to text, to `bigint` and to arrays or maps of JSON round likewise. A whole number beyond a bigint is NULL in `json_value`.

**Cause.** They read each number that has a point as a double.

**Fix.** None was built. A parser that reads such numbers as decimals would mend `json_extract`. But Trino's conversion for `json_value` fails for a decimal with more places than digits, or with over 38 digits, so that needs a cure of its own.

**Cost.** None.
