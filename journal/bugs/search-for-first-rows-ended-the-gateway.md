# Planning an `ORDER BY ... LIMIT` on texts ended the gateway

- **Area:** sql
- **Class:** CRASH
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (C302)
- **Test:** `SortMemoryTest.theSearchForTheFirstRowsKeepsNoPageOfTexts`

**How it showed.** On 250,000 texts of 4 kB from one template, even the `EXPLAIN` filled a heap of 512 MB.

**Cause.** `FirstRowSearch` kept each of its best keys as a slice of a decoded page, and so kept the page. Its budget counted compressed bytes, and only after a whole row group.

**Fix.** It copies the keys, and stops when they take 4 MB. It is charged for each page that it decodes. All searches of a node [book their memory](../memory-of-upkeep.md), and one that gets none within 2 s leaves the work to the scan.

**Cost.** On such texts the search gives up earlier, and the scan reads more.

**Seen to fail.** The test fails on bcc05fe3, whose node ends.
