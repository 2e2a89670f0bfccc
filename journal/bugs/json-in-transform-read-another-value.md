# json_extract_scalar inside transform read another value than the one it named

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D4, which holds now
- **Test:** the script `answers/functions.sql`

**How it showed.** `json_extract_scalar(json_extract(leg, '$.to'), '$.city')` gave the city of the leg itself.

**Cause.** A rule fused `transform` with the parsing of the array, and never looked at the first argument. It also took the path for a constant.

**Fix.** The rule is switched off. The script also tries a path from a column. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Such an expression builds the array of JSON values first.

**Second look.** The cure was only read; it switches the rule off.
