# The journal

One file for each decision: the problem and how we knew of it, the options and their numbers, what failed, what we guessed wrongly, and
why we chose as we did. The figures are those of their time, often from single runs on a busy machine, and each file says which. The
current ones are in the [benchmarks](../docs/benchmarks.md). If you read only five, read those in bold.

| Training | Decides |
|---|---|
| **[The recursive language](recursive-language.md)** | How joins over blocks become whole-matrix operators, and what is refused |
| [Derived gradients](derived-gradients.md) | Where the backward pass is derived, how it keeps the hand-written bits, and what residual blocks cost |
| [Cutting the plan](plan-cutting.md) | Where an endless plan is cut into frames |
| **[Chained sums](chained-sums.md)** | Why the bits do not depend on how a matrix is cut |
| **[Layout](layout.md)** | Which node holds which weights |
| **[The executor](executor.md)** | Why each node derives its own tasks, and runs them without a timetable |
| **[Commits and recovery](commits-and-recovery.md)** | One cure for every fault |
| [The feed](feed.md) | How a uniform, repeatable sample is drawn from the tables |
| [Dealing copies](dealing-copies.md) | How batches stay uniform when rows repeat |
| [Unseen and wild values](unseen-and-wild-values.md) | What a model does with what training never saw |
| [Bins, crosses and rare keys](bins-and-rare-keys.md) | How the default model draws level with boosted trees |
| [Equal bits within a release](equal-bits-within-a-release.md) | What an upgrade keeps, and which code that let go |
| [A sparse spool](sparse-spool.md) | How the sample stays as small as its rows, and why one scan serves every pass |
| [Large joins in slices](source-slices.md) | How a source is read when its joins are far larger than memory |
| [Drawing before the join](drawing-before-the-join.md) | How a night joins only the rows that it needs, and how other joins are partitioned |
| [Keeping what was drawn](kept-samples.md) | How a scan outlasts its nodes and its leader |
| [What a source costs](what-a-source-costs.md) | The bytes and the time of each way to read a source, and what is still missed |
| [One pass](one-pass.md) | How one scan gives the batches, the held-out rows and the counts, though rows repeat |
| [Drawing by class](drawing-by-class.md) | How a rare label gets half of each batch, and why only for two passes |
| [Series and free text](series-and-text.md) | How readings in their order, and words, become inputs |
| [Keys without a map](embeddings.md) | How tables of vectors are addressed, spread, updated and committed |
| [Equal but not alike](equal-values.md) | Which of 0 and -0, or of one instant in two zones, a source keeps |
| [Early stopping and schedules](early-stopping-and-schedules.md) | How the database decides by itself, alike after any failure |
| [Published versions](published-versions.md) | How a bad night is kept out of production, and undone |
| [Measuring a night](measuring-a-night.md) | Each version reads the same ids through its own definition; a refit's column stays only by proof or by all its values |
| [Busy ids](busy-ids.md) | Tables raise a suspicion, and all rows decide whether a source can be drawn by its ids |
| [Counting attached tables](counting-attached-tables.md) | Where a job gets the size of a source that lies elsewhere |
| [Rare rows set the limit](rare-rows.md) | Why bins, words and weights go by the rows of the rare class |
| [Judging rare labels, and duplicates](judging-soundly.md) | How held-out rows are drawn by class, and when copies share a side |
| [Definitions by version](definitions-by-version.md) | How versions differ in definition, and how a model is widened, refitted or promoted |
| [Attached sources](attached-sources.md) | How a job holds still what Weft does not own |
| [One decision to publish](one-decision-to-publish.md) | Why a version carries its own verdict, and hands it on |
| [Searching](searching.md) | How trials share a scan, and why they are ordinary jobs |
| [Scoring](scoring.md) | How a model that fits on no node predicts, on every core, and in an expression |
| [Inputs that change](inputs-that-change.md) | What a refit, scoring, ONNX and drift do about columns that move, lack or are derived, and what fitting wide ones takes |
| [Honest limits of models](honest-limits-of-models.md) | Why replacing drops the published version, a night without a holdout is not judged, and scoring without a tag reads the latest |
| [Explaining and drift](explaining-and-drift.md) | What each column adds to a prediction, and when rows count as having drifted |

