# Read through its folder, a catalog service's Iceberg table could show a version that was never committed

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aVersionThatItsCatalogServiceNeverCommittedIsNotRead`, `AttachedCatalogsTest.aTableOfACatalogServiceIsNotUsedThroughItsFolder`

**How it showed.** In the test, the folder is as a writer leaves it that dies before it has asked the service to commit. Its row was read.

**Cause.** Only the service knows which version is current. The folder is the same in every byte whether the writer died just before its commit or just after it, and Weft read the highest number.

**Fix.** Such a table is refused. The catalog's property `"version.NAME"` names the file of one version, which is then read, so a table whose service is gone can still be copied. A property that merely accepted the doubt was not built, since it would give the same wrong answer to whoever set it once.

**Cost.** Whoever read such tables by their folder must attach the service, or name each version.
