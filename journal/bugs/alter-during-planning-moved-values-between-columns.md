# An `ALTER TABLE` during the planning of an Iceberg write moved values into other columns

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `OvertakenPlansTest.eachValueStaysInItsColumn`

**How it showed.** Under load, an `UPDATE` beside an `ADD COLUMN` failed on its count of columns. Where the counts agreed, nothing failed. An `optimize` beside a change of partitioning gave the new partition column the old one's values, in every row. An `UPDATE` or `INSERT` beside a change of columns stored its values by position.

**Cause.** Iceberg reads a table anew as it begins a transaction. The plan then had the columns and partitioning of the analysis, and the writer or the commit those of the latest version. Our check of overtaken writes saw only changes after that moment.

**Fix.** A transaction begins on the version that was analysed. Every later change overtakes it at its commit, where files are matched by their columns' numbers, or refused.

**Cost.** A write reads its table once less. One whose table is dropped while it is planned fails later, on a missing file. Values that were moved before stay so; the snapshot before that write has the right ones until it expires.
