# A timestamp that was compared with a constant with a zone passed other rows than with a column

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D9, which holds now
- **Test:** the script `answers/casts.sql`

**How it showed.** A value that rounds to the constant was missed, and so was one in the hour that repeats when the clocks go back.

**Cause.** Trino moves the cast from the column to the constant, also where the cast rounds or does not keep the order. Our earlier rewrite covered only more than six digits.

**Fix.** The cast stays on the column if it rounds, or if the constant is within the length of a change of the clocks from that change. This replaces the earlier rewrite. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Such a comparison does not let a scan skip files.

**Second look.** Nine kinds of comparison with a constant were run against the same with a column, around both changes of the clocks in Berlin and for casts among dates and numbers. They agreed.
