# A filter on an attached folder lost the pages in which Polars had written a NaN

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** D201
- **Test:** `OrdinaryParquetTest.aFilterKeepsTheRowsThatALoadHas`, `OrdinaryParquetTest.statisticsThatContradictThemselvesHideNoRows`

**How it showed.** One NaN among a million doubles hid thousands of rows from `x IS NOT NULL`. Other filters failed as "Malformed". A load kept all rows.

**Cause.** Polars marks such a page as all NULL in its index, and leaves it out of the row group's bounds. The reader believed both.

**Fix.** No index of pages is used, and statistics that are not credible skip nothing, in folders and in Iceberg's files. [The journal](../others-parquet.md) has the comparison.

**Cost.** A lookup in a sorted file with such an index takes about twice as long. A filter on a floating column reads all of a file of Polars.
