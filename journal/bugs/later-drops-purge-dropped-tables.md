# Anybody's drops purged everybody's dropped tables

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (M2, L1, V4, Y6)
- **Reproduction:** M2, L1, V4, Y6, which hold now
- **Test:** `UndoTest.largeDropsPushOutNoOther`, `HistoryKeeperTest.aLargeDroppedTableLeavesTheCatalogAndComesBackWhole`, `HistoryKeeperTest.onlyTheUserWhoHasDroppedTooManyIsRefused`

**How it showed.** After another user had dropped some 150 empty tables, `UNDROP TABLE` found nothing of one that was dropped a minute before. A large `DROP SCHEMA ... CASCADE` lost most of its own tables.

**Cause.** All dropped tables shared a 256th of the heap, and the oldest beyond that were purged without a word.

**Fix.** No table is purged for the catalog's room. A large one's definition and versions move into the store. A user whose dropped tables take more than is left for the others cannot create a further table, and is told so.

**Cost.** That limit is about 16,000 tables for each GB of heap. A large dropped table takes one or two more files.
