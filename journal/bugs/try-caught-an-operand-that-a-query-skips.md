# On the short path, `TRY` caught the failure of an operand that a query skips

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of the latest fixes
- **Reproduction:** none
- **Test:** `ShortcutsTest.tryDoesNotCatchAnOperandThatAQuerySkips`

**How it showed.** Where `a` is NULL and `z` is 0, a lookup of `try(coalesce(a + 10 / z, 5))` gave 5 as an ordinary query, and NULL on the short path. No release had this.

**Cause.** The short path [evaluates every operand](short-path-skipped-an-operand-that-fails.md), and leaves a failure to an ordinary query. But `TRY` caught the failure first.

**Fix.** A statement does not take the short path if that could happen. The outermost call inside `TRY` does not count, since it is NULL either way. The test fails without the fix.

**Cost.** A lookup runs as an ordinary query if it has, deeper inside a `TRY`, a call with a computed operand after the first.
