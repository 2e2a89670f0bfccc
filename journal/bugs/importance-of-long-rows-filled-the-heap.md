# `feature_importance` on long bags or texts ran out of heap

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F11, which holds now
- **Test:** `WideValuesTest.theImportanceOfLongValuesIsMeasuredOnFewerRows`

**How it showed.** With bags of 1,000 words or texts of 40 kB it failed with "Java heap space", and once ended the gateway.

**Cause.** The sample had 4,096 rows whatever their size, unless they were vectors of numbers.

**Fix.** `RowSample` is bounded by its bytes, and its bags are [scored in pieces](scoring-bags-ended-nodes.md). Without the fix the tests failed, but on a cluster that other failing tests had shared, so not each for its own reason alone.

**Cost.** The importance of long values is measured on fewer rows, which `row_count` shows.

**Second look.** By reading, both the rows of the lowest ranks and the common ones are bounded by bytes, except that two rows are always kept. Nothing was found.
