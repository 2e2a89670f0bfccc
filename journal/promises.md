# The promises

This is what the brief, its author's rules and the documents promised at commit ad0d0f4c. Someone who had not read the code wrote it from those alone.
The list is frozen: a promise is kept by fixing the system, and never by changing its sentence. [Each check of it](promise-checks.md) is recorded, and so is [each bug](bugs/README.md).
P121 to P140 were added here later, and [the second list](promises-at-377fade0.md) gives those numbers to other promises. Elsewhere they mean the second list's.

## The brief and the user's rules

| | Promise | Source | Numbers |
|---|---|---|---|
| P1 | A model version counts as saved only when every block of it is on at least two machines and one commit record names it. | brief; docs/guarantees.md | 2 machines |
| P2 | One SQL read of a model returns blocks of exactly one committed version. | brief; docs/guarantees.md |  |
| P3 | The versions that any one client sees never go backwards. | brief |  |
| P4 | After a crash, training goes on from the last committed version. | brief |  |
| P5 | Each iteration's update is applied exactly once. | brief |  |
| P6 | With the same seed, the final weights equal those of a run without failures, bit for bit. | brief; README.md; docs/guarantees.md |  |
| P7 | Nodes that are cut off from the majority commit no new version. | brief; docs/guarantees.md | a commit may land 5 s after a cut |
| P8 | Training may stall but never forks: a version number has one content and one commit time. | brief; docs/guarantees.md |  |
| P9 | Training never alters its source tables. | brief; docs/guarantees.md |  |
| P10 | A model too large for any one node trains where the data lives, with its blocks readable as rows while it trains. | brief; README.md | 6 billion parameters, 400 nodes |
| P11 | A plan of over 100,000 operators is cut into pieces without running out of time or memory, and the cuts force no huge results to disk. | brief; ARCHITECTURE.md | 30 iterations of 12 layers |
| P12 | Gradient sums do not turn the weights into a shuffle many times their size. | brief; ARCHITECTURE.md |  |
| P13 | A node that dies in mid-iteration never leaves the model a mix of two versions. | brief |  |
| P14 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | user's rule; docs/guarantees.md |  |
| P15 | A node that comes back with an old, empty or damaged disk catches up before it votes or answers. | user's rule; docs/guarantees.md; docs/design-cluster.md |  |
| P16 | Data that was confirmed as saved is never lost. | user's rule |  |
| P17 | Data that cannot be replaced (table rows, imported weights, restored, cloned and tagged versions) is never lost. | user's rule |  |

## Tables: writes

| | Promise | Source | Numbers |
|---|---|---|---|
| P18 | A confirmed write is kept, whole and once; one whose outcome is unknown is made whole or not at all. | docs/guarantees.md; docs/tables.md |  |
| P19 | A write is confirmed only after its files are synced and a majority of the gateways has its record. | docs/tables.md; docs/storage.md |  |
| P20 | A write that fails with NODE_FAILED, CATALOG_UNAVAILABLE, TRANSACTION_CONFLICT or QUERY_QUEUE_FULL, or is told that nothing was changed or to try again, has changed nothing. | docs/tables.md; docs/guarantees.md; docs/analysts.md |  |
| P21 | After OUTCOME_UNKNOWN or a lost connection, a look through any gateway tells whether the write must be repeated. | docs/tables.md; docs/analysts.md |  |
| P22 | A statement that loses a worker is restarted at the same snapshot, and a write is still applied once. | docs/tables.md; docs/analysts.md | 5 restarts; 1 s after a kill, 5 s after silence |
| P23 | INSERTs conflict neither with each other nor with DELETE, UPDATE or MERGE, and one that overlaps such a statement counts as later. | docs/tables.md |  |
| P24 | Updates of a row are made once and in one order: DELETE, UPDATE, MERGE and optimize fail rather than overwrite another's change. | docs/tables.md; docs/guarantees.md |  |
| P25 | A DELETE, UPDATE or MERGE fails if another has meanwhile changed the files that it would read, so two MERGEs cannot both insert a key. | docs/tables.md; docs/guarantees.md |  |
| P26 | DELETE and optimize lose no other row, and deleted rows stay deleted. | docs/guarantees.md |  |
| P27 | CREATE OR REPLACE, TRUNCATE and DELETE without WHERE act at the moment of their commit; a CREATE OR REPLACE that reads its own table fails if anything was committed to it meanwhile. | docs/tables.md |  |
| P28 | Reads of other tables, subqueries and INSERT ... SELECT within a write see one snapshot. | docs/tables.md |  |
| P29 | A write inside a transaction is refused. | docs/tables.md |  |
| P30 | A value that does not fit its column fails the statement, at any depth, in INSERT, UPDATE and MERGE alike; NOT NULL holds. | docs/tables.md |  |
| P31 | Values of every supported type come back as written; timestamps keep their precision and zone. | docs/tables.md |  |

