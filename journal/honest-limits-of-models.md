# Honest limits of models

A reading of 45dc9e81 named four ways in which models can lose something or answer wrongly. Three were tried on a cluster, and are limits. The fourth was a bug, which only a unit test has shown.

## Replacing a model drops its published version

`CREATE OR REPLACE MODEL` over a published model drops all its versions, and says so in its answer. Scoring then fails until the new model is trained; it never answers from other weights.

The statement asks for just that, as `DROP MODEL` does. Every job publishes, so refusing to replace a published model would refuse nearly every replacement, and break each script that rebuilds a model. Keeping the old versions under the name is what `REFIT` and `PROMOTE` do,
and they can only because they hold the label's type and the classes' places still. A version that matters is guarded by any other tag, since the replacement is then refused.

Unlike a dropped table, a dropped model cannot be brought back but from a backup. That could be built. Its price is a day of disk for every dropped model, which for a large one is several copies of all its state.

## Without a holdout a bad night is published

A night on flipped labels is published by a model without a holdout: its accuracy on the sound rows went from 0.995 to 0.003. Nothing shows that the night is bad: the labels are valid, their shares are as before, and the training loss falls as far as ever.
Only rows from before, with their labels, can tell, and keeping such rows is what a holdout is.

Holding rows out by default would take them from training in silence, and without an `id` it cannot keep a row's copies on one side. What can be seen without such rows is checked without them: a failed job, weights that did not move, and many skipped rows.
The first table of [the manual's page](../docs/versions.md) names this case and its cure.

## Without a tag, scoring reads an unjudged checkpoint

While a job runs, `predict` without a version or a tag uses its latest checkpoint: we got version 650 while 500 was published. That is the right answer for that version, and every row names it in `model_version`.

One rule covers all reads of a model: without a name, they see the latest. So `m.weights`, `m.history` and `evaluate` in one statement agree, and a person can watch a job learn. If scoring alone went to `published`, an `evaluate` after
`TRAIN ... WITH (publish = false)` would measure the old version without a word, which is a wrong answer where today there is none. Once a result has been judged bad, scoring without a name is refused. Production names `published`.

## A restored model's `job_id` could name another job

This was [a bug](bugs/restored-version-named-another-job.md), and is fixed.

## A second reader's verdicts

Someone who wrote none of this judged each argument, by reading.

| Argument | Verdict |
|---|---|
| Replacing a model drops its published version | Accepted. The statement asks for it, and no answer is wrong. That a dropped model cannot be brought back is a choice of price, and no limit |
| Without a holdout a bad night is published | Accepted, but "nothing shows it" says too much. The published version's loss on the night's rows would leap, and that needs no old rows. It leaps just as far when the world has really changed, so it could give a warning, which is not built, and no verdict |
| Without a tag, scoring reads an unjudged checkpoint | Accepted. The answer is right for the version that each row names, and released programs watch jobs that way |
| A restored model's `job_id` | Fixed, but for a job here that has the same id and ran at the very time when the other cluster's version was saved |

## Tried by someone who did not write it

**That `DROP MODEL` and `CREATE OR REPLACE MODEL` destroy the published version is accepted as no bug.** Both ask for it by name, the manual says that only a backup brings it back, and no answer is wrong.
It is a limit by choice, and not by necessity: an `UNDROP` for models is possible, and would be a feature. Note that a further tag guards only against a replacement, and not against `DROP MODEL`.

Nothing else was found that destroys a model. In the code, only those two statements reach the deletion of all versions. On three nodes, about sixty tries left the published version and its fingerprint as they were:

- dropping, renaming or replacing its schema or its tables, with `CASCADE` too, and dropping its source, its clone or its owner;
- `CREATE MODEL` and `CLONE` onto its name, in either case of letters, and with `IF NOT EXISTS`;
- replacements that fail, by an error in the query, an empty source or a missing original;
- the two statements under `EXPLAIN`, `PREPARE` or `DESCRIBE`, or in a transaction, which refuses them;
- `DROP TAG published`, and three unpublished jobs with `keep_versions` and `keep_jobs` at 1;
- `weft import` and `weft restore --model` onto its name.

No fault was injected during these.
