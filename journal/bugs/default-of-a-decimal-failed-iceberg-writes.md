# The default of a decimal failed the writes to an Iceberg table

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `OtherEnginesTest.bothReadTheDefaultsOfDecimals`

**How it showed.** `decimal(5, 2) DEFAULT 1.5` failed, through a service with an unknown outcome. After `DEFAULT 0.0000000000`, an `INSERT` without that column failed on `0E-10`.

**Cause.** The connector keeps the literal's scale, and spells a default as Java does.

**Fix.** The default takes the column's scale, and is spelled in full.

**Cost.** None.
