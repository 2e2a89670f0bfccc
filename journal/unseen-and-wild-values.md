# Unseen and wild values

## The problem

An encoding was a mean and a deviation for each number, and a list for each category. Tried as a user would, that gave wrong results in
silence: [a constant column](bugs/constant-column-had-a-random-effect.md), [an unseen category](bugs/unseen-category-had-a-random-effect.md),
[one wild value](bugs/wild-value-gave-a-wild-prediction.md), [a NULL](bugs/null-number-could-not-be-learned.md),
[amounts in a map](bugs/numbers-in-maps-were-not-scaled.md). Nearly all have one cause. The first layer starts random, and only the inputs that
training feeds, over the range in which it feeds them, ever lose that randomness.

So each input is now one of three things: held constant, bounded near the range that was seen, or fed on purpose. All of that is data in the
encoding. A stored encoding lacks the fields, which then read as no bounds, no flags and no masking.

The figures below are from 8,000 generated rows, 20 epochs of the default network, and one seed each. An error is against the function that made
the labels, whose deviation is 1.

## Feeding the unseen

| Option | Outcome |
|---|---|
| Start `(other)` with weights of zero | A new carrier's risk was 0.26 to 0.28, for 0.11. The known categories carry a part of the bias |
| Feed the mean of the known categories | Not built. It makes sparse rows dense, and a ReLU of a mean is not the mean of the ReLUs |
| Replace 2% of the values by the row's hash, as it is spooled | Not built. All copies of a row would be on one side, in every pass |
| **Replace 2% as a batch is read, by the seed and the example's place** | Chosen. The spool stays as it was, and checks and scoring never pass that way |

How far the prediction for an unseen value or a first NULL lies from the mean, and in brackets the error on known values:

| `mask_rate` | Boolean | Category | Key, NULL | Date |
|---|---|---|---|---|
| 0 | 0.33 (0.007) | 0.28 (0.013) | 0.39 (0.043) | 0.24 (0.026) |
| 0.005 | 0.24 (0.006) | 0.04 (0.013) | 0.37 (0.044) | 0.15 (0.027) |
| **0.02** | 0.19 (0.008) | 0.01 (0.014) | 0.13 (0.046) | 0.06 (0.026) |
| 0.05 | 0.03 (0.011) | 0.08 (0.025) | 0.03 (0.045) | 0.06 (0.024) |

Masking into an input that NULL shares would dilute what NULL means, and give a new carrier the fate of a cancelled shipment. So NULL has an input of
its own. A masked bag has one too: without it, the empty bag is an outlier that would flatten a linear model's slopes. A column with a single value is
not masked but held constant, which is exact. A program without `MINIMIZE` may be counting, so it is not masked unless it asks.

## Finding wild values in one scan

The survey must give the same answer in any order and on any nodes, and must be small for each of a vector's thousands of elements.

| Option | Against it |
|---|---|
| A second scan, for quantiles | Doubles `CREATE MODEL` |
| A sample of rows by hash | Too large for wide vectors, and copies of a row crowd it |
| A histogram of exponents | Blind for numbers such as 1.7e9 ± 100 |
| **The exact moments, and the few largest and smallest values with their counts** | Finds at most 63 different wild values at each end, or 3 in an element or a term |

Only the last was built. Since the sums are exact, wild values can be taken out of them afterwards. A value is wild if its gap to the rest exceeds twice their
range plus 15 times the spread of their last eight. The second term spares a heavy tail: of 100 log-normal columns with a sigma of 2, at most two lose a value.
A label needs 50 times that gap, because its row is skipped. Bounding it instead would leave an error of hundreds of deviations in the loss.

The bounds lie as far beyond the range as its end lies from the mean. The first form gave a heavy tail all of that: an absurd value was then predicted at
16 deviations where the label was the column's logarithm. A long tail now gets half. Counting an absurd value as NULL would be calmer still, but would score the
largest amount ever seen as an average one.

