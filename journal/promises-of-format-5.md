# What Weft newly promises with format 5

This is what the documents and the changelog promise at format 5, and did not at 45dc9e81. It was written from their changes, by someone who had written none of the system.
The list is frozen: a promise stays on it even if a document is later changed.
P1 to P246 in [the first](promises.md) and [the second list](promises-at-377fade0.md) still hold, unless the last table here says that they changed.
A source is a page of `docs/`, except for README.md and CHANGELOG.md. The last column names the rules of [`weft faults`](../testing/faults/README.md); where it is empty, no record of clients under faults judges the promise.

## Tables and SQL

| | Promise | Source | Rule |
|---|---|---|---|
| P247 | Of two `DELETE`s, `UPDATE`s or `MERGE`s at once, one fails only if a row that its condition matches has been changed or added. So changes to different rows both succeed. | tables.md; CHANGELOG.md | `ROWS_CHANGE_APART` |
| P248 | Two `MERGE`s at once cannot both insert a key. | tables.md | `UPDATES_IN_ORDER`, `CORRECTIONS_HOLD` |
| P249 | Rows that are recorded as deleted are gone for every later reader, also after merges, and for every later job. | tables.md | `CORRECTIONS_HOLD`, `DELETES_KEPT`, `TRAINS_ON_LIVE_ROWS` |
| P250 | Those statements rewrite no file, in up to about 400,000 files for each GB of heap. `$files` shows `deleted_rows`, and `row_count` leaves them out. | tables.md; CHANGELOG.md | |
| P251 | A file is rewritten without its deleted rows when it is merged, when they are an eighth and a megabyte, by `optimize`, or seven days after its first deletion. | tables.md | |
| P252 | `count`, `min` and `max` take a file's recorded figures only if deletions have not outdated them. | tables.md | |
| P253 | A lost record of deleted rows is written off with the files that it may describe, so no deleted row returns. | operating.md | |
| P254 | A view is bound to its columns by name, a stored one by the upgrade. It keeps its rows when columns or fields change places, and fails if one that it needs is gone or too narrow. | tables.md; CHANGELOG.md | |
| P255 | A `WITH` query or a view that a statement uses twice has one result. | guarantees.md | |
| P256 | `random()` is drawn for each pair in a join's condition, and for each outer row in a correlated subquery, or it is refused. | CHANGELOG.md | |
| P257 | `listagg`, nested limits, joins and dates on the days when clocks change are right. Times beyond their types, and NULL bins and quantiles, fail. | CHANGELOG.md | |

## Gateways and restarts

| | Promise | Source | Rule |
|---|---|---|---|
| P258 | The catalog needs more than half of up to six witnesses, or one of two, even while all gateways are up. | cluster.md; CHANGELOG.md | `WITNESSES_NEEDED` |
| P259 | It goes on by itself once they are back. A start needs all gateways and only most witnesses. | cluster.md; limits.md | `RECOVERS` |
| P260 | Spare workers take over from dead witnesses. `weft status` and `system.nodes.witness` show who they are. | cluster.md; CHANGELOG.md | |
| P261 | Gateways that are put back or resumed, the only one too, stop and lose nothing unnoticed, under three named assumptions. | guarantees.md; README.md | |
| P262 | Gateways that are all empty serve nothing until `weft found`, which is refused if a node knows a cluster. | commands.md; cluster.md | |
| P263 | An absent gateway finishes its clients' work, except a waiting `TRAIN`. It answers new statements with HTTP 503, except `ANNOUNCE` and queries of `system.nodes`. | operating.md | `RESTARTS_UNNOTICED` |
| P264 | `weft away --rack` takes a whole rack as it takes a node, unless that has most gateways, all files or needed witnesses. | operating.md | `RESTARTS_UNNOTICED` |
| P265 | A command that writes says what may have happened when a signal ends it. | commands.md | |

## Models and jobs

