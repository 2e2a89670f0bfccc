# Judging rare labels, and duplicates

Two faults let the holdout give a wrong verdict. With a label of 0.4%, [better nights were withheld](bugs/rare-label-withheld-a-better-night.md), since 4,096 uniform rows hold about 16 positives.
And without an `id`, [noise in ten copies was published](bugs/duplicates-lay-on-both-sides-of-a-holdout.md), since every held-out row had been trained on nine times.

## Drawing by class

| Option | Verdict |
|---|---|
| More rows by default | 512 positives would take 128,000 rows, and each check would cost 31 times as much |
| Equal parts for all classes | It changes every classifier's sample, and wastes rows where there are many classes |
| The standard error alone | It stops the wrong verdicts, but leaves the gate nearly blind, and early stopping as noisy as it was |
| **A quarter of the rows is reserved, in equal parts; the lowest ranks of all fill the sample up** | Chosen |

A class that has its part in the uniform sample changes nothing, so a label of more than an eighth keeps the sample that it had, with no weights. Otherwise each class's weight is its held-out rows over its drawn ones.
The scan counts those exactly. The weights are stored with the rows, by the classes' names, so rows that are kept with an old version still score rightly after a refit has added classes.

A scan passes over high ranks so as to read few vectors, and for a rare class that needs its size, which no encoding records. Each node therefore estimates it from what it has seen, takes half of a low estimate, and reports
the lowest rank that it passed over. If that turns out to be needed, the scan is repeated with the exact counts. The guess so decides the time, and never the sample. A table that is partitioned by its label can cost that second scan.

## The standard error

Two versions are scored on the same rows, so the error of their difference is far smaller than that of either loss. `LossGap` has it from five exact sums, in which a row counts once however much it weighs.
It takes scoring both again, and with `holdout_rows = 0` one more scan, so it is computed only for a night that would otherwise be withheld. The rule for declines that add up asks for it too: a rise of 10% that the
first rule lets pass as chance would otherwise be withheld by the second. The formula ignores the strata, and so errs a little towards doubt. A lost version, or one that is scored on rows of its own, has no pairs, and is judged by the margin alone.

Early stopping keeps its rule, with no standard error, so a plateau stops as it did. A classifier's best loss from an older release was measured on other rows, and the upgrade forgets it.

## Duplicates

Equal rows are either separate observations, such as 3,000 late shipments of one carrier, or one observation stored again. [Keeping the first kind together](bugs/holdout-took-all-copies-of-a-row.md) gives a carrier a risk of 0 or 1. Dividing the second kind leaks.

| Option | Verdict |
|---|---|
| Hash the features alone | No leak, but a tenth of ten carriers is never trained on, and the model is then no better than a constant |
| Keep the sides, and judge only rows that have no copy in training | With ten copies and a tenth held out, one row in 10¹⁰ is left |
| Copies go in blocks of 32, for all models | Cells of twenty honest rows lose one label whole, which is the old fault again |
| Decide in each job | [Rows then change sides](bugs/copies-change-sides-when-other-rows-repeat.md) |
| **Decide once, from how the labels of equal rows behave; only a row's first copies stay together** | Chosen |

Duplicates never disagree on the label, and separate observations disagree about as often as any two rows. `AlikeRows` keeps the 1,024 sets of equal features with the lowest hashes, and compares the two rates. A source in which rows hardly repeat
is taken for the second kind, since the usual way for copies to arrive is a load that ran twice. Copies beyond the 32nd, or beyond four times what was usual, are still divided, so a column that later becomes a constant does little harm.
Our first rule asked only whether labels disagree. A few chance meetings among 300 rows of four categories then made it divide all later duplicates, and noise was published with a loss of 0.077. It now asks that only if a tenth of the rows repeat.

**What cannot be told.** If a row is one key and its label never varies, a table of facts and duplicated noise are the same data. Held out together, the facts could not be learned. The copies are divided, and `CREATE MODEL` warns.
Fewer than 64 different rows are divided too, as are copies whose `id` is NULL.

**Existing models keep their sides.** Bringing their copies together would hold out rows that they were trained on, so the leak would stay, and the promise about sides would go. The changelog says to create such a model again.

## Tried by someone who did not write it

With three classes, two of them rare, and weights from 0 to 12, samples of 4,096 and 1,000 rows gave 0.0932 and 0.0930, where all 90,000 or so gave 0.0916. With `class_weights` too they gave 0.564 and 0.568 for 0.560.
With a label of 0.4%, all nine corrupt nights were withheld: flipped, shuffled and constant labels, dead features, rare labels that were lost or added, and dead or missing features of the rare class alone.
So were seven kinds of corrupt night with a log-normal label and 400 held-out rows, for four seeds. A plateau with weights stopped after 1,100 of 30,000 iterations.

**The price of the standard error.** With 40 held-out rows, flipped and shuffled labels and dead features were still withheld. But a night with 30% of its labels flipped was published, and so was one that had lost half of its positives,
although their losses on fresh rows were 13% and 49% higher. So few rows cannot tell that from chance, but [other evidence can](#when-doubt-is-no-excuse).

The test of a rare class had compared its sample with another sample, since `holdout_rows = 0` scores all rows only at a check. It now ends on one.

## When doubt is no excuse

A rise within one standard error makes "worse by that much" at most 1.65 times as likely as "no worse". So no rule on the rise and its error alone can part the two: what excuses such a rise is only that a night on the same kind of data seldom gets worse.

| Option | Verdict |
|---|---|
| A gross rise needs no significance | One heavy row gives a sound night a rise of 50%, and a corrupt one may show only 3% on 40 rows |
| Score all held-out rows when in doubt | A scan at the end of a night, and no help where the holdout itself is small |
| **No excuse once tonight's rows differ from the kept ones** | Chosen |

They differ if the labels' best constant has moved, or if the published version, which has learned nothing from tonight, does 15% and a standard error worse on them. The margin alone then decides on the kept rows, as in 45dc9e81.
A night on unchanged held-out rows, as in A201, is judged as before. What stays unseen is corruption of the training rows alone that a few clean held-out rows leave in doubt.

We tried 40 held-out rows and six seeds, with a label of 2% and one of 50%. The table counts the nights that were withheld. 45dc9e81 published only four first nights of the rare label, and withheld two of the four sound nights after them.

| Night | Its loss on fresh rows | With the error alone | Now |
|---|--:|--:|--:|
| 30% of the labels flipped | +18 to +212% | 12 of 12 | 12 of 12 |
| Half of the positives lost | +8 to +27% | 10 of 12 | 12 of 12 |
| Sound | 0 to −2% | 2 of 12 | 2 of 12 |
