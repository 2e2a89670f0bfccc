# Equal bits are promised within a release

**Problem.** Each fix of the order, of a hash or of the engine had left a switch for the models from before it: `dealsEachPass`, `exactHashes`, `Copies.TOGETHER` and `mendedEngine`. A job that ran across an upgrade computed its work
again to see whether it might go on, and `PlainPlans` listed the queries that no mended fault could have touched. That took about 500 lines in 15 files, every new mend had to be held against the list, and the list had already
had [a gap](bugs/equalities-with-a-null-passed-for-plain.md). Worse, the switches kept old models on the faults. [Dealing copies](dealing-copies.md) would have needed a fifth, and would then have reached no existing model.

| Option | Verdict |
|---|---|
| Keep a switch for each change | Old models keep wrong batches for ever |
| Let a running job go on under the new release | Its versions follow from no one recipe, so a lost one could not be computed again, and its batches could not be listed |
| Refuse to upgrade while a job runs | The old release must be started again, just to stop the job |
| **End the job at its last commit, in the migration** | Chosen. It costs at most the minute since that commit, and one new `TRAIN` |

A frozen query records the data format of its release. That one number decides whether a version may be computed again and whether its batches may be listed, so a release that changes rows, order or arithmetic must raise the format.
The job ends as failed, so nothing is published unjudged. Its spools need no step of their own: they hang on leases of a process that is gone, and `UpgradeTest` sees them collected.

## Holdouts

A row that changed sides would put trained rows among those that judge the model. Models from before 19a2af73 were split with all copies of a row on one side, and by decimals and timestamps that were rounded to a double or to microseconds.
Refusing all of them was the least code, but most have an `id` of a plain type, and nothing changes for those. So `HoldoutSides` refuses only where a side could change: if a column of such a type decides it, or when a copy comes
whose own side is not that of the first. The stored `exactHashes` stays, as the mark of such a model. The rule on types is cautious, since a `DECIMAL(38, 2)` of small values would have kept its sides; telling that would have kept the old hash alive.

## Mended functions

The switches for old casts, such as `asBeforeFormat4`, have become one mechanism: a mend names its format as `since`, and `EarlierRelease` lets an older version's `TRANSFORM` run without it. We looked for a way to migrate and delete that too, and found none.
A stored version must predict what it did, from rows that do not exist yet, so no migration can compute its inputs beforehand. To rewrite its `TRANSFORM` would take a second SQL function for each of some fifty mends, which is the same switch in public.

`ChangedResults` seems to restate those marks, and answers another question: whether ordinary values have changed, so that held-out rows may change sides. Most marked mends change only an overflow or a malformed input, and a mark names a Java method, without the types and zones for which it matters.
Derived from the marks, the refusal to train on would meet every stored model that adds to a date or casts a text to a time, and the `REFIT` that ends it would split their holdouts anew. So it stays.

## What still knows of format 1

| Where | Why it stays |
|---|---|
| The constructor of `ModelOptions` | It gives a meaning to fields that stored options lack. Those are copied into every recipe and job, so a step of the migration would be far longer than its few lines |
| `ContentAge.ofInputs` and `withModelsDated` | They date a model whose rights hold no date, by which the migration decides who may see its inputs |
| `Tags.of` and the constructor of `VersionEdit` | A model from before tags has no record of them, and its latest version counts as published. This could be a step of the migration, and is not yet |
