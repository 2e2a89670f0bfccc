# A `DELETE` of an Iceberg partition reported too few rows, or a negative number

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `ServedTablesTest.itsCountIgnoresDeletionsThatNoLongerApply`

**How it showed.** After an `optimize` with a condition on `"$file_modified_time"`, deleting a partition of 10 rows reported -30. The right rows were deleted.

**Cause.** The count came from the snapshot's summary, less all the deletions that it removed. Those include ones whose data files were rewritten long ago, and ones that a deletion vector has taken over.

**Fix.** Each attempt to commit counts the rows of the files that it takes, less the deletions that apply to them. That replaces the special case for equality deletes.

**Cost.** Such a `DELETE` reads the manifests of its partitions twice more. Where a file of deletions does not name its one data file, as in Avro, the rows are deleted one by one, and their space returns only after an `optimize`.
