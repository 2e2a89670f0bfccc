# `CREATE MODEL` on a column of long texts ended nodes

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G11, which holds now
- **Test:** `WideValuesTest.aColumnOfDocumentsIsEmbeddedOrRefusedButNeverTallied`

**How it showed.** 250 documents of 900 kB ended nodes, and any value of over 50,000 characters failed with "Malformed SourceProfile".

**Cause.** The survey limited the number of values that it tallied, and not their size.

**Fix.** `ValueCounts` also gives up at a value of 16,000 characters, or when a column's values exceed its share of 8 million, which does not depend on the order of the rows. Such a column is then embedded, as one with too many values is. The query for the commonest values returns at most 8 million characters, and beyond that the model is refused with advice, as it is for a label whose classes have over 4 million. Without the fix the test failed on a cluster that other failing tests had shared, and run alone it had not ended after three minutes.

**Cost.** A new model embeds a column of few but very long values, which used to be a category. Existing models are as they were.

**Second look.** Read. Whether a tally gives up depends only on the set of values, and not on how they are split or merged.
