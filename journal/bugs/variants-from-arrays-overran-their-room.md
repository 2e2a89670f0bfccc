# Variants from arrays were given the room of others

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** running [the examples that Trino's tests have gained since 483](../upstream-fixes.md#by-their-tests) (21456a11)
- **Test:** the script `answers/equalities.sql`

**How it showed.** `DISTINCT`, `IN` and `array_histogram` over arrays of `VARIANT` failed with "Invalid position". By Trino's account one value could also overwrite another.

**Cause.** The size of a value in a part of a larger block was read with that part's offset added twice.

**Fix.** Such a value is measured by itself. The script fails on bcc05fe3.
