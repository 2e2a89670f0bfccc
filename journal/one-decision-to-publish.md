# One decision to publish

## The problem

The end of a job, a search, a refit, a widening, a clone and an import each decided for themselves whether to move `published`. The outside check of 377fade0 found eight ways past them, none of which needed a fault.
Each decision went by evidence that lay somewhere else, in a job's record, the model's tags or a recipe's snapshot, and took its absence for a pass.

## The decision

Every check leaves its outcome in the version's `Standing`: `Judgement` for a job's result, and `PredictionCheck` for a change that claims to keep predictions. `VersionEdit.offer` publishes a version
without a flaw, and nothing else does, unless a person says `PUBLISH`, `RESTORE` or `PROMOTE`. A copy has its original's standing and held-out rows, and an export names the flaw.
A record does not change once its job has ended, so the tags hold what is decided later: that a person accepted a version, or that it was passed over with a withheld one.

## Which rows judge the night after a refit

| Option | Outcome |
|---|---|
| Rows drawn at the refit | The bug: they are as corrupt as the night |
| The parent's rows alone | They lack a new column. A result that has learned to rely on it gets NULL there, and is overconfident, so the honest nights for which one refits would be withheld |
| Judge the data at the refit, and keep new rows if they look sound | Nightly refits would each allow the noise of a sample, and that adds up |
| The parent's rows, with one exception | Chosen |

The exception holds only if the kept rows lack one of the result's features, or passed another `TRANSFORM`. Their objection is then dropped if the published version, which has learned nothing from tonight, beats a constant on
tonight's rows, and is within 15% of its earlier loss. That figure is an estimate of three standard errors between two samples of 4,096 rows, and was not measured.
A bound on a rise alone [let wrong labels pass](bugs/a-new-column-excused-wrong-labels.md), so the labels must also be spread as before: the best constant for both samples may lose 0.5% on the earlier one.

Nothing in the rows tells a new class from junk labels. Both are withheld if they are common enough to raise the loss on the earlier rows.

## Checking that predictions stay

Scoring all rows twice would cost two thirds of an epoch. A uniform sample misses a term that last night brought to one row in 10,000. So rows with new categories or terms come first in a sample of 2,048,
and what a changed `TRANSFORM` does is compared on all rows, in SQL, without scoring. In `'float32'` no probability may move by over 0.002. In `'mixed'` and `'int8'` single rows move by chance, so the mean is bounded, by 0.002 and 0.03.

## What is still not judged

A model without a holdout, and a checkpoint that is cloned unless its job was withheld. A clone of a withheld version has no published one, so its own first night is compared only with a constant.
