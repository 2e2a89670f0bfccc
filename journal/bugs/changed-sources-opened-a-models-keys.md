# A source that was narrowed, restored or attached anew opened its model's keys

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (V1, V2, V3, V5, V10)
- **Reproduction:** V1, V2, V3, V5, V10
- **Test:** `ModelContentsTest.aStoredSourceChanges`, `ModelContentsTest.anAttachedSourceChanges`, `ModelContentsTest.theSourceOfAnUpgradedModelChanges`, `ContentAgeTest.anUntrainedModelRemembersWhatItsQueryReadAtTheUpgrade`

**How it showed.** Users read the keys and categories of rows that were closed to them: after a refit, through a view that had been narrowed since; once the table had been restored with `--table`; through a narrow view that the query had read beside the table;
through a later catalog of the same name; and in an untrained model of format 2, by dropping their own view.

**Cause.** There were three checks. The present query was checked by the ages of its tables, the kept runs by their names, and all else by ids and digests that said neither which state of a source was read nor through what.

**Fix.** [Each source has one lasting identity](../identity-of-sources.md), and `SourceRights` checks all that has fed a model in one way.

**Cost.** Readers other than the owner now lose a model's inputs when a past source is dropped or replaced, as they did for a present one. Checking an attached table for them lists its files. An attached table that fed a model before the upgrade is known only by its catalog's place.
