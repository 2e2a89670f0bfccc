# Arithmetic on wide decimals failed although the result fits

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/decimals.sql`

**How it showed.** 100 times 100 in `DECIMAL(38, 18)` failed with "Decimal overflow", and was NULL under `TRY`. So did sums and remainders of very different scales, a division by a decimal with over 31 places, and `round` to very few digits. `floor` and `ceil` of a `DECIMAL(38, 38)` failed with an internal error.

**Cause.** Trino holds the exact result in 128 bits before it rounds, and its tables of powers end too early.

**Fix.** Values beyond those bounds are computed with Java's own decimals, or directly. A comparison still fails, with a clear error, if no decimal type holds both of its sides. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** An estimate in doubles for each product of wide decimals. It was not measured.

**Second look.** By reading, each exact path rounds once and checks the 38 digits. No fault was found.
