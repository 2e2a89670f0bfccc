# A comment on a view, or an undone drop, took readers' rights to a model for good

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (V8)
- **Reproduction:** V8
- **Test:** `ModelContentsTest.aStoredSourceChanges`

**How it showed.** After `COMMENT ON VIEW`, or `DROP TABLE` and `UNDROP TABLE`, a reader with every grant was refused `m.inputs`.

**Cause.** A source counted as a later one if its record, or its name, was newer than the model.

**Fix.** [Its identity](../identity-of-sources.md) changes only when it is replaced.

**Cost.** A model that was closed in this way before the upgrade stays so, since its records do not tell that from a replacement.
