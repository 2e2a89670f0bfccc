# The short path skipped an operand that fails beside a NULL

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the long run of `RandomLookupsTest` (seeds 1039 and 3183)
- **Reproduction:** none
- **Test:** `ShortcutsTest.anOperandThatFailsBesideANullFailsOnTheShortPathToo`

**How it showed.** Where `note` is NULL, `nullif(note, CASE WHEN kind = 1 THEN name ELSE fail(name) END)` failed as an ordinary query, and gave NULL on the short path.

**Cause.** Compiled code leaves a call at its first NULL. The optimizer moves a comparison into the branches of a `CASE`, and so evaluates those first. A kept plan is not optimized.

**Fix.** The short path evaluates every operand of a call. If one fails, an ordinary query runs and decides, as after any error. `AND`, `OR` and `CASE` still guard what follows them.

**Cost.** Operands beside a NULL are computed. Lookups took no longer for it. The first fix changed what a nested `TRY` gives, which an independent test found, and such lookups now run as ordinary queries.