## Tables: reads, versions and definitions

| | Promise | Source | Numbers |
|---|---|---|---|
| P32 | A statement reads all its tables, views and models at one snapshot. | docs/tables.md |  |
| P33 | That snapshot holds every commit that was confirmed before the statement began, on any gateway, also for cached lookups. | docs/tables.md; docs/guarantees.md |  |
| P34 | A read-only transaction keeps one snapshot throughout. | docs/tables.md |  |
| P35 | A running statement or transaction keeps the versions and files that it reads, whatever is dropped meanwhile. | docs/analysts.md; docs/storage.md | unless its gateway is silent for over 60 s |
| P36 | A streamed result fails rather than repeat or drop rows. | docs/tables.md; docs/guarantees.md | over 4 to 32 MB |
| P37 | Each change to a table makes one version, numbered from 1, and the last ten can be listed, read and gone back to. | docs/tables.md | 10 by default; 1 to 1,000 |
| P38 | Schemas, tables, columns and views can be created, replaced, renamed and dropped, and each such change is a write like any other: whole, once, and seen at once everywhere. | docs/tables.md |  |
| P39 | A view keeps the types that it was created with, or fails. | docs/tables.md |  |
| P40 | Skipping files by partition, bucket, minimum, maximum and join keys never changes an answer, and SQL means what it does in Trino, but for two named faults of IN. | docs/tables.md; README.md |  |
| P41 | A query that a fault makes fail says that it can be retried. | docs/guarantees.md |  |
| P42 | A missing or corrupt file is an error or is read from another copy, and never a wrong or shorter answer. | docs/storage.md; docs/limits.md | checked every 64 kB |

## Reading a model

| | Promise | Source | Numbers |
|---|---|---|---|
| P43 | No statement sees an older version than any client saw before it began. | docs/guarantees.md |  |
| P44 | All tables of a model in one statement show the same version, and predict and evaluate keep to one version throughout. | docs/models.md; docs/scoring.md |  |
| P45 | A read that names no version or tag sees the latest; one that names a version or tag sees that one. | docs/versions.md; docs/models.md |  |
| P46 | Equal fingerprints mean equal weights and optimizer state, whatever the blocks' shape. | docs/models.md |  |
| P47 | The history has one row for every committed iteration, and none for the number that a restore used up. | docs/models.md; docs/versions.md | 3 copies |
| P48 | A row gets exactly the same prediction on any cluster and beside any other rows, with dropout off. | docs/scoring.md |  |
| P49 | evaluate and feature_importance compute the measures that they name, and the same input gives the same answer. | docs/scoring.md | AUC exact to 131,072 values; 4,096 rows |
| P50 | A model too large to cache is scored to the same bits, from the other copy if a holder is down. | docs/guarantees.md; docs/design-execution.md | 1/32 of memory |
| P51 | An export is one whole committed version, with its number and fingerprint, or it fails and leaves no file. | docs/export.md; docs/guarantees.md |  |
| P52 | An ONNX export agrees with predict to rounding, and an import predicts as the model that was exported. | docs/export.md | 2 GB |
| P53 | MATRIX functions give the same bits on every machine and as in training, with three named exceptions. | docs/matrices.md | 1 to 8 units in the last place |

## Training

