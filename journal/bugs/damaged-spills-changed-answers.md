# What a query had spilled was read back unchecked, so a lost write could change an answer or a job's rows

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `CheckedSpillerTest`

**How it showed.** It was found by reading, as a cousin of [the mapped scratch files](damaged-scratch-pages-changed-the-weights.md). A model's query may spill its joins, like any other.

**Cause.** Trino's spill files have no checksums, and are never synced.

**Fix.** `CheckedSpiller` hands each page to Trino's spiller as one binary value, and keeps its checksum in memory. A page that differs or is missing fails the query, and a job then repeats its scan. The test damages real spill files. With Trino's spiller alone, both kinds of damage went unnoticed, and the test failed.

**Cost.** One more copy of each spilled page on its way out and on its way back, and a checksum. Not measured.

**Second look.** On two nodes with heaps of 512 MB, a sort and a window spilled 584 and 450 MB and gave the right answers. Two heavier queries ran out of memory, as they do on ad0d0f4c. No join was seen to spill.
