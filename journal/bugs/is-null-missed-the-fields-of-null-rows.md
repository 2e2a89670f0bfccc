# `IS NULL` on a field missed the rows whose row was NULL

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U7, which holds now
- **Test:** `OtherEnginesTest.theFieldsOfARowThatIsNullAreNull`

**How it showed.** It took a file of Iceberg's own library, in which the field itself was never NULL.

**Cause.** That library does not count a row's NULLs for its fields, and both it and Trino skip files by the count.

**Fix.** Neither goes by a field's count any more. The condition itself stays, since Trino relies on it for a field that partitions the table.

**Cost.** Such a condition reads more files.
