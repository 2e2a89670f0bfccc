# A routine got the code of an earlier one, whose callee took NULL otherwise

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** running [the examples that Trino's tests have gained since 483](../upstream-fixes.md#by-their-tests) (e66c333c)
- **Test:** the script `answers/lookalikes.sql`

**How it showed.** Two statements defined the same caller over the same body, once `CALLED ON NULL INPUT` and once `RETURNS NULL ON NULL INPUT`. One of them gave the other's answer for NULL.

**Cause.** Compiled routines are kept by a hash, which left out what a callee does with NULL.

**Fix.** That is part of the hash, and so is whether the callee is deterministic. The script fails on bcc05fe3.
