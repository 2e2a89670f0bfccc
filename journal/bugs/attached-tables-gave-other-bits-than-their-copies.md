# Attached tables gave other bits than their stored copies

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F305)
- **Reproduction:** none
- **Test:** `StagedSourcesTest.attachedTablesGiveTheBitsOfTheirStoredCopies`

**How it showed.** A large join of Iceberg tables under a `WHERE` had another fingerprint than that of their stored copies. So had any large join of Parquet folders, for which the guarantee had been weakened.

**Cause.** The rows of the id's table decide a model's sample and order. They came from the connector's statistics, which for Iceberg leave out pruned files and include deleted rows. A folder has none.

**Fix.** A fit [counts the attached tables](../counting-attached-tables.md) that decide. The guarantee has no exception any more. The finder's case now holds. On bcc05fe3 the test at first failed only for the Parquet folder. Its condition now rules out three files of four, and it fails there for Iceberg.

**Cost.** A fit of a join or a grouping with an `id` runs one count for each such table. A new model of a large folder is now drawn first, and so has other bits than in the last release. A stored model keeps its order until a refit.
