# Many categories tell the rare rows apart

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** the developer who mended [the same in bins](bins-told-rare-rows-apart.md)
- **Reproduction:** none
- **Test:** `RareRowsTest.theCategoriesOfRareRowsAreNotLearnedByHeart`
- **Known issue:** With only a few rare rows for each of a column's categories, many epochs can make a model worse than a constant. Use a `holdout` with `patience`, or name the column in `embed`.

**How it showed.** With 200 categories that say nothing and 1,000 positives, the loss on new rows was 0.0294 after one epoch and 0.0332 after ten. A constant's is 0.0319.

**Cause.** Up to 256 values get an input each, however few rare rows those have. Such an input is neither hidden nor slowed, as [a key is](../rare-rows.md#words-and-keys).

**What was tried.** Nothing yet. Embedding such a column, or giving its inputs a height as bins have, would be next.
