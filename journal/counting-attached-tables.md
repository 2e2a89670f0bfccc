# Counting attached tables

**The problem.** The rows of the id's table decide whether a model is drawn by its ids, and to which sample it is fitted. So they decide its bits, and
[must be the same number](bugs/attached-tables-gave-other-bits-than-their-copies.md) wherever the rows lie. The options were weighed, and not timed.

| Option | Verdict |
|---|---|
| The connector's statistics, without the conditions | A folder has none, and Iceberg's include deleted rows |
| Sum footers and manifests when a table is pinned | Every job would pay, and no manifest tells how many rows an equality delete takes |
| `SELECT count(*)` by the table's name | The model's owner may know the table only through a view, or as of a version |
| **Put a count in the place of the source's plan** | It is exact, runs on all nodes, reads mostly footers, and has the source's rights and pins |

Only a fit counts, and only the tables on which the decision depends. The stages of a job go by the pins' estimates, since any plan gives the same rows.

**What is left.** A table with a damaged file is estimated.

## Tried by someone who did not write it

A grouping, a union, a table with deleted rows and one with a pruned file gone were all counted or estimated, and trained.
[A table that was read at two versions](bugs/table-at-two-versions-gave-other-bits.md) had both counted as one, and so other bits than their copies. That had been noted here as left, and is mended.
