# Keys that carry the risk of a rare label are not learned

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of [the fix](words-told-rare-rows-apart.md), before its release
- **Reproduction:** none
- **Test:** `RareRowsTest.keysThatCarryTheRiskOfARareLabelAreLearned`

**How it showed.** In 100,000 rows, 30 of 3,000 keys had a risk of 60% and the others 0.1%. The default model was published with a constant's loss, 0.0396. bcc05fe3 has 0.0157 after two epochs. A like table with no other column was withheld.

**Cause.** [Two remedies for learning by heart](../rare-rows.md#words-and-keys) hide such a key in most rows and slow its vector, whatever its labels say.

**What was tried.** Only the options, with one seed each. Their effect on keys that say nothing was not measured.

| `rare_key_rows` | `embedding_epsilon` | 2 epochs | 10 |
|---|---|--:|--:|
| Default | Default | 0.0396 | 0.0396 |
| 8 | Default | 0.0374 | 0.0154 |
| Default | 0 | 0.0387 | 0.0190 |
| 8 | 0.001 | 0.0146 | |
| 8 | 0 | 0.0160 | |

**Fix.** Most of that fix was undone for keys. They are hidden as in bcc05fe3, and their epsilon is a tenth of the words'. Words keep both remedies. The tester saw the test's query give 0.007 before, where it demands 0.3.

**Limit.** Keys that say nothing pass their test of four epochs. By [the trials in NumPy](../rare-rows.md#words-and-keys) they are still learned by heart in ten, and we did not run that on Weft. Beside free text, keys get the words' epsilon, and so take about ten epochs. A cure for both would hide a key by what its labels say.
