# A Parquet file with a large footer ended nodes, or was called damaged

- **Area:** files
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W9, W10)
- **Reproduction:** W9, W10
- **Test:** `ExpandingFilesTest.aRowGroupIsReadWithoutTheFooterOfTheOthers`, `OrdinaryParquetTest.aFooterOfManyMegabytesIsRead`, `RoundTripTest.aLongFooterComesBack`

**How it showed.** The load of 1,000 columns in 72 row groups filled the nodes' heaps. A footer over 15 MB was called damage, though an unload had written it.

**Cause.** Every row group parsed the whole footer, on all threads at once, and its memory was counted only during the parse. The 15 MB were a default of Trino's.

**Fix.** `FooterReader` walks over a footer through a window, and notes where each row group's entry lies. A part of a load gets those places, and parses only the schema, the notes and its own entry. A footer's memory is counted for as long as its file is open. An attached folder opens Trino's reader, which parses all of it, within that share. A larger fixed limit, or larger row groups in an unload, would only have moved the size at which it fails.

**Cost.** Open footers may take a quarter of the heap beside the pages that are being inspected. Each split of an attached file still parses its whole footer. The command's own heap bounds a writer's notes to about 30 MB.

**Second look.** None yet.
