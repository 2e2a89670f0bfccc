# An Iceberg version with ten digits was passed over, and an old one was read

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `FolderTableTest.aVersionThatIsNumberedByItsTimeIsNotPassedOver`

**Cause.** Only names with up to nine digits counted as versions. Some programs number theirs by the time.

**Fix.** Any number counts. Those beyond Iceberg's own 32 bits count as one, so a table with two of them is refused until a version is named. The test was seen to fail with the fix taken out.
