# Inputs that change

A test of 45dc9e81 found several ways in which a model got other values than it was trained on, and gave an answer all the same. The options below were reasoned out. Only those that were chosen were built, unless a figure says otherwise.

## A column from elsewhere

A refit compares each column's formula, which ended at the names of stored columns. So `s.weight` and `c.weight` were one, and a refit from the first to the second was published at an accuracy of 0.51 after 1.00.

| Option | Verdict |
|---|---|
| Put the table's name into the formula | It misses the two sides of a table's join with itself, and an airport that is joined by the destination in place of the origin. A model that moves to a copy of its table would lose its weights |
| Compare the values of all columns at every refit | A changed filter makes every column differ, and each refit pays two scans |
| Join the two queries by the id | Many models have none, and the queries may have different schemas and snapshots |
| **A second digest with origins, and let the values decide where only that differs** | Chosen |

An origin is a table and, if it is joined to others, the conditions that choose its row (`JoinConditions`). A condition belongs to the last table that it reads. Giving it to both would make every column of the main table a suspect whenever a join is added.
The origin goes into the leaves of the formula and not into a set beside it, since `s.x - c.x` and `c.x - s.x` have the same set.

| The values of the columns with another origin | Then |
|---|---|
| One query has all of the other's rows | Nothing has changed. This is a copy, a longer or shorter history, or a join in other words |
| The rows and the tables are the same, and the values are not | The column is derived otherwise, and starts afresh |
| Anything else | It keeps its weights, the refit says so, and a feature's is not published |

The first row needs no join. Each query gives its 4,096 lowest row hashes, and below the lower of the two ends, one sample must contain the other, with at least 32 different rows. That can overlook a change in fewer than about one row in a thousand.
A move to a table with wholly other rows, such as next year's, cannot be told from a move to another meaning, and so falls in the last row.

The query's text may also stay while a view beneath it changes. Running the old text today would compare the new view with itself, so if a view's columns have other digests than in the snapshot that was trained on, that snapshot is the old side.
Attached tables keep no such snapshot, so a changed view over them is not noticed. Nor does `TRAIN` look: to it a changed view is changed data, which the holdout judges.

## A column that the input lacks

A column that a refit had brought counted as NULL where an input lacked it, so that old clients went on scoring. [We had shown](definitions-by-version.md#refitting) that no rule can tell such a client from a misspelling, and drew the wrong conclusion, a warning. Python's client shows none, and the old client's answers are just as wrong once the model relies on the column.

| Option | Verdict |
|---|---|
| Refuse names that are near the missing one | It guesses, and leaves the old client at a coin's accuracy |
| Optional only for the refit's own version, whose weights for it are zero | No answer is wrong, but clients break in the night, when the next version is published and nobody watches |
| An option that names optional columns | `NULL AS name` says the same, in the statement that it affects |
| **Refuse** | Clients break when the person who made the change is there, who is told which columns are new, and `RESTORE VERSION` undoes it. Inputs may have more columns than a model reads, so clients can go first |

This deleted the optional columns, and the way by which a function's warning reached a kept plan. Stored models still have the field, which nothing reads.
The judge still feeds NULL for a feature that rows kept from before a refit lack. That is on purpose, and it knows which those are.

## ONNX and `TRANSFORM`

ONNX has operators for a small part of SQL. Translating that part would make the meaning of an input depend on whether its expression happens to be covered, and each function would need Trino's rules for NULL, overflow and division again.
Renaming every derived input would break programs that are right today. So only an input that could be mistaken is renamed: one that has the name of a column of the model's query, and is not just that column.

## Drift that was not measured

`drift` began at 0 and took the worst of its gauges, so a column for which no gauge looked at values was "not drifted". That held for missing, unscaled and constant elements of arrays, for dates and times, and for most of what an old encoding has.

Buckets for each element, as numbers have, would see every change, but take about 300 bytes for each of up to 65,536 elements. One set of buckets for all elements would hide a dead sensor among a hundred. So an element keeps its mean, and gains the share of vectors that lack it. Both are stored only where the feature does not imply them, so the usual wide array costs nothing more.
A change of spread alone is not seen: a sound test for it needs fourth moments, which heavy tails spoil.

A gauge of NULLs or of unknown categories can prove a drift, but not its absence. So such a column is NULL, and not false, until that gauge alarms.

## What fitting takes

An element's summary is nine small objects, of about 500 bytes together, so a profile of 196,608 elements takes 100 MB of a heap of 512. The one limit allowed a quarter of the heap for a profile, and nobody counted the profiles: one for each open lane, the node's total, and on the gateway
each report as bytes, as objects, and merged. A holdout by ids doubles them all, and adds the whole. The engine's guard can stop only queries, and most of these outlive theirs.

| Option | Verdict |
|---|---|
| Lower the limit | The number of copies depends on the cores, the nodes and the other statements, so no limit holds |
| Summaries as flat arrays | About 200 bytes each, and the same fault at 2.5 times the width |
| Charge the query's account | The total outlives the query, and the gateway's copies belong to none |
| One budget for all copies | Two statements whose scans have filled it both wait for room to merge, and both fail |
| **A budget for each use, and fewer copies** | Chosen: a quarter of the heap for nodes' shares, a quarter for gateways' wholes, and a sixteenth for lanes |

A lane that gets no memory adds its rows to the node's total, under a lock, so it never waits for memory. A share of over 1 MB is announced by its size, and the gateway fetches it 4,096 elements at a time, from one node after another.
Smaller shares come with the report as before, so a thousand nodes cost no further round trips. Profiles of a 128th of a budget are not counted, so a wide statement never holds up a narrow one.

On two nodes with heaps of 512 MB, of four such statements at once one succeeded, and three were told after 6 s to try again. A source of 120 maps with 8,000 terms each was refused. No node ended.

What remains: the terms of a page of bags are counted just after they are taken. The tallies of texts have their own bound, and are not counted here. A share whose gateway has died [goes when the next survey begins](bugs/dead-gateways-survey-kept-its-memory.md).

## A second reading

Someone who wrote none of this refitted 17 models as nightly scripts would. Each of these had an `id`.

| The refit | Before | Cure |
|---|---|---|
| New dates for the query's first table; a view over `now()`; a view over a table that was rebuilt or swapped in; a union that grows on either side of a join | Published | |
| New dates for a joined table, also inside a view | **Withheld**, with every column in doubt | Dates that are written out are no part of an origin |
| A joined table's snapshot of another day; a mean over the last days | **The column lost its weights** | The same |
| A sliding range of ids; a join that is turned round while its window slides | **Withheld** | The keys that both queries have come with the same rows |
| Another kind of row of a joined table; the other of two joined unions; another join in one branch | Starts afresh, rightly | |
| One of two like branches of a union gets another join | **Overlooked** | Like uses of a table are numbered |

So the first design was [wrong for the commonest refit](bugs/sliding-window-over-a-join-passed-for-a-change.md). Ignoring every constant that bounds a range would have been simpler, but `count(*) ... WHERE amount > 100` means something else with 1,000. Numbering like uses is needed anyway, or this week's snapshot and last week's would be one origin.
The key is the `id`, or else the columns that are alike, and 32 keys must be in both samples. What remains: a day that is written as a number, as in `day = 20260101`, still counts as another origin if no key keeps its values.

`drift` was right for arrays and dates of models from 45dc9e81 and of new ones, with and without weights and standardizing: on the fitted rows, on scaled ones and on missing ones.

Refusing an input that lacks a new column ends the last part of [promise M11](promises.md), that such a column is NULL. It gave wrong answers, and the changelog has the step.