| Speed and memory | |
|---|---|
| [Matrix kernels](matrix-kernels.md) | Products in Java that match native BLAS, and the JIT's traps |
| [Leaving out zeros](skipping-zeros.md) | A kernel for what ReLU leaves, which gives the same bits |
| [Kernels for 8-bit products](integer-kernels.md) | What oneDNN is asked for, and what Java does around it |
| [Rounding once](round-once.md) | Activations stay bytes, formulas take sums from the cache, and oneDNN scales |
| [Reading ahead](reading-ahead.md) | Where 8-bit products wait for memory on a real tile, and what hides that |
| [Activations on the wire](wire-format.md) | A lossless code for what nodes send each other |
| [Mixed precision](mixed-precision.md) | How partial sums are rounded without the bits depending on the cuts |
| [8-bit precision](int8-precision.md) | Which products run on integers, where values are rounded, and who gets it unasked |
| [Dither](dither.md) | Why the operands of an 8-bit gradient are not rounded to the nearest |
| [The round trip](round-trip.md) | Why a long mixed sum is two chains that meet, and how hops were made shorter and fewer |
| [Sums in any order](sums-in-any-order.md) | Why the nodes of a long 8-bit sum take turns at adding it up, and how far that is from the roofline |
| [Turns and grids](turns-and-grids.md) | Why large 8-bit jobs have equal tiles whose borders line up, deal their turns in every grant, and seldom move a weight |
| [Slowness that lasts](lasting-slowness.md) | How a job returns to its best layout after a fault, when a spare takes a slow node's tile, and why no rows run late |
| [The pipeline's simulator](pipeline-simulator.md) | What moving work within an iteration would gain, and other ideas that lost |
| [The provisional update](provisional-update.md) | Working on two batches at once, and what that costs in learning |
| [Rows that count more than once](weights.md) | Weights in the loss and in fitting, and why a batch is not divided by its own |
| [Layers that die on a weak signal](dead-units.md) | Why rectified units stop firing, how they come back, and when a constant is withheld |
| [The default recipe](recipe.md), and [Muon on tiles](muon-on-tiles.md) | Rates that follow the width, averaged weights, and where each optimizer wins |
| [Slow nodes](slow-nodes.md), then [shifting tiles](shifting-tiles.md) | How shares of the work follow the nodes' speeds |
| [Nodes that leave and join a job](leaving-and-joining.md) | A job follows the judge, keeps its layout after a fault, and takes nodes in without a new attempt |
| [Short of memory](short-of-memory.md) | What training gives up when it does not fit |
| [Speed on one machine](desk.md) | What closed the gap to PyTorch, and what did nothing |
| [Small jobs](small-jobs.md) | What one operation, and one `TRAIN`, costs |

| SQL | |
|---|---|
| [The SQL engine](sql-engine.md) | Why Trino runs the queries but not the training, and which of its parts we replaced |
| [The table format](table-format.md) | How a table of a million files commits in one small record |
| [Merging small files](merging.md) | How appends become few files in five writes |
| [Row order](row-order.md) | How writers untangle the pages of concurrent splits, and choose each chunk's encoding |
| [Moving frames](moving-frames.md) | Why windows combine states in a tree, and number the values between NULLs |
| [Deleted rows](deleted-rows.md) | Why they lie in roots of their own, when two changes conflict, and how a deletion follows a merge |
| [What a lost record of deleted rows takes with it](lost-deletions.md) | The root names the files in doubt; histories with gaps |
| [The memory of deleted rows, of merges and of a LIMIT's search](memory-of-upkeep.md) | Shared packed layers, bookings, and reading a merge back |
| [Stopping early](stopping-early.md) | How filters, `LIMIT`, `min`, `max` and Bloom filters read little, and why results have no gzip |
| [Everyday targets](everyday-targets.md) | What ranges, lookups, corrections and pandas cost beside the release, and which bytes were read twice |
| [A table's history](table-history.md) | Where a day of versions lies, and what it costs |
| [Widening a column](widening-columns.md) | Only the changes of type that no stored byte notices |
| [Answers from manifests](answers-from-manifests.md) | Counts and deletions that open no file, and limits that follow the cluster |
| [The speed of ordinary queries](query-speed.md) | False alarms that slowed every loop, and rows that joins drop |
| [Analysts beside training](analysts.md) | A quota of processor time, and queues |
| [Shared answers](shared-answers.md) | How equal statements are computed once, and why no answer is stale |
| [The short path](short-path.md) | What a lookup costs without a query |
| [Tasks without HTTP](tasks-without-http.md) | Why queries run over our own links |
| [Admission](admission.md) | One controller ahead of the engine, against overload and hostile clients |
| [The as-of join](as-of-join.md) | Why `NEAREST` ranks its candidates once and searches them, and sorts no left row |
| [Mending Trino](mending-trino.md) | Why its wrong answers are cured method by method, and what a comparison with DuckDB found |
| [Trino's later fixes](upstream-fixes.md) | Why Weft stays on 483, and which later cures of wrong answers it has taken or left |
| [One result](one-result.md) | How the uses of a `WITH` query or a view come to agree |
| [Stopping queries](stopping-queries.md) | A checkpoint in every loop of the engine, put there as its classes are loaded |
| [Queries that fill the heap](full-heaps.md) | How a node survives memory that Trino does not count |
| [Attached catalogs](attached-catalogs.md) | How a folder stands in for a metastore, and where credentials are kept |
| [Iceberg's pointers](iceberg-pointers.md) | Why the catalog decides a commit to a folder, which only shows it |
| [Others' Parquet](others-parquet.md) | Which indexes and statistics of a file are believed |
| [Replaced files](replaced-files.md) | How a file on a mount is told from one of its size and time, and why a mount must report changes |
| [Honest limits of tables](honest-limits-of-tables.md) | Which known weaknesses of tables, files and backups have a fix, and why the rest have none |
| [Loading files](loading-files.md) | One commit for any number of CSV or Parquet files |
| [The meaning of values](meaning-of-values.md) | One place that decides whether a loaded value keeps it |
| [Whole reads](whole-reads.md) | What a deletion in an attached catalog may rest on |
| [The identity of sources](identity-of-sources.md) | How a model knows what has fed it, whatever is renamed or restored |
| [Unloading](unloading.md) | The nodes encode the pieces of a file, and the client joins them |
| [A package for Python](python-package.md) | Arrow and pandas over the protocols of loading and unloading |
| [Binding a view once](binding-views.md) | How a view keeps its meaning, whatever becomes of its tables' columns |
| [What the planner assumes across a spill](order-across-spills.md) | Which operators keep an order when they spill |
| [Hidden rows](hidden-rows.md) | A barrier on views that no rule of the optimizer can cross |
| [Values that do not fit](assignments.md) | Telling the planner's casts from the user's, in `UPDATE`, `MERGE` and views |
| [Security](security.md) | Rights, passwords, certificates, and fuzzing |
| [Eighteen holes of four kinds](four-kinds-of-hole.md) | Rights across roles, handovers, transactions and restores |
| [Encrypting by default](encrypting-by-default.md) | What TLS between nodes costs, and when it is on |
| [Teams](teams.md) | Accounts' identities, roles as owners, and handovers |
| [The audit log](audit-log.md) | Files that gateways copy from each other, and bounds that a flood cannot abuse |

| The cluster | |
|---|---|
| [Consensus](consensus.md) | Ratis, and a gateway that may have forgotten its votes |
| [Founding](founding.md) | Why a new cluster needs a command, and where its order is kept |
| [Witnesses](witnesses.md) | How workers vote beside the gateways, and what that cannot cure |
| [Recovering the catalog](recovering-the-catalog.md) | Going on after most gateways are lost, under running workers |
| [Calls and heartbeats](calls-and-heartbeats.md) | How nodes talk, and know who is up |
| [TLS between nodes](tls-links.md) | What replaced our own records, and what it costs |
| [Nodes that are up and cannot work](troubled-nodes.md) | Full disks, stuck threads, and jobs that stand still |
| [Holders that can be relied on](reliable-holders.md) | When a copy counts, for the status, repair and stops |
| [Serving with the nodes that are up](serving-with-the-nodes-that-are-up.md) | The rule of liveness, handing over the lead, restarts beside dead nodes, and three stops that cannot be ended |
| [Sick and absent nodes](sick-nodes.md) | One judge that compares nodes with their peers, reads that race, and announced restarts |
| [Where copies go](copy-placement.md) | Fixed groups of machines, and how a group moves |
| [Small groups on planned triples](small-groups.md) | Sealing, shared repair and balancing, and what they cost in the chance of a loss |
| [Collecting files](collection.md) | Deleting within seconds, and never a file that is needed |
| [Room for saves](room-for-saves.md) | Why a save asks for room before it is sent, and a third copy waits |
| [Kept files](kept-files.md) | A day's grace for what nothing needs, which costs no room |
| [One time for the catalog](catalog-time.md) | Dates by the median clock, and ages by time that was seen to pass |
| [Checks in the executor](checks-in-the-executor.md) | A job's own nodes score its held-out rows, beside the training |
| [Starts and ends](starts-and-ends.md) | What a cold start, a kill and a job's end cost, and why commits come no more often |
| [Checks that a stop has no time for](skipped-checks.md) | A stop skips a check of held-out rows, and the next job makes it up |
| [Missing mounts](missing-mounts.md) | How a disk that is not mounted is told from one that was replaced |
| [Launching nodes](launching-nodes.md) | One number for memory, and the JVM's flags |
| [Starting from cached classes](class-caches.md) | A cache that the agents can live with, and what else a start spent its time on |
| [Backups that every node writes](parallel-backups.md) | Backups to S3 or a shared folder that resume; two writers; bringing lost files back |
| [Backups and formats](backups-and-formats.md) | A backup without a pause; what a release refuses to read |
| [The console and model files](console-and-model-files.md) | A console that is only a client; export and import |
| [Silent gateways](silent-gateways.md) | How a command tells a slow gateway from one that is gone |

| How we know | |
|---|---|
| [The fixes since 377fade0](the-fixes-since-377fade0.md) | How many bugs were fixed, which remain, what was tried for each, and what it cost |
| [The fixes since bcc05fe3](the-fixes-since-bcc05fe3.md) | What is open without a test, and the leads that nobody has shown |
| [An account of the fixes](the-fixes.md) | The same for the fixes after ad0d0f4c |
| [Wrong by default](wrong-by-default.md) | The wrong results of default settings: what is left, what was checked, and what it cost |
| [Losses without a fix](losses-without-a-fix.md) | The arguments that the last losses cannot be mended, and which of them other readers accepted |
| [Two kinds of stall](long-stalls.md) | Why appends beside training went unanswered, and where the time goes before the first commit after a start |
| [The bugs](bugs/README.md) | One file for each bug: how it showed, its cause, its fix and its test |
| [The promises](promises.md) | The frozen list of what Weft promises |
| [What had been admitted](admitted-faults.md) | What became of each fault that the documents admitted before the fixes |
| [Checking them again](promise-checks.md) | Every check of that list since the bugs were fixed |
| [What the fixes cost](cost-of-the-fixes.md) | Training, appends and lookups, timed against 377fade0 |
| [The known issues of 377fade0](known-issues-of-377fade0.md) | What became of each weakness that the release admitted |
| [The promises at 377fade0](promises-at-377fade0.md) | The second frozen list, P121 to P246, and the sentences that had been weakened |
| [The promises of format 5](promises-of-format-5.md) | The third frozen list, P247 to P296, with the rules that judge them |
| [The promises at bcc05fe3](promises-at-bcc05fe3.md) | The fourth frozen list, with what had been weakened, and where the documents contradicted each other |
| [What checks the other promises](promise-coverage.md) | The test or rule for each promise that the outside checker does not judge |
| [Checking the promises on models](model-promise-checks.md) | Searches, changed models, mixed kernels and Iceberg sources under faults |
| [The fault campaign](fault-campaign.md) | Every run of the promise checker on real processes, and what it found |
| [Simulation](simulation.md) | Whole clusters on a fake clock, from a seed, and 1,000 nodes |
| [Static checks](static-checks.md) | Error Prone and the others, for new files only |
| [Plain code](plain-code.md) | How the renaming was kept from changing any stored byte, and which pages the tests read |
| [What can be deleted](what-can-be-deleted.md) | A search for unreached and repeated code, which found little |
| [A newcomer's trials](newcomer-trials.md) | Where someone new to the code and the product stumbled, and what was mended |
| [Runs on one machine](runs-on-one-machine.md) and [on real machines](runs-on-real-machines.md), and [their files](runs/README.md) | Every run of the benchmarks |
| [Integers on the wire](integers-on-the-wire.md) | A grid that needs no state, Rice's code on bytes, and how coarse a sum may be |
| [8-bit training on real machines](eight-bits-on-real-machines.md) | What 100 nodes gained |
| [400 and 1,000 nodes](four-hundred-and-a-thousand.md) | What the main job does at full size |
| [Where the time goes](where-the-time-goes.md) | Each phase of the main job on 400 nodes, beside its limit, with its tail and what the nodes waited for |
| [The user's own night](the-users-night.md) | What 400 nodes of four cores learn with the defaults, and what analysts wait meanwhile |
| [The night on large tables](estate.md) | How `estate` makes tables larger than memory, and judges a night on them |
| [The targets of format 5](targets-of-format-5.md) | Each target beside its result, and the bugs that are open |
| [The suite](testing.md) | How the tests run, and the reviews of changed fault tests |

## Words

The [glossary](../docs/glossary.md) has the words of the code and the documents. The journal also uses these:

| | |
|---|---|
| `desk`, `rack`, `quarter`, `full` | The benchmark's one job at four sizes: 8 cores of one machine, then 25, 100 and 400 one-core machines |
| Share | The part of the work that a node is given |
| Bubble | The time at the start and end of an iteration in which a pipeline's nodes wait for the first micro-batch to arrive, or the last to return |
| Fence | To make the catalog refuse whatever an older attempt still sends |
| Packing | Copying a product's operand into the order in which the kernel reads it |
| C1, C2 | The JVM's quick compiler, and its optimizing one |
| Load | Linux's load average, on a machine of 32 cores unless said otherwise. Above that, wall times mean little |
