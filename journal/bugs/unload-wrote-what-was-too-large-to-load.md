# An unload wrote large values that a load then refused

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FieldParserTest.aMapMayBeAsLargeAsARecord`, `RowSinkTest.aRecordOfTextIsRefusedOnceItIsTooLongToLoad`, `RowSinkTest.anArrayWithTooManyElementsForTextIsRefused`, `RowSinkTest.aJsonValueThatALoadWouldRefuseIsRefused`

**How it showed.** A map of 300,000 entries could not be loaded from text. An unload wrote, without a word, a record of over 8 MB, an array of over a million elements, and a `json` value with a key twice, which is what a cast makes of a row whose fields have no names.

**Cause.** A load has limits that an unload did not know. That on maps came with [the fix for their values](load-changed-values-in-maps-and-rows.md), which held all of a map's entries in a list.

**Fix.** A map's entries are read one at a time, so only the record's size bounds their number, and the length of a key. An unload to text refuses what is beyond the other limits, and names a way out. The largest row of Parquet depends on the heap of the cluster that loads it, which an unload cannot know.

**Cost.** An unload parses each `json` value once. Such rows can no longer be written as text for other programs either.

**Second look.** Large maps were loaded on small nodes, and those of [rows without their fields](omitted-fields-of-a-load-ended-nodes.md) ended them. The refusal of `json` values [took too much away](unload-refused-json-that-a-cast-makes.md). Both are mended.
