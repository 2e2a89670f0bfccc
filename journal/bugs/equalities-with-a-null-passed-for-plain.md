# An older query whose equalities the optimizer made into a list with a NULL was taken for plain

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit`

**How it showed.** ad0d0f4c trained a model on `k = 1 OR k = 2 OR k = IF(false, 1)`, and so on the rows in which `k` is NULL too. This build then listed another batch for that iteration, without a word. The test fails without the fix.

**Cause.** [The check](older-batches-are-listed-from-mended-rows.md) allowed an equality with anything that names no column. But the optimizer makes a list of such equalities, and a list with a NULL was true for NULL. A bare `NULL` was refused only for its type.

**Fix.** One side of a plain equality must be a literal that is not NULL. Of fifteen models of ad0d0f4c, the four whose rows have changed are now refused, and the other eleven list the batches that they had.

**Cost.** An older query that compares for equality with a computed constant, such as `current_date`, is no longer plain.

**Second look.** It was only read, for a NULL under a cast. That is refused too.

**Since.** This check is gone, with its tests. Equal bits are now promised [only within a release](../equal-bits-within-a-release.md).
