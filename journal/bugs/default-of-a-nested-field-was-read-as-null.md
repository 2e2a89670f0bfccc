# The default of a field that was added to an Iceberg row was read as NULL

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `NestedFieldsTest.aFieldsDefaultIsNotReadAsNull`

**How it showed.** Another engine added a field with the default 7 to a row, in format 3. Iceberg's reader gave 7 for the older rows, and Weft NULL.

**Cause.** For Parquet and ORC, the connector fills in only the defaults of whole columns.

**Fix.** A statement that reads such a field from a file without it is refused. So no `UPDATE` or `optimize` can store the NULL.

**Cost.** The default is not filled in: the field cannot be read from those files until the other engine has rewritten them. Its neighbours can.
