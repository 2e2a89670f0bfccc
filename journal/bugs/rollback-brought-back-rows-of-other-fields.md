# A rollback brought back files whose rows had none of the present fields

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fixes, on 8b6b78d8
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aRollbackBringsBackNoRowsOfOtherFields`

**How it showed.** An Iceberg table with a `row(a integer)` was replaced by one with a `row(k integer)`. A rollback to the first snapshot was confirmed, and the column could not be read afterwards.

**Cause.** [The check that files fit](insert-landed-in-a-replaced-iceberg-table.md) took any row for any other, although [one without any of its stored fields](row-without-its-stored-fields-was-read-as-null.md) cannot be read.

**Fix.** Such a row does not fit. The same check guards an overtaken write, which was not run with rows.

**Cost.** Such a snapshot can only be copied, with `FOR VERSION AS OF`.

**Second look.** A tester read the fix, and ran the first reproduction again. The rollback is refused, and one to a row with the same field still works.
