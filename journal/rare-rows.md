# Rare rows set the limit

## The problem

A label of 0.5% in 300,000 rows has 1,600 positives. Bins, the hiding of keys and the portions of heavy rows were all sized by the 300,000. So the default model learned the positives by heart, through
[bins](bugs/bins-told-rare-rows-apart.md), [words](bugs/words-told-rare-rows-apart.md) or [repeats](bugs/heavy-rare-rows-were-learned-by-heart.md), and was worse than a constant.

## What a row is worth

`RareClasses.worthOfARow` is five times the smallest class over the average one, and at most 1. For two classes that is ten times the share, so a label of a tenth or more keeps its bits.
A class of under 100 rows counts only together with the other small ones, lest a stray row cost a model its bins. Bins, and `rare_key_rows` of words, go by rows times that worth. We tried no other factor.

## Class weights

| Option | Verdict |
|---|---|
| Keep the portions, and lower the rate by their number | Not built. Words and keys would still meet each rare row 25 times in a pass, and a refit cannot change the recipe |
| No portions for class weights | Not built. [Bounded steps undercount](weights.md#portions) the heavy rows |
| **Feed the class without its weight, and take the weight's log from `log_chances`** | Chosen |

The best weighted prediction is the unweighted one with the weights' logs added to its logits. So the model trains just as an unweighted one does, with its thinning, cap and falling rate, and its own logits are the weighted ones.
The reported loss is weighted back, as for any thinned batch. It applies to a rare class whose rows weigh over six times the commonest's, by class or by `sample_weight`, and only under `'auto'`.
A model that cannot fit the truth, such as a linear one, now spends its error as an unweighted one would. We did not measure that.

## Words and keys

What follows still holds for words. For keys it [hid a strong risk](bugs/risky-keys-of-a-rare-label-are-not-learned.md), and most of it was undone.

We had expected hiding by the smallest class to be enough, and were wrong. These are one seed in NumPy, with the default recipe, on 100,000 rows with 0.7% positives.
Each cell has the loss on new rows, and predicted over actual. *Leak* has 25 words a text, of which one raises the risk tenfold. A constant's loss is 0.0433, and the least possible 0.0401.

| Leak: rows of a half-hidden word, and epsilon | 1 epoch | 2 | 10 |
|---|---|---|---|
| 8, 1e-8, as it was | 0.0452, 0.74 | 0.0596, 0.24 | 0.0981, 0.04 |
| 114, 1e-8 | 0.0431, 0.71 | 0.0463, 0.38 | 0.0518, 0.18 |
| 3,000 in every pass, 1e-8 | 0.0424, 0.61 | 0.0431, 0.55 | 0.0440, 0.46 |
| 8, 1e-8, and a weight decay of 0.1 for vectors | 0.0432, 1.01 | 0.0414, 0.92 | 0.0489, 0.67 |
| 8, 0.001 | 0.0407, 1.01 | 0.0432, 0.80 | 0.0584, 0.93 |
| 8, 0.01 | 0.0406, 0.98 | 0.0411, 0.88 | 0.0524, 1.10 |
| 8, 0.1 | 0.0433, 1.00 | 0.0431, 0.99 | 0.0464, 0.97 |
| **114, 0.01** | 0.0406, 0.97 | 0.0408, 0.92 | 0.0416, 1.01 |
| The same, but never hidden from 255 rows on, as in Weft | 0.0406, 0.97 | 0.0408, 0.92 | 0.0435, 0.96 |

A word without a positive has a tiny gradient, always of one sign, and Adam makes a full step of it. That is the low rate, and no hiding cures it. A large epsilon makes a vector move by its count of rare rows. Hiding then bounds the later epochs.

| Keys. A constant's loss is 0.0417 | 3,000 that say nothing: 1 epoch, and 10 | 1,000, of which ten are risky |
|---|---|---|
| 8, 1e-8, as it was | 0.0493, 0.0797 | 0.0388, 0.0569 |
| 8, 0.01 | 0.0417, 0.0619 | 0.0395, 0.0421 |
| 114 and growing with each pass, 0.01 | 0.0417, 0.0417 | 0.0416, 0.0408 |
| **114, 0.01** | 0.0417, 0.0417 | 0.0416, 0.0388 |

So the price is a slower start where keys do tell. The epsilon is 2.56 over the batch size, and fades with the square of the worth above 0.07, which is judgement. It is the option `embedding_epsilon`, so that a printed model trains to the same bits.

## First-time keys

A new key and a masked one both have the vector of zeros. Lowering the mask by the share of newcomers would still halve their risk, and a flag for masked rows needs a second meaning of zero in scoring.
So a column is not masked if at least 100 keys more occur once than five times those that occur twice, and they are under half of its rows. A long tail keeps its mask, and its bits.
Such a column also keeps the usual hiding and epsilon, since only Adam's full steps move the regulars away from zero.

## In Weft

One seed on two nodes, on a busy AMD Zen 5. Every result was published. Each cell has the expected loss on 40,000 new rows, and predicted over true. *Luck* is the training rows' positives over their expected number.

| Table | Constant | Luck | 1 epoch | 2 | 5 | 10 |
|---|--:|--:|---|---|---|---|
| Five numbers, 300,000 rows | 0.0319 | 1.03 | 0.0292, 1.02 | 0.0292, 1.03 | 0.0292, 1.04 | 0.0293, 1.03 |
| 40,000 rows | 0.0319 | 1.03 | 0.0297, 1.09 | 0.0294, 1.04 | 0.0294, 0.99 | 0.0295, 1.04 |
| A class weight of 20 | 0.3089 | 1.03 | 0.2667, 1.04 | 0.2665, 1.03 | 0.2667, 1.02 | 0.2677, 1.01 |
| Of 200 | 0.6931 | 1.03 | 0.5784, 1.03 | 0.5780, 1.01 | 0.5786, 1.00 | 0.5815, 0.99 |
| The same as a `sample_weight` | 0.6931 | 1.03 | 0.5798, 1.00 | 0.5777, 1.01 | 0.5787, 1.00 | 0.5821, 0.99 |
| 0.12% beside 75% and 25% | 0.0087 | 0.94 | 0.0084, 0.90 | 0.0084, 0.96 | 0.0084, 0.99 | 0.0084, 0.97 |
| Leak | 0.0433 | 0.98 | 0.0431, 0.96 | 0.0403, 1.03 | 0.0414, 1.03 | 0.0426, 0.99 |
| The numbers and 3,000 idle keys | 0.0319 | 0.99 | 0.0293, 1.00 | 0.0292, 1.01 | 0.0292, 0.99 | 0.0293, 1.01 |
| Risky newcomers | 0.0326 | 1.00 | 0.0219, 1.01 | 0.0226, 1.02 | 0.0244, 0.96 | 0.0269, 1.01 |
| The numbers and 200 idle categories | 0.0319 | 0.99 | 0.0294, 0.97 | 0.0295, 0.98 | 0.0306, 0.98 | **0.0332**, 0.98 |

All have the calibration too, and we did not measure the changes apart in Weft.

## What is left

- [Categories have no remedy](bugs/categories-tell-rare-rows-apart.md). With five positives each, the last row is worse than a constant after ten epochs.
- Words with 255 rows or more are never hidden from a model that is drawn by class, since its counters stop there.
- The tables of the benchmarks were not run again. Of those, only lending_club has a label under a tenth.

## Tried by someone who did not write it

On two nodes, with new tables, beside bcc05fe3. Three things got worse, and are open:

- [Keys that carry the risk of a rare label are not learned](bugs/risky-keys-of-a-rare-label-are-not-learned.md).
- [A small third class blunts the common ones](bugs/small-class-blunts-the-common-ones.md).
- [Remarks beside many stock phrases become keys](bugs/stock-phrases-turn-remarks-into-keys.md).

Five models of bcc05fe3 predicted the same bits after the upgrade, and trained 20 more iterations to the same bits.
A class weight of 100 gave a loss of 0.50, where bcc05fe3 had 2.09 after two epochs. It stayed better than a constant through refits to 20, 1 and 100, and through `'equal'` and back, at 0.85 to 1.23 of the true rate.
A stored model that had learned its rows by heart was not cured by an epoch under `'auto'`.

`drift` raised no false alarm in 220 comparisons of keys, texts and arrays. Its one alarm was for a set of keys that did grow. But the index of a heavy-tailed array reached 4.3 on the fitted rows themselves and 24 on like ones, so go by `drifted`.
Not tried: class weights with ids drawn before a join, searches, and faults.
