# A rollback to equality deletes whose key had been dropped made an Iceberg table unreadable

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at [another fix](dropping-the-key-of-equality-deletes-broke-the-table.md)
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.noRollbackBringsBackAnEqualityDeleteWhoseKeyIsGone`

**How it showed.** Another program had deleted rows by the values of a column. After `optimize` the column was dropped. A rollback to the snapshot before was confirmed, and reading the table was then refused.

**Cause.** A rollback was checked for data files that no longer fit, but not for deletes, and it does not bring a column back.

**Fix.** `SchemaMends` refuses such a rollback, by the same search for keys that guards `DROP COLUMN`.

**Cost.** A rollback reads the manifests of its snapshot's deletes. That snapshot can only be read with `FOR VERSION AS OF`.

**Second look.** Both forms of rollback were tried in a folder after the key had been dropped, dropped and added again, renamed, widened, or removed, retyped or moved by a replacement. Each was either refused or gave the right rows, and `FOR VERSION AS OF` read the snapshot each time.
