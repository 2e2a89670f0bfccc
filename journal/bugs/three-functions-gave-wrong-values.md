# The time of day before 1970, LIKE with an emoji, and array_except of an empty array were wrong

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D16, which holds now
- **Test:** the script `answers/functions.sql`

**How it showed.** The time lost a second or was negative, `'ok 😀!' LIKE '%😀_'` was false, and duplicates stayed.

**Cause.** A remainder where a modulus was needed, a matcher that reads its pattern by `char`s, and a shortcut for an empty array.

**Fix.** Each has a cure of its own. The script also tries nine digits, escapes, CHAR, and NULL elements. The casts to a time with a zone were read, and use a modulus. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** `LIKE` with a character beyond the basic plane in its pattern uses a slower matcher.

**Second look.** Times that round over midnight or have twelve digits, and `LIKE` with escapes and on CHAR, were run, and were right.
