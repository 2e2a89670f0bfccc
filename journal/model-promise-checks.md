# Checking the promises on models

`weft faults` neither searches, widens, refits nor promotes, reads no Iceberg, and gives all its nodes the same kernel. So [those promises](promises.md#models-what-format-3-adds) rested on tests with one chosen fault, or none.
Someone who had not written the code checked them with `testing/faults/models/check.py`.

## The method

Five nodes of 1,200 MB run oneDNN with VNNI, oneDNN with AVX2, and Java with and without AVX-512. Each story is played once in quiet, and then again and again while nodes are killed, paused or wiped, one at a time and in half of the draws the leader.
Except in `lake`, a client on each gateway scores the published version, through both forms of `predict`. Every statement and answer is recorded. Each step's version, fingerprint, held-out loss and tags, and every score, must equal the quiet run's, and no version may be read after a later one.

| Story | Steps | Promises |
|---|---|---|
| `changes` | An 8-bit model trains, gains columns and categories, is widened to 4,300, gives way to another, goes back, and trains on. One node computes in quiet, and five under faults | M1, M2, M7, M10, M11 |
| `search` | Six trials, each with its fingerprint | M5, as far as faults go |
| `large` | Such changes, `drift` and `explain_prediction`, with 277 to 303 MB of weights where a node's budget is about 250 | M10, M11 |
| `lake` | Iceberg's own library serves a REST catalog over S3Proxy. It writes position deletes, equality deletes and deletion vectors; renames, widens, drops, moves and adds columns, also with a default; and changes the partitioning. During a job the service is down for over 20 s, and rows and columns change. The quiet run trains on a stored copy of what that library reads. Last, the snapshot expires | M14 |

## The runs

All were on a shared Zen 5 EPYC, at a load of up to 110.

| Seed | Build | What | Statements | Outcome |
|---|---|---|---|---|
| 4610101 | 1a0d90f7 | `weft faults --releases --layouts`, in 8 bits, 300 s | 6,301 | Held |
| 4610102 | The same | `--releases --embed`, residual, in 8 bits | 6,180 | Held |
| 4610103 | The same | `--imports`, Muon, 1,024 wide, in 8 bits | 4,749 | Held |
| 4610201 | The same | `changes search lake`, 6 faults | 903 | Two held. Our REST server lacked views, so `lake` could not start |
| 4610202 | The same | `large`, 5 faults | 318 | Stopped by a mistake of the checker, below |
| 4610202 | The same | `large`, 6 faults | 443 | Held |
| 4610201 | The same | `changes search lake`, 5 faults | 812 | **[The service's outage failed the job](bugs/outage-of-a-catalog-service-failed-a-job.md)** |
| 4610201 | With that fix | The same, 7 faults | 892 | Held |
| 4610203 | The same | The same, 8 faults | 903 | Held |

The checker at first took a refusal for a broken promise: a refit is told to try again while a block is on only one machine that is up, as the manual says. It now checks that nothing changed, and tries again.

By hand, `explain_prediction ... LIMIT 2` on the large model took 347 s, because [the limit came after the scoring](bugs/limit-came-after-scoring.md). It now takes 1.4 s, measured when the machine was less busy.
The two forms of `predict` ran in turn, three times each after a first pair, with equal checksums:

| Seconds | Table function | Scalar |
|---|---|---|
| A million rows, the default network | 0.9 to 1.1 | 0.8 to 1.0 |
| 300 rows, the large model | 0.5 to 0.6 | 0.5 to 0.6 |

## Not checked

The stories meet no partitions, power losses or overlapping faults, and their load is light. The large model exceeds a node's budget for training, but not its whole memory, and uses SGD. No Hive metastore or Glue was tried.
