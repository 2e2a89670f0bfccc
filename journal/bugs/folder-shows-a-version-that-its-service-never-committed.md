# Read through its folder, a catalog service's Iceberg table can show a version that was never committed

- **Area:** files
- **Class:** WRONG
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aVersionThatItsCatalogServiceNeverCommittedIsNotRead`
- **Known issue:** If an Iceberg table belongs to a catalog service but is attached by its `location`, Weft reads its highest numbered version, which may be one whose commit has failed or is still under way. Attach the service instead.

**How it showed.** The documents admitted it. In the test, the folder is as a writer leaves it that dies before it has asked the service to commit. Its row is read.

**Cause.** Only the service knows which version is current. Weft notices a doubt only where two versions have the same number.

**Fix.** No right answer is possible. The folder is the same in every byte whether the writer died just before its commit or just after it. The only cure is to refuse every such table.
That was not done, since it would take away a documented use, and the only way to read a table whose service is gone or out of reach.

**Cost.** None.

**Second look.** The argument holds: a later version proves that the one before it was committed, but reading that one would be stale. A refusal that a new property of the catalog lifts would keep a way to read such a table. It would end the documented use as it is written, and leave the same doubt to whoever sets the property.
