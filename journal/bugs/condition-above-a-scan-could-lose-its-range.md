# A condition above a scan could lose its part that is a range

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3, among the fixes that Trino has made since 483 (dcefd2ba)
- **Test:** `RewriteMendsTest`

**How it showed.** Only by reading. In a dozen statements that we tried, earlier rules had already split `x NOT IN (1, y)` in two, so the answers were right.

**Cause.** The rule that removes what a scan enforces kept only the remainder of a condition that is partly a range.

**Fix.** Such a condition stays whole. The test asks the rule itself, with the mend and without.
