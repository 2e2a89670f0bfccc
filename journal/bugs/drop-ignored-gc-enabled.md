# A drop deleted the files of a table with `gc.enabled = false`

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U15, which holds now
- **Test:** `ServedTablesTest.aTableWhoseFilesAreSharedLosesNone`

**How it showed.** The files that Weft had written were gone. An expiry of such a table ended with an unknown outcome.

**Cause.** Weft did not know the property, by which Iceberg says that others name the same files.

**Fix.** A service only forgets such a table, and a folder loses only its versions. `expire_snapshots` and `remove_orphan_files` are refused.

**Cost.** None.
