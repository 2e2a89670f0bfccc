# A row was read as NULL once the fields in its file were dropped

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, on cd4fe759
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aRowIsNotTakenForNullOnceItsStoredFieldsAreGone`

**How it showed.** A column `row(a integer)` of an Iceberg table gained `b` and lost `a`. Its older rows were then NULL instead of `ROW(NULL)`, and `DELETE ... WHERE r IS NULL` took them. An array of such rows became NULL.

**Cause.** Parquet records only in a row's fields whether the row is there, and Trino read none of them.

**Fix.** A change is refused if it leaves a row none of the fields that it had in some earlier schema. Where another program has made that change, reading the row from such a file fails. The cures are among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). They apply to a catalog service too, but their test uses a folder.

**Cost.** The change is refused also if no such file is left, or the files are not Parquet. A new column can take the row's place.

**Second look.** A tester ran the first reproduction again, and reads of newly added nested fields, which the refusal does not catch by mistake. A rollback could still bring back such files; run again after a further fix, it is refused.
Another tester ran the finder's script, and tried to take a row's last stored field away inside another row, inside an array, and by SET DATA TYPE; all were refused. Reads of fields that were added later, a renamed field, and a replacement with other fields still work.
