# A cast of a number with a huge exponent to a decimal did not end

- **Area:** sql
- **Class:** HANG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/casts.sql`

**How it showed.** `CAST(JSON '1e-99999999' AS decimal(10, 2))` had not ended after 40 seconds. The script was not run without the fix.

**Cause.** Trino rounds the number with Java's own arithmetic, which first computes that power of ten and has no checkpoints. By reading, the casts of a text and of a `variant` do the same.

**Fix.** These casts look at a long exponent first. What is too small for every decimal is zero, and what is too large fails. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults). A text that spells out millions of digits was not tried.

**Cost.** A text is searched for an exponent before it is cast.

**Second look.** By reading, no number that a decimal can hold or round to is taken for zero or refused. A load and the long fractions of JSON bound the exponent themselves, and a `number` literal with such an exponent was refused when run.
