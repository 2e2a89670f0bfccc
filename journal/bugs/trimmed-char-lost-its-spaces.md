# Trimming other characters off a `CHAR` took its spaces too

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside test of 45dc9e81
- **Reproduction:** D213
- **Test:** the script `answers/texts`, and `UpgradeTest.anOldBackupRestores`

**How it showed.** `rtrim(s, '*')` of `* sale *` gave `* sale`. `reverse` left spaces at the end of a `CHAR`, which then differed from its equal, and a literal gained a space for each emoji.

**Cause.** The result was trimmed as if it were still a `CHAR`. A literal's length counted the units of UTF-16.

**Fix.** `TextMends` cures each. An older version's `TRANSFORM` is computed as before.

**Cost.** A model that trims or reverses a `CHAR` needs a `REFIT` before it trains again.