| | Promise | Source | Rule |
|---|---|---|---|
| P266 | A job keeps what it has sampled, and has the same batches after a fault or a new leader. | training-data.md; CHANGELOG.md | `TRAINS_ON_LIVE_ROWS` |
| P267 | Such a fault repeats only what is missing. One scan gives a job its rows, held-out rows and counts, or two if rows repeat. | CHANGELOG.md; nightly-training.md | |
| P268 | Batches that are drawn by class depend on no cluster or fault, also when the chances become equal again. | standard-network.md; training-data.md | `TRAINS_ON_LIVE_ROWS` |
| P269 | A new classifier with a class of two thirds of 10,000 rows is thinned by default. Its predictions and losses need no correction. Stored models are drawn as before. | standard-network.md; CHANGELOG.md | |
| P270 | Each pass is a uniform permutation of the source or of a thinned class. Where rows are drawn by id, it skips or repeats about 1%. | guarantees.md | |
| P271 | From two million rows, a source with large joins and an `id` is drawn before its joins, and every class is found. | training-data.md | |
| P272 | A heavy row counts in full. Means and scales follow `sample_weight`, and a row of weight 0 counts nowhere. | standard-network.md; CHANGELOG.md | |
| P273 | Held-out rows are drawn by class, and copies share a side. A rise within its standard error withholds nothing, unless the data has changed. | nightly-training.md; versions.md | |
| P274 | Without a holdout, a result that predicts a constant is withheld if its labels plainly depend on an input. | versions.md | |
| P275 | Arrays of rows or of varying length are series, and free text is read by its words, in scripts without spaces too. Stored models keep their encodings. | training-data.md; embeddings.md | |
| P276 | `max_by`, `min_by`, `corr` and their relatives have one result in a source, whatever the order of rows. | training-data.md | |
| P277 | Hidden units that have stopped firing are brought back. Stored versions predict what they did. | standard-network.md; CHANGELOG.md | |
| P278 | `CREATE MODEL` and `REFIT` fail alone on rows beyond the limit of memory. | limits.md; CHANGELOG.md | |
| P279 | An input that lacks a column of its version is refused. A `REFIT` that takes a feature from elsewhere is not published unless its values are the same. | versions.md; CHANGELOG.md | |
| P280 | `drift` sees arrays' gaps, and is NULL for what it did not compare. An ONNX file tells a derived column from a raw one. | scoring.md; export.md | |

## Files, clients, access and upgrades

| | Promise | Source | Rule |
|---|---|---|---|
| P281 | A statement reads exactly the attached files that it listed, or fails, on a mount too. Filters lose no row beside a NaN. | attached-catalogs.md; CHANGELOG.md | |
| P282 | A load keeps each value's meaning or refuses it, as it does a total, possible Base64, and a span of hours. | guarantees.md; loading.md | |
| P283 | The Python package reads any result as Arrow or pandas, and `write` commits whole or not at all. | clients.md | |
| P284 | A role can own things. A handover shows nobody a hidden row, and a later namesake inherits nothing. | security.md | |
| P285 | `GRANT INSPECT` opens a model's inputs, drift and counts, and `ALL` does not grant it. `current_groups()` gives the reader's roles. | security.md | |
| P286 | What is restored returns to the very account that owned it, or to nobody. | operating.md; CHANGELOG.md | |
| P287 | Folders and backups of formats 1 to 4 open whole, and earlier releases refuse format 5. | CHANGELOG.md; upgrading.md | |

## Promised after the list was frozen

Another reader, who had written none of the system, added these from the documents' later changes. A name in capitals is a rule, and any other a test, which injects no fault.

| | Promise | Source | Checked by |
|---|---|---|---|
| P288 | `NEAREST` searches a key's sorted history, and gives the row that ranking all pairs would. It ranks them only for floating keys, or a condition that is neither `=` nor a bound. | analysts.md; CHANGELOG.md | `NearestJoinTest` |
| P289 | A join by `<`, `NEAREST` too, loses no pair beside NaN. | CHANGELOG.md | `answers/joins.sql` |
| P290 | `IGNORE NULLS`, and moving sums, extremes, deviations and correlations, cost the same however long the frame, with the named exceptions. Only a deviation or correlation outside a model's source may differ, in its last digits. | tables.md; CHANGELOG.md | `MovingFramesTest` |
| P291 | In `'int8'`, a deep network predicts a rare label at its rate. | CHANGELOG.md | `DrawingByClassTest`, on a small network |
| P292 | Dithered gradients depend on no cluster, processor or fault. | models.md; CHANGELOG.md | `SAME_BITS`, with `--with "precision = 'int8'"` |
| P293 | A model whose `REFIT` finds a newly rare class is calibrated. | standard-network.md; CHANGELOG.md | `DrawingByClassTest` |
| P294 | A source with weights is drawn before its joins if they lie in the table of its `id`. Very uneven weights are fitted to all rows. | training-data.md | `StagedSourcesTest` |
| P295 | If such a source's rows or weights shrink 64 times, its job joins all rows and does not fail. | training-data.md; CHANGELOG.md | `StagedSourcesTest` |
| P296 | A table's counts in `system.lost_files` add up to what a write-off takes. | operating.md | `RacingChangesTest` |

## Promises that were changed or weakened

| Before | Now |
|---|---|
| With all gateways up, the catalog needed no worker | It needs most witnesses: P258 |
| An absent gateway took new statements | It refuses them, and a JDBC client that stays with it fails at the stop: P263 |
| Deleted rows left the current files at once | They may stay for seven days: P251 |
| An epoch showed every row | Not where a class is thinned or rows are drawn by id: P269, P270 |
| A job's counts of rows were exact | They are estimates where it draws before its joins: P271 |
| A column that a `REFIT` brought could be left out of an input | It cannot: P279 |
| A scan needed room for three copies of its spool | A long one needs five |
| A job on attached tables got the bits of a stored copy | Not on a Parquet folder whose copy is drawn before its joins |
| A stored model in `'int8'` trained on to the bits that it would have had | Its further training is dithered: P292 |
| Backwards, an 8-bit sum of over 4,096 terms became NaN if 256 of them came to a thousand | It does at 100,000 over the batch size |
