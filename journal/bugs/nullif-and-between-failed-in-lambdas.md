# NULLIF and BETWEEN of a computed value failed inside lambdas, TRY and recursive queries

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D17, which holds now
- **Test:** the script `answers/lambdas.sql`

**How it showed.** They failed with a ClassCastException, or with "Invalid node".

**Cause.** Trino gives the value a name with a `Let`. A lambda captured that name as if it were a column, and a copy of a plan renamed only its uses.

**Fix.** A lambda captures only what is free in it, and a copy renames the name too. The script also tries nested lambdas and a routine. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** None.

**Second look.** The cures were read, and `nullif`, simple `CASE`s and lists were run inside each other and inside lambdas. Nothing was found.
