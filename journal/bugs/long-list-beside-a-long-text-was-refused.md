# A file of Parquet was refused because one of its lists was long, and one of its texts

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `WideForeignRowsTest.aLongListIsRefusedOnlyIfItReallyHoldsLongTexts`

**How it showed.** DuckDB wrote a file of 9 kB, in which one document had 50,000 short words and another had one word of 5,000 characters. Reading it from an attached folder failed with "its rows may be too large". [The inspection of attached files](lookup-of-a-wide-attached-row-fills-the-heap.md) brought this, and loading had the same rule.

**Cause.** A row was priced as if the dictionary's longest text stood in each place of the longest list.

**Fix.** `DictionaryUses` counts how often the pages really use texts of each order of length, and a row is priced at the longest uses that its list has places for. The file is now read, and one whose long list really repeats the long text is still refused.

**Cost.** The inspection of a list of texts decodes the numbers of its entries. We did not time that.

**Second look.** By reading the change, the uses are counted over the whole chunk, so a row's price is still an upper bound. Nothing was found.