| | Promise | Source | Numbers |
|---|---|---|---|
| P54 | The weights depend only on the definition and the rows: not on nodes, layout, block size, threads, memory, precision's layout, or the division into runs. | docs/models.md; ARCHITECTURE.md |  |
| P55 | A job outlives its client and its gateway, and the cluster recovers by itself once its nodes are back. | docs/models.md; docs/guarantees.md |  |
| P56 | TRAIN ... TO VERSION n is safe to send again: it waits for the job under way, or returns the latest version if the model is at or past n. | docs/models.md; docs/clients.md |  |
| P57 | A model has one job at a time, and while it trains it cannot be altered, replaced, dropped or restored. | docs/models.md; docs/versions.md |  |
| P58 | FOR n ITERATIONS trains exactly n, and FOR n EPOCHS n times the rows over the batch size, rounded up. | docs/models.md |  |
| P59 | A run FOR INTERVAL ends on time, stalls included. | docs/models.md | up to about 1 s early |
| P60 | STOP TRAINING commits what is under way and loses nothing; a stalled job stops at once. | docs/models.md; docs/guarantees.md | about 1 s of work |
| P61 | With commit_every, a job commits every multiple of it and its last iteration. | docs/models.md | else every 1 to 60 s |
| P62 | If the loss or a weight becomes NaN or infinite, the job fails and the model stays at its last good version. | docs/models.md |  |
| P63 | A job reads its tables as they were when it started; rows that are written meanwhile go to the next job. | docs/training-data.md |  |
| P64 | Each pass holds every row once, batch i follows from the seed, the rows and i alone, and training_batch lists it while a version of its run is kept. | docs/training-data.md |  |
| P65 | A source that could give other rows on a second reading is refused, or made exact and ordered. | docs/training-data.md |  |
| P66 | The encoding is fitted once and exactly, as the table of column types says, and never changes. | docs/training-data.md | 256 categories; 2,048 terms; 65,536 classes |
| P67 | Held-out rows are never trained on, and a row's side of a share never changes. | docs/nightly-training.md |  |
| P68 | Early stopping ends at the same version and bits however the runs and faults fall, keeps and restores the best version, and a second TRAIN does nothing. | docs/nightly-training.md |  |
| P69 | Each time of a schedule starts exactly one job, whichever gateways fail, or SHOW SCHEDULES says why not. | docs/nightly-training.md |  |
| P70 | Losses, gradients and optimizers follow PyTorch's formulas. | docs/standard-network.md; docs/recursive-programs.md | to 1e-5 |
| P71 | A recursive program of one's own gets the same promises; one whose result would depend on block shape is refused; the printed program trains to the same bits. | docs/recursive-programs.md | 1,000,000 characters; 250,000 tables |
| P72 | Vectors of keys have the same bits on any nodes after any failure, a step changes only the keys that it meets, and two numbers never share a vector. | docs/embeddings.md |  |
| P73 | A version whose copies are all lost is computed again and checked, or the job fails and names it; it never silently goes on from an older one. | docs/models.md; docs/guarantees.md |  |
| P74 | system.jobs says why a job is stalled, and answers even without a majority. | docs/models.md; docs/operating.md | within 30 s; last 200 jobs |
| P75 | A model that cannot fit is refused with the memory it needs; one that is merely short of memory trains to the same bits. | docs/operating.md | 2.5 times the weights |
| P76 | A slow, full or failing node is left out of a job and taken back when it is well. | docs/models.md; docs/operating.md | 0.3 of the usual speed; 256 MB |

## Versions, tags, restores and clones

| | Promise | Source | Numbers |
|---|---|---|---|
| P77 | The latest checkpoints, the last version of recent jobs, the best version and every tagged version are kept and readable. | docs/versions.md | 3 checkpoints; 7 jobs; 100 tags |
| P78 | A tag that was set or dropped is seen so by every later statement, also while the model trains. | docs/versions.md; docs/tables.md |  |
| P79 | The tag published never moves to a lower version and never names a mere checkpoint; with publish = false or a failed job it stays. | docs/versions.md; docs/guarantees.md |  |
| P80 | With a holdout, a result that is worse than the published one on either set of rows is withheld, and a fault does not change that outcome. | docs/versions.md | margin 0.02; 10 minutes; 5 s after STOP |
| P81 | RESTORE VERSION commits the old weights and optimizer state as the next version, once, and publishes it. | docs/versions.md |  |
| P82 | A clone has the original's definition and the bits, number and history of one version, and trained on the same rows it gets the same bits. | docs/versions.md |  |
| P83 | A clone and its original can each be dropped without harm to the other. | docs/versions.md |  |
| P84 | A restore or a clone needs a majority of the nodes, and two machines that are up for each block. | docs/versions.md |  |
| P85 | The latest, each job's last and each tagged version get a third copy, and then really have three. | docs/versions.md; docs/design-execution.md | 5 to 7 minutes; at most 30 |

