# Long patterns of dates stayed in a cache for good, until the node ended

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G3, which holds now
- **Test:** `FullHeapTest.patternsOfDatesWhichAreKeptForGoodAreShort`

**How it showed.** Sixteen calls of `format_datetime` with patterns of a megabyte ended a node.

**Cause.** The date library keeps 500 compiled patterns in a static cache, and the engine a hundred for each thread.

**Fix.** `format_datetime`, `parse_datetime`, `date_format` and `date_parse` take patterns of up to 256 bytes. The library's caches by locale, which a client can also feed, were not tried.

**Cost.** Longer patterns are refused.

**Second look.** Read. The caches by locale had no bound either, [which is now fixed](made-up-languages-stayed-in-the-heap.md).
