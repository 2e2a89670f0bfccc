# An Iceberg table could not be read once a file with instants in milliseconds was added

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `IcebergFiltersTest.anAddedFileMayHaveItsInstantsInMilliseconds`

**Cause.** Iceberg's instants have six digits, and Trino's reader has no way from milliseconds to those.

**Fix.** `WideningMends` reads them as they are stored, and then widens them, in nested columns too. The test was seen to fail on bcc05fe3.
