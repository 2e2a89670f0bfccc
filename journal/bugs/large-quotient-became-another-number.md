# A quotient of decimals that was too large became another number

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/decimals.sql`

**How it showed.** A `DECIMAL(38, 0)` of 3 and 37 zeros, divided by 100000, was negative. The least bigint could be cast to `DECIMAL(18, 0)`. Both were found by comparing the arithmetic and the casts of random decimals with exact fractions.

**Cause.** A quotient that needs all 128 bits is taken for a negative one. And the check of a precision goes by a magnitude, which the least bigint does not have.

**Fix.** Both fail as other overflows do. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** An estimate in doubles for each division of wide decimals. It was not measured.

**Second look.** By reading, a quotient that the estimate does not clear, also one by zero, takes the exact path.