## Storage and the cluster

| | Promise | Source | Numbers |
|---|---|---|---|
| P86 | Table files have three copies on different machines, and survive two disks lost at once. | docs/storage.md; docs/limits.md | 3 copies; a write needs 2 |
| P87 | A checkpoint survives one lost disk at a time. | docs/storage.md | 2 copies |
| P88 | The copies of a dead, empty, old or corrupt disk are made again without anyone's help. | docs/storage.md | after 60 s; at once for an empty disk |
| P89 | Nodes that start without their disks and get them back later lose nothing, and a moved disk is the same node. | docs/storage.md |  |
| P90 | Files that nothing needs are deleted, and a full disk gets its space back. | docs/storage.md; docs/versions.md | within seconds |
| P91 | A full or failing disk commits nothing wrong, and its gateway hands over the lead. | docs/storage.md; docs/operating.md | 256 MB; 30 s |
| P92 | A drain costs no copy. | docs/guarantees.md; docs/storage.md |  |
| P93 | With a minority of the gateways lost nothing stops; one gateway restarted with any disk needs no operator. | docs/cluster.md; docs/limits.md | 1 of 3; 2 of 5 |
| P94 | When all gateways restart and at most a minority lost their disks, they go on once all are up, with nothing lost. | docs/cluster.md | **Not kept in full:** since 0dd56c43 they also wait for witnesses ([why](promises-at-bcc05fe3.md#the-promise-itself-is-weaker)) |
| P95 | Without a majority, a gateway answers with an error, and never with stale data. | docs/cluster.md; docs/guarantees.md | within 40 s |
| P96 | weft recover loses only what no running gateway has, and jobs go on to the same bits. | docs/cluster.md; docs/guarantees.md |  |
| P97 | A folder of another cluster or another format is refused, and left unchanged. | docs/design-cluster.md; docs/operating.md |  |
| P98 | No promise depends on clocks that agree. | docs/guarantees.md |  |
| P99 | A version is committed soon after a fault, and a gateway that is well goes on answering reads (targets). | docs/guarantees.md | 15 s after a kill; 30 s after a pause or cut; reads 10 s |
| P100 | A node counts as down soon after it ends or falls silent. | docs/design-cluster.md | 1 s; 4.5 s |
| P101 | /ready, /metrics and weft status tell the truth about a node and the cluster. | docs/operating.md; docs/commands.md |  |

## Loading, backups and attached catalogs

| | Promise | Source | Numbers |
|---|---|---|---|
| P102 | A load adds all rows of all files or none, and loads a file rightly or refuses it; a new column's type loses no digit. | docs/loading.md | 8 MB a record |
| P103 | An unloaded file appears whole or not at all, and weft load reads it back. | docs/loading.md |  |
| P104 | A backup is the whole database at one moment, with all that was confirmed before it; one that breaks off leaves the last one whole. | docs/operating.md |  |
| P105 | A restore shows nothing until all has arrived, can be run again, brings back users, grants and schedules, and training goes on to the same bits. | docs/operating.md |  |
| P106 | A write to an attached catalog has each row once or leaves no table; a read-only catalog is never changed; DROP CATALOG deletes no file. | docs/attached-catalogs.md |  |
| P107 | A command gives up on a silent gateway and goes on with the next, and the gateway frees what a dead command held. | docs/commands.md | 30 s; 3 minutes |
| P108 | The generators give the same rows for the same arguments on any cluster. | docs/sample-data.md |  |

## Security and sharing

| | Promise | Source | Numbers |
|---|---|---|---|
| P109 | Beyond loopback, clients need TLS and a password, nodes must prove the secret, and with --encrypt every link is TLS 1.3. | docs/security.md; docs/cluster.md |  |
| P110 | A user can do only what was granted; a change of rights or password holds from the next statement on every gateway, also one that was cut off. | docs/security.md |  |
| P111 | Nobody may act as another user, no statement reads a node's own files, and an attached catalog reaches nothing outside its location. | docs/security.md; docs/attached-catalogs.md |  |
| P112 | A view shows nothing of the rows that it hides, and a grant on a model shows nothing of its source beyond what it has learned. | docs/security.md |  |
| P113 | Passwords and catalog keys appear in no log, query list, error or backup in clear. | docs/security.md; docs/attached-catalogs.md | PBKDF2, 600,000 rounds |
| P114 | The audit log records each statement, sign-in, refusal and grant, within its bounds, and outlives any one disk. | docs/security.md | synced 4 times a second |
| P115 | Where no password is asked, a web page cannot reach a node through a visitor's browser. | docs/security.md |  |
| P116 | A lookup never waits behind scans, no user holds more than half of a queue, and admin always gets in. | docs/analysts.md | 5 lookups a second, bursts of 50 |
| P117 | While a node trains, queries get a bounded share of its cores. | docs/analysts.md | a fifth, at most a quarter |
| P118 | A cancelled or killed statement stops using processors. | docs/analysts.md | about 2 s |
| P119 | A query that needs too much memory, or a hostile client, fails by itself within the listed limits, and does not bring a node down. | docs/analysts.md; docs/tables.md | 40% of the heap; the tables of limits |
| P120 | Trino's clients work unchanged. | README.md; docs/clients.md |  |

## Models: what format 3 adds

Someone who had not written the code took these from the documents at 1a0d90f7. Where one names an earlier row, it is the documents' present limit to that row.

| | Promise | Source | Numbers |
|---|---|---|---|
| M1 | In 8 bits, weights and predictions have the same bits with and without the library, on any processor and layout, and after any fault; a cluster may mix kernels, and system.nodes names each. | docs/models.md; docs/operating.md |  |
| M2 | Defaults follow from the definition and the rows alone. A stored version predicts what it did, by its own definition, whatever is altered later. | docs/models.md; docs/versions.md |  |
| M3 | Bits are equal within a release (P6, P54, P73), and an 8-bit model's export differs by more than rounding (P52). | docs/guarantees.md; docs/export.md | probabilities by 0.03 |
| M4 | Each pass is a uniform permutation of the rows, however they repeat (P64). | docs/guarantees.md | later passes of a large source: within 16 to 32 MB |
| M5 | A trial has the bits of a model with its options, only the best is committed, and with a budget of rows no fault changes the outcome. | docs/search.md; docs/guarantees.md | 12 at a time |
| M6 | A search whose best trial is withheld, or does not beat the model, leaves it its options and weights. | docs/search.md |  |
| M7 | A widened version predicts what its parent does, and is published if that was. | docs/search.md | to rounding if normalised or in 8 bits |
| M8 | Only REFIT, a promotion or a restore changes an encoding (P66). New inputs change no prediction until they are trained; a refit that may change one is not published. | docs/versions.md | to rounding; new classes share 0.1% |
| M9 | A refit moves no row across the holdout unless there is no id, and then says so; a promoted model brings its own (P67). | docs/guarantees.md |  |
| M10 | Widening, REFIT, PROMOTE and RESTORE each commit the next version under P1 to P9, whole or not at all, and keep versions, tags, grants and schedule. A promoted version has its original's bits. | docs/versions.md; docs/guarantees.md | needs what P84 does |
| M11 | Views and clients score throughout such changes, each answer from one version. Classes keep their positions, and a new column that an input lacks is NULL, with a warning. | docs/versions.md |  |
| M12 | The scalar predict gives what the table function does, as fast, and both take parameters. A LIMIT, or a WHERE on the input, comes before scoring. | docs/scoring.md; CHANGELOG.md |  |
| M13 | Contributions add up to the score less the baseline; drift, pr_auc, calibration_error and thresholds compute what they name. | docs/scoring.md | exact to 8 features; drifted from 0.1 |
| M14 | A job pins an attached table's snapshot and columns, or a folder's files, and gets the bits of a stored copy. It waits out an outage, and fails if what it needs is expired, removed or changed. | docs/attached-catalogs.md; docs/guarantees.md |  |
| M15 | Untrained weights are never published. A result that skipped many rows or is no better than a constant is withheld (P80), and scoring and export then refuse the latest version unless it is named (P45). | docs/versions.md | 2% unknown labels; three margins |
| M16 | Replacing a model keeps its grants and schedule, and is refused while a version has a tag other than published. | docs/versions.md |  |
| M17 | Scoring converts a column of another type as training would, or refuses it; an unseen value scores as a usual one, and a wild number as its bound. | docs/training-data.md; docs/scoring.md |  |
| M18 | A job leaves a node that is announced to be away at a commit, and loses no iteration; a node that returns joins between two iterations. | docs/guarantees.md; docs/models.md | waits a minute at most |

## Tables, storage and sharing since format 2

Someone who wrote none of the code added these from the documents of format 3.

| | Promise | Source | Numbers |
|---|---|---|---|
| P121 | A background merge changes no row and no training batch, makes no version, and fails no statement, also amid updates and deletes. | docs/guarantees.md; docs/tables.md | files under 32 MB |
| P122 | Small appends make one file for each partition, and are merged and dealt into buckets without anyone's help. | docs/tables.md | 20,000 rows and 8 MB; no row is written over 5 times |
| P123 | A replaced version stays for the retention, and FOR TIMESTAMP AS OF shows the table as it was then. This extends P37. | docs/tables.md; docs/guarantees.md | a day; less when room is short |
| P124 | UNDROP TABLE brings back the table last dropped under a name, with its versions and grants. | docs/tables.md | a day |
| P125 | A shared answer, or one on the short path, is never stale, and goes only to those who may compute it. | docs/guarantees.md; docs/analysts.md |  |
| P126 | Nothing is shared in a transaction, or by a query that depends on the time, on chance or on its user. | docs/analysts.md |  |
| P127 | Old files move to nodes that are added, until all hold nearly the same bytes, and no row changes on the way. | docs/storage.md | after 30 s; no disk beyond four fifths |
| P128 | Backups and restores outlast a lost worker or client, and after a lost gateway the same command does what is left. | docs/operating.md | the last 7 are kept |
| P129 | One table or model can be restored into a running cluster, under a free name, as it was at the backup. | docs/operating.md |  |
| P130 | Restoring lost files undoes no later write, and system.lost_files names each file that has no copy left. | docs/operating.md |  |
| P131 | A verdict on a node's health only places work: it costs no new file a copy, and a sick node's copy is read if no other can be. | docs/guarantees.md; docs/operating.md | after 8 s; at most a third of the nodes |
| P132 | A node that is announced to be away can be stopped without the loss of an iteration, and its absence ends when it serves again. | docs/guarantees.md; docs/operating.md | a day at most; a leader waits 60 s |
| P133 | After SETTLE WRITES, a write that its client has given up can never commit. The look of P21 comes after that. | docs/tables.md |  |
| P134 | A WITH query or a view that a statement uses twice has one result. | docs/guarantees.md; docs/tables.md |  |
| P135 | SET DATA TYPE only widens a column, and changes no value. | docs/tables.md |  |
| P136 | A load keeps each value's meaning, or refuses it. | docs/guarantees.md |  |
| P137 | A node whose disk is not mounted does not start. | docs/storage.md |  |
| P138 | Gateways on old disks, or resumed from a snapshot of their memory, undo nothing while the named assumptions hold. | docs/guarantees.md | 3 workers |
| P139 | A table's unneeded files, and a drained node's copies, are kept for the retention but count as free. This qualifies P90. | docs/storage.md | a day |
| P140 | A confirmed commit to an attached table that Weft created survives detaching, a restore and a recovery, and Weft deletes no other program's file. | docs/guarantees.md |  |