Our first limits did harm, which a second look found. With ten rows as the least to learn from, a flag in eight rows that decided the label was dropped. With up to
nine wild labels, six honest large orders were skipped. And a value in half the rows was taken for a code. The limits are now five rows, three labels and a quarter.
A label that repeats exactly, as 999999 does, may still be wild in nine rows or one in a thousand. And only the numbers that differ from the mode can
[show what is usual](bugs/amounts-among-zeros-were-taken-for-wild.md). Four or more different absurd labels [must lie further out](bugs/several-absurd-labels-were-trained-on.md).

## Against scikit-learn

Each kind of column alone, beside `MLPRegressor` of the same shape on standardised and one-hot inputs, and `HistGradientBoostingRegressor`:

| Column | 19a2af73 | Now | scikit-learn's network | Trees |
|---|---|---|---|---|
| A plain number | 0.007 | 0.007 | 0.020 | 0.034 |
| With one value of 1e12 | 1.003 | 0.007 | 1.004 | 0.032 |
| With 999999 in 2% of the rows | 1.009 | 0.281 | 1.009 | 0.116 |
| Log-normal, and the label its logarithm | 0.250 | 0.250 | 0.324 | 0.039 |
| A flag in 0.5% of the rows | 0.018 | 0.011 | 0.021 | 0.002 |
| NULL decides the label | 0.592 | 0.024 | 0.007 | 0.031 |
| 300 keys | 1.000 | 0.046 | 0.044 | 0.374 |
| A map of amounts | 0.773 | 0.018 | 0.019 | 0.042 |
| An embedded map | 1.000 | 0.016 | 0.026 | 0.030 |
| A vector with a wild element | 1.020 | 0.033 | 1.017 | 0.041 |
| A timestamp, with a step at noon | 0.378 | 0.379 | 0.245 | 0.040 |

We then drew 22 tables of two to six such columns. Weft was never worse than that network by more than 0.14, and that on a table with a step in the time of day, which waves learn
slowly. `AwkwardColumnsTest` is the quick form of this.

## What it costs

On a vector of 4,096 numbers, in one thread on a busy machine, in three turns: encoding took 1.7 to 1.9 ns a number before and 1.9 to 2.7 after, since the test for a finite number became the
test of the bounds. The survey of `CREATE MODEL` took 5.7 to 7.2 ns before, and 9.3 to 9.7 after.

## What is left

- A code such as 999999 in many rows counts as the bound, and the network must learn the kink. A heavy tail is still squeezed by its deviation. Bins would cure both.
- A linear model at the default rate needs thousands of iterations to lose its initial weights, for masked inputs as for all others.
- With a share as holdout and no `id`, the encoding is fitted to the held-out rows too. Only means, bounds and lists leak, and no label of a row. Leaving those rows out would need the
  numbering of copies in the survey, so we left it. With an `id` it [did harm](bugs/categories-of-held-out-ids-kept-random-weights.md).

## Extremely heavy tails

We traced these on 8,000 rows, 20 epochs of the default network and one seed each. The error is a share of the label's deviation, on those rows and on 2,000 others.

| Feature | Label | Wild values | Trained on | Others |
|---|---|---|---|---|
| Log-normal, sigma 2 and 4 | Its logarithm | None | 0.08, 0.10 | 0.08, 0.09 |
| Log-normal, sigma 4 | Itself | None | 0.014 | 0.015 |
| Cauchy | Itself | None | 0.005 | 0.003 |
| Pareto of shape 1, two draws | Itself | None | 0.001, 0.001 | 0.001, 0.34 |
| Pareto of shape 1/2 | Itself | Some | 0.65 | 0.70 |
| Log-normal, sigma 3 | Itself | Some | 0.73 | 2.8 |

The large errors come where a value lies beyond the bounds and the label follows it there: 575,500 counted as 43,460, and such a row is most of the label's variance. `CREATE MODEL` names it.
The feature alone cannot tell that row from [a wild one](bugs/wild-value-gave-a-wild-prediction.md), which gave an error of 1.0 before there were bounds. So the bounds stay.
