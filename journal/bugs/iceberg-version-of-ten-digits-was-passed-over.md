# An Iceberg version with ten digits was passed over, and an old one was read

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `FolderTableTest.aVersionThatIsNumberedByItsTimeIsNotPassedOver`

**Cause.** Only names with up to nine digits counted as versions. Some programs number theirs by the time.

**Fix.** Any number counts. Those beyond Iceberg's own 32 bits count as one, so a table with two of them is refused until a version is named. The test was seen to fail with the fix taken out.

**A second tester** found that a version with thirteen digits was chosen, but failed with "For input string", also when it was named: Trino parses the number again, in 32 bits.
`IcebergMends` now spares it that. The test is `IcebergFiltersTest.aVersionMayBeNumberedByItsTimeInMilliseconds`; it was not run without the mend.
