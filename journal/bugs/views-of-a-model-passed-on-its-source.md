# One who might only read a table passed on its values by views of her model

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G301)
- **Test:** `PlantedSecretTest.aViewOfAModelPassesOnOnlyWhatItsOwnerCouldGrant`. It failed without the fix.

**How it showed.** Her `GRANT INSPECT` was refused, but her views of `m.inputs`, `key_id` and `training_batch` gave another user the table's categories, keys and ids. So did `source_snapshots` its name.

**Cause.** Sharing a model's table asked only whether the view's owner managed the model.

**Fix.** All that shows a source's values passes [the test of `GRANT INSPECT`](../four-kinds-of-hole.md#what-can-be-shared).

**Cost.** Such views stop working for their readers, until an administrator owns them.
