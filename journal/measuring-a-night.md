# Measuring a night

## The problem

An independent test of bcc05fe3 published a result that was 9% worse, a refit that was as good as a coin, and a job whose training loss was 1,230 against a constant's 0.03. It also had sound nights withheld, for losses that they did not have.
Each lay between two guesses: that a version can read another definition's rows, that equal formulas make equal columns, and that a mean loss shows every fault. The options below were reasoned out, and only the chosen ones were built.

## Two definitions

| Option | Verdict |
|---|---|
| Score all held-out rows by each definition | No pairs, so no standard error. Another filter makes them other rows, and a flipped label leaves both losses equal |
| Rank every sample by id | It changes the held-out loss of each stored model, and a busy id swamps a sample |
| **Draw two more samples by id, only if the definitions differ, and pair them** | Chosen |

`LossesById` adds a version's losses up by id. Ids with equally many rows on both sides are compared, and one other label among them means that the versions predict different things. The same is done on the published version's tables,
which shows a corrupt night. Where the new query cannot run on those, the published version must have, within the margin, the loss tonight that it had then. In every other case the verdict says that the two cannot be compared.

We first meant to tell definitions apart by their texts. But a script that writes new dates into its query each night would then be stuck after one withheld night, since the published version's query has none of the new days.
So a refit that leaves every column as it was hands on a stamp (`Model.meaning`), and versions with one stamp read one sample, as before.

This deleted the second sample that was taken if a loss looked 15% too high, and the rule for another `TRANSFORM`. One excuse stays: kept rows that lack a column which the tables gained later.

## A refit

A column is provably unchanged if a digest of all that it depends on is equal: its formula, its tables, and the operators that choose, pair and group its rows (`RowChoices`). An operator that the digest does not know is equal to nothing.
Otherwise the two queries are joined by id, or one must have all rows of the other. The two samples of 4,096 rows are gone.

| Option for dates | Verdict |
|---|---|
| Ignore them all | The bug: a sum over a week and over two months were one column |
| Take them relative to the query's latest date | A window with one bound is then equal to any other |
| **Ignore them only where they choose the query's own rows** | Chosen. A sliding sum should use `current_date`, and then needs no refit |

Two queries can be joined only at one snapshot. So if a view has changed in a way that might matter, its columns are cleared only by equal checksums, and a new filter in a view now withholds the refit. Over attached tables, a changed view puts all columns in doubt.

## Without held-out rows

| Evidence | Rule | Why |
|---|---|---|
| The job's last quarter of batches, at most 50 | The median is over 1.5 times a constant's loss, and three standard errors | The smoothed loss lags behind a short job, and dropout is in a batch's loss |
| The three batches after the published version | Even the best is over 1.25 times a constant's, and [that version's own](bugs/shrunk-labels-were-published-without-a-holdout.md) if it had not beaten that | They are scored before they are learned. Looking at the job's own first batches would pass the second corrupt night |
| The rows of each class | Count and share have both fallen to a quarter of the published version's | The fit's counts would make a refit on a bad night the standard. A version keeps one character for each of 512 classes |

A holdout by default was not built, since it changes the rows of every new model. So a result that has only learned its rows by heart is still published without one, and a quantile or a program of one's own is judged only by its classes.

## The constant

Under a condition it is fitted to the training rows, since the held-out days may be unlike them. With a share both sides are alike, and it stays fitted to the held-out rows, as it does for a quantile or over 128 classes.
We did not run the flights again. With `holdout_rows = 0` this one test still goes by the sample.

## Copies on both sides

| Option | Verdict |
|---|---|
| Leave divided rows out of the held-out loss | A table of a few categories that grows would have no held-out row left |
| Withhold above some share of them | Below the limit noise is published, and above it a strong model is not |
| **The result must beat the constant by more than that share** | Chosen. Rows that are learned by heart can lower the loss by about their share, and no further |

The rule rests if equal features have different labels in tonight's sample, and for holdouts that mean to divide copies.

## Tried by someone who did not write it

All on two real nodes, with tables of up to 30,000 rows, and one run of each.

| Nights | Outcome |
|---|---|
| 21 sound ones without a holdout: weak and rare labels, a class weight of 100, three heavy tails and dropout, each after one iteration, one epoch, and on new rows | All published |
| The tutorial's first model, small tables that were overfitted and then grew, and three refits without a holdout | All published |
| A new class with 3%, 10% and 30% of the rows, after a refit, without a holdout | The last is withheld until a `PUBLISH`, though it is sound |
| Amounts times 10, times 0.01, or all 0 | Withheld |
| Amounts times 0.1 or 0.05, and a weak model's flipped labels | [Published, and now mended](bugs/shrunk-labels-were-published-without-a-holdout.md) |
| Nine bad refits with a holdout: ids of many rows, a retyped id, a dropped join, a changed view, two in a row, flipped labels | All withheld |
| Eight sound refits of those kinds | Six published. An id that became a text, and other units inside a view, "cannot be compared" and take a `PUBLISH` |

The README's flights, faults and attached tables were not tried.
