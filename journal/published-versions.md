# Published versions

## The problem

On three million real flights, one night on corrupt labels took the model in production from an AUC of 0.63 to 0.37 within three seconds. The good version
was deleted a second later, since `keep_versions` counts checkpoints. Early stopping left the worse version in use. And every check of the held-out rows scanned
the whole source, which the largest jobs cannot afford.

## What a plain read sees

| Option | Why not |
|---|---|
| A read that names nothing sees the published version | Whoever watches a job would see it stand still, and the second promise would have two meanings |
| Undo by moving `published` back, or by deleting later versions | Clients would go backwards, and a number could come to name other bits |
| **A reserved tag that only moves forward, and an undo that is a new version** | Chosen |

A restore writes one manifest, with the old tiles and the latest history, so it costs the same for any model. A clone writes no file at all. Both are commits like any other,
so they first check that every file is on two machines that are up, and hear from a majority. The price is that no iteration made such a version, so it cannot be computed
again if all its copies are lost.

The end of a job, the restore of its best version and the move of the tag are one transaction. As separate steps, a crash between them would leave a finished job
with nobody to publish it. The judging before it remembers nothing, so a new leader repeats it to the same verdict.

## Which rows judge a night

Tonight's held-out rows alone are not enough, because they are as corrupt as tonight's training rows. On the flights with every label turned over, the bad model
scored 0.457 on its own held-out rows, which is *better* than the good model's 0.469 on its own. On the rows kept with the published version it scored 1.506. Those rows alone are not enough
either, since they age. So a version must pass on both, and a person can overrule that.

After that night the latest version had an AUC of 0.32 on June, and `published` still had 0.67.

## What else withholds a result

Comparing with the published version missed a first job that had learned nothing, a night that skipped 38% of its rows, and declines that add up.

| Question | Choice | Instead of |
|---|---|---|
| Which constant | The best one on the held-out rows themselves, under their weights: the classes' shares, the mean or the quantile | The training rows' constant, which a shifted holdout makes easy to beat |
| Who may publish a result that is no better | A person, by `PUBLISH`, since a holdout of one class makes every model fail. Nobody publishes initial weights | A restore or a clone, which publish on the way to something else |
| Where rows are counted | In the scan that draws the batches, which sees them all. The counts are whole numbers of a frozen source, so any attempt finds the same | A scan of their own at the end, which `STOP TRAINING` cannot wait for |
| Unknown classes | Withheld above 2% of the labels, however it came to that | One limit for all skipped rows. A rare class that is spelled anew is a small share, and all that matters |
| NULL labels | Withheld when their share is ten points above both the fitted and the published one | A fixed limit, which withholds every night of a table whose labels arrive late |
| Declines that add up | Each published version carries the product of the nights' ratios, never below 1, up to three margins | Comparing with the best loss ever, which is of other rows; or keeping the best version to score it each night |

The limits are judgements, and were not tuned. A source that has lost half its rows is not withheld: windows shrink on purpose, a holdout shows any harm, and `source_rows` shows the loss.

We took the sample to be good enough for comparing, also with `holdout_rows = 0`. With a class of under 2% that weighs 70, one night's loss rose by 1.4% on all 10,000 held-out rows and fell by 1.7% on the sample of 4,096. So such a model is now compared on all rows.

## Reading after a withheld job

| Option | Why not |
|---|---|
| Scoring that names no version falls back to the published one | `predict` and `m.weights` would disagree within a statement, and a client's versions would go backwards |
| Refuse only the withheld version itself | The next job's first checkpoint has nearly the same weights |
| **Refuse until that version or a later one is published** | Chosen |

A job with `publish = false`, or to version 0, is not withheld: its user has asked for just that version.

## Replacing a model

Refusing whenever something would be lost was simplest. But putting a clone in a model's place is the only way to change it without a pause, and revoking its grants first would be that pause. So grants and the schedule pass on, as a table's grants do, unless the owner changes:
they would then use another user's rights. A tagged version cannot pass on, since its number and its encoding mean nothing in the new model, so it refuses the statement. The tag `published` does not, or no trained model could be replaced. The result says what was dropped. It does so
in a row of its own and not as a `warning`, which programs read to find fault with a column.

## The held-out sample

| Question | Choice | Instead of |
|---|---|---|
| Which rows | Those with the lowest seeded hashes, with identical rows kept once and counted | A rate guessed from the table's size, which misses by far for a condition such as the last month |
| In what form | As the source gave them | The spool's encoded examples. The rows outlive their job, so they should not depend on a format that is free to change |
| How long they live | As roots of the versions of their job | Drawing the published version's rows again from its snapshot, which costs a second scan each night. That remains as the fallback if they are lost |

The gateway asks eight nodes at a time for their hashes, and only for those below the lowest so far, so the traffic grows with the logarithm of the number of nodes.

Both ways of checking are still there, since older models must stop where they always did. On the flights, with two hidden layers of 1,024, a batch of 1,024, 400 iterations and four checks, on
three local nodes of two threads (a5b26d9a, load 83 to 100, run in turn):

| | Seconds for the statement |
|---|---|
| No holdout | 14.6, 12.0, 12.7 |
| A sample of 8,192 rows, drawn once | 15.9, 13.9, 13.9 |
| A scan for each check (`holdout_rows = 0`) | 34.8, 36.6, 32.5 |

So the sample cost this short job 9 to 16%, and not the 3% that its arithmetic comes to. That includes the one scan to draw it, which a longer job would spread thinner. A large job [turned out to pay more](scoring.md#what-a-large-models-held-out-rows-cost).

## Defaults

| Trap | Before | Now |
|---|---|---|
| An unscaled label (`extendedprice` from `quantity`) | An R² of -2.62 | Over 0.84 |
| Flights of January to March, and June's mean risk, which is 21.3% | 1.2% | 21.0% |
| Early stopping on a 600th of the flights | The last check's version, with a loss of 0.941 | The best one's, with 0.472 |

We did not clamp a date's place on the time line to the range that was seen. The encoding is fitted once, so a month later every new row would have the same value.

## Derived features

`TRANSFORM` could have been a rewrite of the statement that scores. But Trino does not rewrite the bodies of views, and a view is how production scores. So the scoring functions
compile the expressions themselves, with Trino's own analyser and compiler, on whichever node has the rows.

## Rows from CREATE MODEL, and JDBC

Trino's JDBC driver takes a statement for a query or for an update by the gateway's answer, and `executeQuery` and `executeUpdate` each refuse the other kind. The request does not say which was called, so no
answer suits both. At first the rows were the default, since an update hides the warnings from the SQL editors that most need them. But then [`executeUpdate` threw](bugs/jdbc-update-failed-after-training.md) for what every tool takes for DDL.
So these statements are now updates, and a connection can ask for rows in its URL. `executeQuery` throws after they have run, just as it does for `INSERT` and `CREATE TABLE`, and as JDBC demands of a statement without a result set.

## Lost versions and backups

Keeping each job's last version made a lost one fail every backup for a week. Dropping it from the catalog would be final, though its disk may yet come back, and the next backup would then delete
what may be its last copy. So a backup keeps such a version if the earlier backup has it, and otherwise leaves it out and says so. The latest version and tagged ones still fail the backup, since somebody relies on them.

## What failed

- The simulation found that a job whose last version lost both disks while it was being judged waited ten minutes to end, in 4 of 700 schedules. It now computes the version again.
- We took "this job's version" from the job id in the version's record. Ids are revisions of the catalog, so after a restore from a backup an old version can carry a new job's id. It now goes by the number.
