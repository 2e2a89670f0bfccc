# A newcomer's trials

Someone who had never seen Weft tried the code and the product at cbae5be, knowing only what this repository says.

## The code

The task was to start from the README and find where three changes would go, without making them. All three were found, but by searching the sources and not by following the documents.

| Change | Where it goes | The stumble |
|---|---|---|
| An activation function | `Formula`, `Strips`, `BlockFunctions`, `DerivativeRules`, `StandardNetwork`, `ValueProperties`, `ElementFunctions` and `OnnxFormulas` | No page listed these eight files in four modules. Nothing said that the constant's name becomes the function's name |
| A rule for when a job commits | `GrantPolicy.isCommitDue` | The architecture named `VersionCommitter` and `JobStateMachine`, but not the class that decides, whose name suggests SQL's `GRANT`. Its comments said "has named its versions" for `commit_every`, and did not explain `fed` |
| A system table | A `TableProvider`, or `JobTables` | No page says "system table" of the code. `JobTables` also serves `system.models`. The three providers disagreed on what to do with a version, which led to the first bug below |

[CONTRIBUTING.md](../CONTRIBUTING.md#where-to-make-a-change) now describes all three changes, the architecture names `GrantPolicy`, and those comments are rewritten. No class was renamed.
The descriptions come from reading the code; nobody has yet followed them to make a change.

## The product

The data were the 10,000 bird strikes in `vega-datasets` 3.3.1, on a local cluster of three nodes. Each model predicts whether the aircraft was damaged, from seven columns. It has two hidden
layers of 256 and the seed 7, learns from the years before 2001, and is measured on the 1,722 later rows. Each figure is from one run.

| Model | AUC | Log loss |
|---|--:|--:|
| 300 iterations, as in the tutorial | 0.740 | 0.321 |
| With `precision = 'mixed'` | 0.740 | 0.320 |
| With the aircraft and the species embedded | 0.752 | 0.286 |
| Mixed, with the aircraft embedded | 0.751 | 0.289 |
| With `holdout = 0.1, patience = 3`, which went back to version 100 | 0.792 | 0.257 |
| scikit-learn's logistic regression | 0.788 | |

So the tutorial's settings learn a table this small by heart, and the cure that the tutorial gives for that works. These checks all agreed:

- From the first model's unloaded predictions, scikit-learn computed the same AUC, accuracy and confusion matrix as `evaluate`, and the same log loss to nine digits.
- pandas found the same mean, deviation and share of NULLs for the one numeric column as `CREATE MODEL`.
- The embeddings had 212 and 37 keys, as many as the source has distinct values.
- The probabilities were the same whether they were unloaded and loaded again as CSV or as Parquet.
- With a node killed under a job, the tag `published` stayed at version 300 while the job ran. A twin trained without a fault had the same fingerprint at version 5,510.
- npm's `trino-client` scored a model.

| The stumble | What was mended |
|---|---|
| `system.jobs FOR VERSION AS OF 1` answered with the present rows, and the same on `system.nodes` said that the table does not exist | Every system table now refuses a version, and says why. The script `models/versions.sql` tests it |
| The table of tested clients had a heading and no rows, which a rewrite had dropped | The rows are back, and `ReferencesTest` refuses an empty table |
| The Python example read a table that the tutorial never makes, and did not use the tag `published`. Only a later section said that it is untested | It now follows the tutorial, and says at once that it is untested. **It has still not been run,** because Debian has no package of Trino's Python client |
| `weft load` printed `cost total $ bigint, speed ias in knots bigint`, where one cannot see a name's end | Such names are printed in the quotes that a query needs |
| A `TRAIN` for 30 epochs ended at version 401 without a reason, and the next said only "The job made no version" | The tutorial and the page on models now explain early stopping there. The result of `TRAIN` still does not mention it |
| The tutorial did not say how to get the predictions into a file | It shows `weft unload` |
| The index left out `system.iterations` and `system.audit` | It lists them |

## A fresh clone, and the archive

With an empty Maven repository, a fresh clone built in 168 s, and `./weft demo` finished its tour. The archive, unpacked in a path with a space, [could not train](bugs/space-in-a-nodes-folder-stopped-training.md).
With that fixed, its three nodes trained three layers of 1,024 in 8 bits, on `onednn avx512_core_vnni`.
