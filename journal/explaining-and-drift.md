# Explaining a prediction, and finding drift

## The problem

`feature_importance` on one row gave zeros. With every carrier in lower case, `evaluate` gave a plausible AUC, and a unit that changed from kilograms to pounds showed nowhere.

## Explanations

We chose by argument here, and built only the last option.

| Option | Adds up to the prediction | Needs |
|---|---|---|
| Gradient times input | No | A backward pass in scoring, also on a large model's holders |
| Integrated gradients | Only in the limit, and not through 8-bit rounding | The same, and a meaning for half a key or half a cross |
| Shapley values against one baseline row | Exactly, since the differences telescope | The forward pass alone |

Columns are replaced before they are encoded, so bins, bags, keys, crosses and hand-written programs need no code of their own. Up to eight features, all 256 sets are scored. Beyond that we take 16 fixed orders and their
reverses, which is exact for effects of single columns and of pairs. We have not measured the error for higher ones. The orders are the same for every row, so an explanation depends on its row alone.

The commonest category would have been a more natural baseline, but encodings do not record it. An unknown category is what training's masking teaches the model to read as "any".

## Drift

`CREATE MODEL` already kept a histogram of each number, for its bins. We store 16 quantiles of it with exact counts, and an empty bucket beyond each end, so that a constant which changes is seen.

For categories we first meant to keep the twenty commonest values and a rest. But a new carrier with a sixth of the rows hardly moves the rest if there are 500 carriers, and keys have no counted values at all. So values go to 256 buckets by their hash,
which serves categories, keys and the terms of bags alike. The price is that a finding names no value, and that 100,000 keys which are all replaced by others look the same as before. `evaluate`'s `unknown_shares` shows that case.

The first trial by hand met another price. The carrier `new`, with a quarter of the rows, fell into the bucket of one of three old ones, and its index was only 0.115. With a sixth it would have been 0.05, and no alarm.
So where all fitted categories are known, the share of unknown ones is compared too.

The population stability index alone gives false alarms: equal distributions have about (buckets - 1) x (1/n + 1/m), which is 0.8 for twenty rows. A test alone cries out over any difference in a billion rows. So an alarm needs both an index of 0.1 and a G-test
that chance passes about once in a million. `DriftMeterTest` compares samples of 1 to 20,000 rows with fits to 10 to 10,000, for seven shapes, and gets no alarm.

Three things would have given false alarms, or cost too much:

- Dates always move on, so only their NULLs are compared.
- A model is fitted to its labelled rows, and the others often differ, as cancelled flights do. A job compares only those that it can learn from.
- A job's scan does not fetch most vectors, and even asking whether one is NULL fetches it. Jobs leave vectors out.

An encoding of an earlier format has no distributions, but it has each column's share of NULLs, a number's mean and deviation, and the known categories. Those are compared instead. Our first version of that failed the test above: after a fit to ten rows, like rows
bring unknown categories as a matter of course. That share is now compared only if the fit had 100 rows for each category.
