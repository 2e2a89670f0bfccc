# Widening a row of an Iceberg table emptied each field whose name has a capital

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `NestedFieldsTest.aFieldWithACapitalKeepsItsValuesWhenItIsWidened`

**How it showed.** `SET DATA TYPE row(zipCode bigint, city varchar)`, spelled as `SHOW CREATE TABLE` prints it, succeeded. `zipCode` was then NULL in every row.

**Cause.** A name without quotes arrives in lower case, and the connector compares names exactly. It dropped the field and added another.

**Fix.** Each field takes the spelling that it has in the table, at any depth.

**Cost.** None.
