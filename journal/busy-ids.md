# Busy ids

## The problem

[Drawing before the join](drawing-before-the-join.md) gives all rows of an id one segment, and each segment a quota. An independent test of bcc05fe3 showed that the checks for shared ids looked in too few places:
only in the table that is drawn from, not at NULL ids, and with a slack of 262,144 rows. With 7% of the rows under one id, a pass fed 36,177 of its 209,734, and the job's counts missed it wholly. With 13% every job failed.

## The options

They were reasoned out, and only the last was built.

| Option | Verdict |
|---|---|
| Let a swollen segment feed all its rows | The positions of all later segments would depend on it, and a job reads none of the earlier ones |
| Fall back when a job's window meets such a segment | A night reads 0.25% of the ids, so its counts would still miss the id. And the order would depend on how the iterations are divided into jobs |
| Record the fallback in the job's recipe | It keeps `training_batch` right in every case, but two short jobs would still differ from one long one |
| Join all keys in every job, to count them | Exact, and most of the cost that drawing first saves |
| **Suspect from the tables, and decide from all rows** | Chosen |

## The decision

The order must depend on the source's rows alone. So the rule is stated on those: they are counted in 1,024 bins of ids, on each side of a holdout's condition, and are uneven if a bin exceeds the mean by 1.5 times the root of the fitted rows.
That is 2,600 of three million rows, which swells a segment by 6%, and 48 standard deviations of a bin of unique ids. The old limit of 1% let an id lose over a third of its rows.

A pass that draws first does not see all rows. It counts what it does see: the ids of the table that it draws from, the keys of each table that is joined and not grouped by that key, and the rows that come out, among which are all without an id.
At half the limit it joins all rows, and lets those decide. So a suspicion costs time and changes no bit. A fit that suspects takes the exact order for good, as it did.
The held-out rows decide by their own ids, since a pass of their own sees no others.

Our first thought was one limit for both steps. An id near it would then have been busy to a long job, which joins everything, and not to a short one.

## What it costs

A source whose readings are grouped by the id, as that of `estate` is, has the stages that it had, and reads the same bytes; we did not run it again. A joined table that is not grouped now has a stage once it has more rows than the root of the id's table.
A stored model with a busy id takes three scans for a job's first spool, and one after a `REFIT`. Sources with a placeholder in 0.1% of their rows, or with a very busy key in a table that is grouped by several columns, are no longer drawn first. Nor are those with an `UNNEST` whose rows are not grouped again by one key, since no table's keys show a long array.

## What is left

The tables do not show an id that only a join without equal keys, or the product of two joins makes busy. A pass notices it once its window or a pilot has that id, and changes its order there. Until then its counts lack the id,
and across that change the bits may depend on how the iterations were divided, and `training_batch` may list the other order.

## Tried by someone who did not write it

On two real nodes, 2.2 million customers were joined with three million orders, with a tenth held out. After the fit one id got 1,100, 1,500, 2,400 and then 2,900 rows, which is 0.6 to 1.7 times the root.
Each time one job of 700 iterations had the bits of two, of 5 and 695, and all twelve jobs were published. The count was an estimate within 0.2% for the first three, and exact for the last. No node was killed.

The [id that two joins make busy](bugs/id-that-two-joins-make-busy-is-not-counted.md) did show: a night with a quarter of its labels NULL was published.
