# `NEAREST` of a few rows that no estimate finds fails for memory beside a busy key

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of bcc05fe3 (D308), of which this is [the rest](nearest-of-filtered-rows-failed-for-a-busy-key.md)
- **Test:** `NearestJoinTest.pairsFewRowsThatNoEstimateFindsWithABusyKey`

**How it showed.** One row of 30,000, picked by `reverse(word) = '1'`, fails against a history whose busiest key does not fit on a node. 45dc9e81 answered that.

**Cause.** The plan is chosen before the left rows are counted, and the search holds all candidates of a key.

**What was weighed.** To pair whenever the search might not fit would make every large filtered join quadratic again. To choose as the query runs takes both plans behind a count of the left side, with five copies of that side. A search that can spill within a key would cure it, and was not built.

**Until it is fixed.** Give the left side a `LIMIT` of at most 10,000, or store it first.
