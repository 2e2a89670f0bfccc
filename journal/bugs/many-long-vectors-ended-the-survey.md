# `CREATE MODEL` over hundreds of long vectors ended the gateway

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FullHeapTest.aSourceOfMillionsOfNumbersInARowIsRefused`

**How it showed.** A source of four rows repeated one array of 60,000 numbers in 300 columns.

**Cause.** A survey keeps exact moments for each element of each vector, outside the engine's accounts. The length of a vector was limited, but not their number.

**Fix.** `SourceProfile` refuses a source with more numbers in a row than the heap has kilobytes, and half of that since [the survey keeps extremes too](wild-value-gave-a-wild-prediction.md). A model of 480,000 inputs, just below that, was still created on the smallest heap. We saw such statements end nodes without the fix.

**Cost.** A model with over half a million inputs needs nodes with more than the smallest heap.

**Second look.** By reading, only the survey of a new model has this limit, so existing models train and score as before. With the limit taken out the test failed, since the gateway no longer answered.
