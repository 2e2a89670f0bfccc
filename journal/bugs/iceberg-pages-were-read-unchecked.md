# A flipped bit in an Iceberg table became another value, and a catalog service's tables had no check of values

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.anIcebergPageThatDoesNotMatchItsChecksumIsRefused`, `OtherPeoplesFilesTest.aDamagedTextIsRefusedThroughACatalogServiceToo`

**How it showed.** A page that did not match its checksum was read without an error.

**Cause.** Only folders of Parquet had their checksums compared, and only Iceberg tables in a folder had their values checked.

**Fix.** An Iceberg table in a folder has the checksums compared for the columns that a statement reads, which are found by their numbers. Tables of a catalog service get the check of values. [Their checksums](catalog-service-deletes-foreign-files.md) are now compared too, and so are [those of delete files](iceberg-delete-files-were-read-unchecked.md).

**Cost.** For each split, the footer and one page header for each column are read once more, and pages with checksums twice. The effect on speed was not measured.

**Second look.** By reading, a renamed column is found by its number, one without a number is checked in any case, and the check covers the split's own row groups. Files of ORC and Avro, and encrypted ones, get no such comparison.
