# How the suite runs, and whether changed fault tests are still as strict

## The problem
The first `./weft test` was one Maven run. Maven tests a module only after those that it depends on, so the acceptance
tests, which are most of the time, began last; and one failing unit test in `trainer` kept them from running at all.
Nothing had a time limit, and a test JVM that was killed left its nodes running, because they detach.

## Options
| Option | Verdict |
|---|---|
| One Maven run with `-T` and `--fail-at-end` | Stopped after 2 minutes at the first failure, with `sql`, `server` and `acceptance` unrun |
| The same, ignoring test failures | Not tried: it keeps the waiting, and Maven's exit code no longer means anything |
| One JVM, classes in parallel on one cluster | Not tried: some classes damage the copies of the cluster that they use, or read its list of queries |
| **Compile once, then independent parts, longest first** | Chosen: `testing/suite.sh`. Each part pays for starting Maven |

Every process of a run carries the run's folder in its environment, which is how the last step finds detached nodes.
Ports come from below the range of outgoing connections, and are claimed by listening (`PortRange`).

## What it costs
`bash .ci/run` in a fresh clone of d90d60d: 797 passed, 0 failed, in 935 s, the last seven minutes of them beside a second run.
It had 24 cores, shared with other work (a load
average of about 160), and used about 7,800 CPU-seconds and at most 39 GB. It has not been timed on a quiet machine.
On two shared cores, the gateways' fault tests, the SQL scripts and the feed's fault tests passed in 394 s.

Later we ran more of it on two cores (`taskset -c 30,31 ./weft test NAME`) of a machine with a load average of about 60 to 100 when we looked, once for each row. None failed.

| Commit | Classes | Tests | Seconds |
|---|---|--:|--:|
| c8ef25b | The 63 that had been added or changed since 5096d4a, in all modules, and the SQL scripts | 541 | 1,853 |
| e45722f | 15 more, all but one of them acceptance tests. The longest was `TrainingPromisesTest`, with 363 s | 73 | 1,214 |
| 82a31af0 | 37, nearly all that had been added or changed since c8ef25b | 340 | 1,033 |
| 47dc0156 | 7 that had changed since 82a31af0 | 74 | 371 |

`DurabilityTest`, `PromisesTest`, the TPC tests, `FashionMnistTest` and many unit tests have not been run there.

## What running everything at once found
- A test put a node of its own at its cluster's port + 100, which belonged to another cluster. It now claims a port.
- Two classes each made a model called `timed`. A schema for each class does not help, because model names are the whole
  cluster's, and which classes share a cluster changes from run to run. The shared cluster is now emptied after each class.
- A test compared a command's whole standard error, to which a busy machine adds a line of progress after five seconds.
- A security test expected to be denied a catalog that had meanwhile been switched off by default.
- **A fault of the system:** under load, a job that had asked for 8 nodes stayed on 7 after restarts
  ([slow-nodes.md](slow-nodes.md)). The driver was fixed, and the test left as it was.
- The script counted running parts by process id. With 32,768 ids and some fifty JVMs, ids came round again within a run,
  and it waited for strangers. It now goes by files, and the harness no longer waits for a dead node's id either.
- Parts first picked a module's tests by package, which would silently have left out the fuzzers. They now pick by file.
- `ConsoleTest` failed once because its cluster happened to get port 10080, which Chromium refuses with `ERR_UNSAFE_PORT`. `PortRange` now passes over it.
- No test pinned a trained model's fingerprint, so a refactor could have changed every model unnoticed.
  `models/fingerprints.sql` pins two. It was written before four copies of SplitMix64 were merged, and passed after.

## Changes to fault tests
When a fault test fails, the system is fixed, and the test's limits, timing, workload and seed stay. A test that is itself
wrong is replaced with one as strict, and someone who did not write the change checks it. These are the checks.

| Change | Verdict |
|---|---|
| `FeedFaultsTest`, a node killed during sampling, after it had failed: the check that the scan broke moved to just after the kill | **As strict.** The condition is the same. The gateway forgets old queries, so at the end it could no longer be seen |
| The same test: its slowing filter went from 1,500 to 60 hashes a row | **As strict.** The filter only widens the window for the kill, and the test fails unless the kill breaks the scan. Run once more with 1,500, it passes too. The first guess, that 60 leaves too short a window, was wrong: Trino runs the filter below the aggregation, on 200,000 rows and not 5,000, and with 1,500 one scan took 127 s on a busy machine |
| The same test: not changed, but wrong | **Repaired.** It asked once which worker was sampling, and threw if none was yet. It now waits for one; the author of the checker confirmed that this is as strict |
| `TrainingPromisesTest`, a model larger than a node: nodes of 1792M rather than 1280M | **As strict, but it was too weak, and is repaired.** The promise is a ratio, and 2.83 GB of weights are still over 1.5 times a node's memory. Nothing shows the promise for nodes of 1280M. But memory was read after the run, when nodes had fallen to 0.39-0.55 GB from peaks of 1.05-1.20 GB. The test now reads the peak |
| `JobStateMachineTest`: two uncommitted versions of a large model at most, rather than one | **A weaker bound, held as tightly.** The policy changed on purpose, and no document promised one. With three allowed, the test fails. The risk is memory, so the 2.83 GB model was trained by hand on eight 1792M nodes with a commit at each of four iterations: one attempt, and the peaks above |
| `GatewayFailureTest`: the log is filled with 300 entries of 20 kB rather than 4,500 of 800 bytes, and images come every 64 entries; `GatewayChaosTest` pads its writes | **Stricter.** The first still waits until the log's start is dropped; the second now sends images in the midst of its faults, and found a race |
| `StoreNodeTest`: the store's background work runs on the calling thread | **As strict** in what it asserts. Real threads are left to `DurabilityTest` and `weft faults` |
| The checker times a storm's faults as one episode | **No verdict changes**: recovery times are reported, and fail no run |
| The checker uses first sightings in place of commit times | **As strict** for every earlier kind of fault: it does so only in runs with clock jumps |
| The simulation's referee hears of a commit only if the catalog changed | **As strict.** A resent transaction changes nothing; one that was applied twice would change the catalog, and be judged |
| The referee does not read a segment of the loss history whose every copy the saboteur destroyed | **As strict** for all that can be read: weights and the other segments are still checked in full. It marks a limit of the system: such losses are not computed again |
| The two simulations moved to one simulator (dcbb96a) | **As strict.** Seeds, numbers of schedules, faults, workloads and assertions are the same. The store's disk no longer refuses a killed process's changes, and need not: such a thread now never runs again. The store's seeds give [other schedules](simulation.md) than before |
| The rarest planted bug of the store, a pin older than the collector's last question, fell from 1 to 0 in 300 schedules, and got `SnapshotPinsTest` (7a75b48) | **Stricter.** The reviewer removed that safeguard: the new test failed, and so did one of 1,000 new schedules, which passes with the safeguard. At such a rate the suite's 60 schedules were never likely to meet it |
| The simulated store answers that it has no report of another node, where it threw (0ed47c9) | **As strict.** The store had begun to ask. But so this simulation never passes over a bad disk; `TroubledNodesTest` and `weft faults` do |
| `PlannerTest`, a residual plan on the rack, after it had failed: its time is bounded against the plain plan's, in place of its busiest node against its mean (3e1d0c7) | **As strict about time, but evenness is no longer asserted.** It is no fault test. The reason given is true: in float32 the mean node went from 7.79 to 7.17 s and the busiest from 7.99 to 8.04 s, so the old bound of 1.1 met 1.12. When it was written, that bound allowed 8.57 s in float32 and 6.56 s in mixed precision; the new ones allow 8.28 and 6.42 s. With the stream left unrounded, the new test fails (1.194 against 1.19) and the old would pass. The busiest node's bytes are still bounded, for 400 and 1,000 nodes |
| `RestoreRulesTest`, rewritten for a restore that appears in one step | **Stricter.** The old test demanded that only the same backup could follow a broken restore, which was the bug. The new ones demand that nothing shows before the last commit and that no write is overwritten |
| `CredentialsTest`, a flood of guesses: the user signs in on her own connection, not from the guessers' origin | **Weaker on purpose, and the old one was wrong:** what it demanded let a guesser skip the hash. The case that it no longer covers is [an open bug](bugs/guesser-at-a-users-address-turns-her-away.md), with a test of its own |
| `CatalogOutageTest` gives its command a session, and `GuardedClusterTest` expects v2 of the backup protocol | **Stricter.** No assertion was loosened, and together they demand four more refusals |
| `HostileClientsTest` no longer expects a long `strpos` to be refused (de0aa6a) | **Stricter.** That limit was removed on purpose, and a far longer search must now stop when it is killed. Eight more spinning queries and one more kind of thread are watched |
| `EncryptedLinkTest` damages a stream in seven ways in place of two (b4d2388) | **Stricter.** It demands exactly the records before the damage, where any prefix passed. It forgives only the two bytes of a header that TLS 1.3 ignores |
| `ExecutorTest`: odd seeds of the keyed cases expect 2,000 keys in an example | **As strict.** The bits must still be the reference's, now also with divided lookups. Even seeds are as they were |
| `LoneGatewayTest` was rewritten, since a torn entry no longer stops the only gateway | **Stricter.** The old case tore a confirmed entry, and remains with the same demands. Three more kinds of damage were added, the refused log must be untouched, and no revision may be used twice |
| `RecoveryTest` frees a file and collects before the loss, and no longer recovers once all nodes have started | **Stricter.** Every assertion remains, and one was added. `weft recover` now fails when no gateway waits, so the old order was wrong. The reviewer moved its helpers to `RecoverableCluster`, unchanged |
| `weft faults` ignored the exit code of `weft recover`, which now fails when it changes nothing | **About as strict as it was, which is less than it looks.** `Rig.recoverCatalog` now throws for all but the command's two refusals. But its only caller waits in `Await.until`, which tries again after any exception, as it did on ad0d0f4c. So a crash of the command passes if a later try works, as it always has. The catalog must still come back in time |
| `StoreNodeTest`, disks that were replaced in turn and return together: the write must be readable once one stand-in folder is back, and not at once | **Weaker, and the old test is back** beside it, as a known bug. The old demand [cannot be met](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md), but it is what was promised, so the test was not wrong. The new one stays, since it also demands that the folders are named, and that nothing is given up meanwhile |
| `StoreNodeTest`, a collected file beside a lost manifest: the reader holds a pin that has lapsed, where it held none | **As strict.** Every real reader has a pin or a lease, and a new case covers the lease. The assertion is the same, and is made on two nodes. [The reason](bugs/collected-file-is-called-lost-beside-a-lost-manifest.md) is that a reader with no pin cannot be told from one whose file is truly lost |
| `Disk.flipBits` no longer spares `identity.json` | **Stricter.** As many files are hit, out of as many, though the shuffle picks others for a given seed. And either copy of the identity may now be hit, where only the spare could. It never hits both, after which a node [waits for an operator](../cluster/README.md#membership) by design. So did one whose format's digit was flipped to a higher one, which [is fixed](bugs/flipped-bit-passed-for-a-newer-format.md) |
| The checker's restored cluster makes no third copies, after [a false alarm](fault-campaign.md#the-check-of-the-second-release) | **As strict,** by a second reader of the record. No rule changed, and before `--break-restores` that cluster was too small to make any. The third copies of the cluster under test are judged as before |
| The checker counts no wait for a commit between one job's last commit and the request for the next (b7d6e959) | **No verdict changes,** since recovery times fail no run. It leaves out only time in which no job had been asked for |
| The training simulation's `StallWatch` counts a commit as progress, after seed 1104 with tags had failed | **The test was wrong, and the new one is as strict.** Replayed without the change, the job had finished its last iteration and was scoring its versions over a bad network. It committed at 61.6 and 72.1 s, and was called silent at 89.0 s, before even the 20 s after which a job must give a reason. The limit of 15 looks stays, and only a change of the model's latest version starts a new count. With a job's reasons hidden, the old and the new watch fail the same 4 of the suite's 80 schedules; with its commits also made to hang, the same 16 of 20, at the same moments |
| `CatalogRecoveryTest.aStumpThatHasLostItsMarkDoesNotPassForAWholeCatalog` chooses the segments that it deletes by their contents, after that case had failed in 7 of 19 runs | **The test was wrong, and the new one is as strict.** It deleted all but the first segment, and an early election ends that one before the history begins. The cut log was then no newer than the other gateway's whole one, so that going back was right. It now loses the damaged segment and all later ones, as it did whenever it passed. It passed 30 times of 30, and failed 6 of 6 without the fix |
| The store's simulation gives a removed gateway a successor, after seed 11 had failed | **The test was wrong, and the new one is as strict.** The store now removes a drained gateway that is down. In that seed this was the leader, and the simulated world holds no elections, so nobody led again and a third copy was never made. Limits, timing, workload and checks are unchanged. It caught three planted bugs, two of them about as often as before, and 2,000 further schedules passed |

The fixes of the store and of jobs changed these tests. Two cases of `LostDisksTest` waited for versions to give a lost segment up, which was the bug; they now back up without that wait, and one also restores, so they are **stricter**.
`tellsUnreachableFromLost` first runs a round of maintenance, and asserts the same: **as strict**. The store's simulation allows "lost" only while every holder is replaced, which is what the word means, and leaves dead disks out of its search for garbage
but not out of its count of copies: **as strict**. The training referee accepts a failure only if it names a file of the source or the encoding that was really destroyed, and the job is no longer stopped for it: **stricter**.
`Simulation.recover` dropped everything after any lasting refusal of writes, which was **too weak, and is repaired**: it now fails unless every storing node has replaced its disk.
`CronTimetableTest` expected a night without a run, which was the bug, and is **stricter**. `SimulatedJob` asserts nothing, and runs the same iterations as before.

From 16940ab to ae2af39, no other fault test had a limit, a timing, a workload or a seed changed. The others only gained cases.

The training simulation's referee was changed because a clone can now start with two versions, and a result that cannot be read is withheld also without a holdout (aeaab51a). Both reasons are true, but
the change was **weaker than it needed to be, and is repaired**: it excused any withheld job that was stopped, or in whose schedule any file had been destroyed, and let a clone start with any versions. Without a holdout, a job is now excused only
if it was stopped or timed, its result's last probe failed, and a file that it calls lost is one of that result's and really gone. No such job may publish a version that was never probed. A clone's only other version must be its best.
120 schedules of each kind pass, and every planted bug is still caught.

`RetryAdviceTest` was rewritten when `WriteOutcomes` began to witness real commits. It is **stricter**: each old assertion is still there, now over a transaction in a catalog rather than a call that only marked one, five more kinds of error must become `OUTCOME_UNKNOWN`, and a refused write must leave no row. Its case of a conflict now needs a commit that really failed, where the old one let any error outside a list pass, which was the bug.

Three tests changed with the limits on memory. `KeyedRehearsal` is **as strict**: only examples from the 3,000th on get large bags, and the bits must still be the reference's. `TrinoOverridesTest` is **as strict**: it reads one more table of its page, and still
demands that every replaced part is listed. The ambush of `HungryQueriesTest` had become **weaker**, although only its comment changed: the gateway now refuses that program, so nothing tested the nodes' watch over their own planning. A second ambush, which
the gateway must accept, does so again.

Three of those repairs were then read by someone who had written none of them. The referee is **stricter** than after aeaab51a: each excuse that is left implies the old one, except that a timed job may be withheld after a probe that really failed,
and two checks are new. It still lets pass a job without a holdout that publishes after a failed probe, since it asks only that there was one. `Simulation.recover` is **stricter**: it gained a check and lost none, though it asks only that all disks were
replaced, not that they went together. The repair of `Rig.recoverCatalog` is **as strict as ad0d0f4c, and no stricter**, for the reason in the table. No limit, timing, workload or seed changed in any of the three.

The planted bugs `doubled-firing` and `false-refusal` were fitted to the code around them (b52b8a7d). They are **as strict**: the lines that they add and remove, their promises and their runs are the same, and both apply, to the step that moves a schedule on
and to the one that follows a commit. The reviewer did not run them.

Four changes around models were read by someone who wrote none of them. The training referee (5d940040, a24f3df9) is **stricter**: a job without a holdout may publish only if its own gateway's last finished probe of the result succeeded,
where any probe, even a failed one, had been enough. No limit, timing, workload or seed changed. The two tests that replaced the known bug of the client's zone are **stricter**: the old one let a refusal or equal scores pass, and they demand a refusal
for its expression and twelve more, and equal scores for others. `OlderJobTest` is **stricter for jobs, but left `training_batch` untested**, which the known-bug test that it replaced had also covered; it became [a bug of its own](bugs/older-batches-are-listed-from-mended-rows.md), which is fixed and tested.
`no-fencing.patch` is **as strict**: one line of context follows a renamed variable, and it applies and removes the same line. The reviewer did not run that planted bug.

The simulation's `Taps` now keeps each strand's `ProgressWatch` apart, after seed 3000660 failed. That is **as strict**, and the old simulator was wrong: in a real process a scoped value belongs to one thread, so no save can stamp a gateway's watch.
No watch is nested in another, which the tap could not follow, and the referee, the faults and the seeds are the same. Its `World` only gained that map, a witness of probes, and two switches that are off in every schedule. The `World` of the state machine's tests gained slow saves,
and now lets a test delay the first opening, so the state `OPENING` is really reached: **stricter**. The store's simulation has not changed since 05eff8c7. The reviewer read these changes, and did not rerun that seed.

Two tests of attached folders changed with their fixes, and were read by someone who had written neither. `ServedFolderTest` asked which files a listing chooses for a table that has lost its versions. The fix no longer lists for such a table, and
`OtherPeoplesFilesTest.aTableThatHasLostItsVersionsSparesALaterOneInItsFolder` is **stricter**: it runs the drop, and demands that the table goes and that the later table's files all stay as they were. The swapped link in `LakeFolderTest` is **as strict**:
it now lets the write fail with an `IOException`, which is a right answer, and still demands that nothing appears outside. A write that always failed would pass it, but not `aNameIsPublishedOnlyOnce`.

That reviewer changed `RowSinkTest`, which demanded that every format refuse a `json` value with a key twice. [That was a bug](bugs/unload-refused-json-that-a-cast-makes.md). It now demands the refusal of a value that is too large for text, and `UnloadTest` demands that the other comes back. **This change awaits review.**

Two later changes were read by someone who had written neither. `RejoinRuleTest` is **as strict**: its statuses come from one builder, with the same values and assertions. `StoredCluster` now turns third copies off, which is **as strict**: none used to come
within the minutes of `UpgradeTest`, whose assertions are unchanged. No test gives an older release's version its third copy. The reviewer did so once with both old backups, and their scripts printed the same.

Two tests of folders of Parquet had demanded that a creation be refused during an unfinished drop, which [was a bug](bugs/dead-drop-left-a-marker-to-delete-by-hand.md). Someone who wrote neither read them and ran them. `aFolderOfParquetThatIsMadeDuringAnUnfinishedDropOutlivesIt` is **stricter**
than the case that it replaced: the drop is held at the same request, and the table must now be confirmed first and keep its row through that deletion and a rival's commit. `aSlowWithdrawalTakesNoConfirmedFolderOfParquetWithIt` is **stricter** in the same way: its holds are unchanged, and its table is now made before the held deletion, where it was made after it.

The catalog's changed tests were read by someone who had not written them. `InterruptedCatchUpTest` had been deleted, rightly in that no real catch-up copies a log, but its replacement looked only at the catalog and was **weaker. It is repaired**: the test is back, breaks off a real catch-up
in a cluster with a store, and reads the file. The test of three old disks is **as strict**: it fails on any stale answer as before, and ends when the doubt is logged rather than after 18 reads; the time after that has a test of its own.
The test of a move is **stricter** in that one gateway is behind, one comes late and all restart. It may repeat `weft recover`, since it cannot tell when the last gateway listens; a single run was tried separately and was enough.
The correction of `FailedStepsTest` is **as strict**: the old wait gave a hundred changes and all their failures the patience of one, and the test had cut a leader off before the others had caught up, which is [a known bug](bugs/restart-with-a-gateway-down-stops-the-catalog.md) with its own test. No assertion went.
The test of a hanging image is **stricter**: it adds a change that every gateway must wait for, and demands the same.

Three tests of SQL changed with its last fixes. `WriteOutcomesTest` is **as strict** where it replaced its known bug: the old case let a settling succeed in the midst of a commit and asked that the commit be undone, which no foreign storage can do, while the promise
is only that nothing commits after a settling that succeeded. The new case demands that the settling fail until then. `FarDatesTest` is **stricter**: each old comparison is among its forms, with a constant at least as far out, and is now asked as a column too.
`DifferentialTest` keeps its seeds and its check but draws other statements, so it is **wider, not the same**; what the old draws had found is kept in scripts. By reading, its verdict does not vary: rows are sorted, finite doubles are halves and sum exactly, the two zeros
are printed alike and nothing divides by them, and each `LIMIT` and frame of rows is ordered by all that is used.

The tests that changed with the exact numbering of copies were read by someone who had not written them. `RepetitionTest` went with the estimate that it tested, and its successor in `CourseOfTrainingTest` is **stricter**: it divides ten copies among 40,000 rows on real nodes,
where thirty had only to be noticed. The known bug of large vectors looked at a query's text, and `SamplingTest` is **stricter**, since it measures what is read. The test of slices is **as strict**. The two on an older release's batches are now three that each test one link,
and are **as strict** except that none of them plans a real query; that was [run by hand](bugs/equalities-with-a-null-passed-for-plain.md).

The planted bug `changed-source` [was missed](promise-checks.md#the-planted-bugs), because its `UPDATE` has no client, and a write now commits only while its client listens. The patch gained a hunk that lets such a write through.
Someone who had not written that found it **as strict**: the planted write, the promise and the run are the same.

The tests that changed with the last fixes were read by someone who had not written them. Those of a copied Iceberg table, of a creation beside its rival's drop, of a guess during an outage and of equal values are **as strict**.
The three tests of records in `WriteOutcomesTest` are **stricter**, since they check both sides of the 15 minutes. `aCopyWhoseGatewayDiesLeavesNoTableAndCanBeMadeAgain` is stricter in that the table is made again without deleting its folder,
but **no longer asks that no stray file stays** in an Iceberg folder, since [those now stay on purpose](bugs/drop-deleted-the-data-of-an-unlisted-lodger.md).

The tests that changed with merging, history by age, small groups, shared results and answers from manifests were read by someone who had not written them. Nobody else has read the repairs yet.

| Change | Verdict |
|---|---|
| `LocalCluster` has a retention of 0s, where it had a day | **Stricter about losses,** since no kept copy can hide one. But it was **narrower, and is repaired**: the tests that kill, wipe and drain nodes no longer met a user's default. `DurabilityTest` has a day again |
| The long night lets appends explain five times their bytes, and three blocks for each version | **Weaker, and is repaired.** On one node, 960 of the night's appends made the live files grow by 11.8 MB and the allowance by 19.3. In three copies that is 1.4 MB a minute to spare, so a leak of 0.6 would have passed. `VersionFiles` now counts the blocks of just those files that some version names, and the formula only caps that. Replaced pages and folders, about 0.17 MB a minute, count against the unchanged limit of 0.5. No night has been run with this |
| `takesBackTheCopyOfALeaver` runs 15 schedules with ambushes, where it ran one seed | **Stricter.** They hold 192 ambushes, and twice a leaver is brought back. If no kept copy is ever taken back, 2 of the 15 fail |
| `StoreLedger` notes a move that left no copy after each transaction, and forgets strikes one by one | **As strict, after a small repair.** The excuse still needs a retention, a strike on every holder, and a kept copy. Only strikes on sound copies now count. But one on a node that had left outlasted the file's repair, so the old condition for forgetting is back beside the new ones |
| `count`, `min` and `max` read no files | **Weaker in `BackupTest`, and is repaired:** it only counted the tables that were written during the backup, and now fetches their rows. Its old version and `MountedDiskTest` had been changed to `count_if` already. The other fault tests that we found add a sum, a checksum or groups, or count a model's history, which is still read |
| `optimizeOutlastsASilentWorker` no longer asks for a second attempt | **Weaker, and is repaired.** Its table gave few steps, and each goes to the paused worker only one time in three. A table of 25 partitions now comes first |
| `Sql.connect` shares no results | **As strict** for what was tested, but nothing tested sharing under faults. [The checker's new clients](promise-checks.md#with-merging-history-and-shared-results) do |

A second reader checked these too, by reading:

| Change | Verdict |
|---|---|
| After healing, the notice of a former member may stay in a backup's target. Seed 8 had failed on one | **Narrowly weaker, and the test was wrong.** That node may only be paused, so no rule can drop its notice safely. A backup that needs such a file is refused until an operator deletes the notice |
| `FeedFaultsTest`'s 8-bit model is larger than scoring's cache again | **Stricter,** though nothing asserts that size. It no longer clones a model to 8 bits |
| `WorkerLossTest` merges 25 partitions beside a paused worker | **Slightly weaker, and not repaired.** Nothing asserts that a step reached that worker |
| The long night counts the files that versions name | **About as strict.** A file that was named once and then collected would still excuse growth |
| `BackupTest` and `MountedDiskTest` fetch rows where they counted them | **Stricter,** and as strict |

## Tests that failed only now and then

At 05eff8c7, `TrustingClusterTest.aRequestForAForeignNameIsRefused` failed on a quiet machine, after passing on busy ones. It had one gateway refuse requests, and at once looked for them in the audit log of another.
A gateway writes its events four times a second, and the others can copy only what is written, so the test passed only where its own requests were slow. We sent 60 such refusals by hand: 32 were missing at the first look, all had
arrived within 0.6 s, and none had been skipped for the rate. That is what [the page on security](../docs/security.md#the-audit-log) promises, so the test was wrong.

We then read every test that had been added since ad0d0f4c, and repeated those with threads or processes on four very busy cores. That found two faults of the system, [a check that came too late](bugs/slow-check-put-off-the-next.md)
and [a deadlock](bugs/replica-that-closed-itself-never-came-back.md), and these faults of tests.
Someone who wrote none of these changes read them, and found each old test wrong, the first new one **stricter** and the others **as strict**. No limit, workload or seed changed.

| Test | What it hoped for | Now |
|---|---|---|
| `TrustingClusterTest`, a foreign name | That another gateway already had the line. It failed | It waits for all four lines, where one was enough |
| `GuardedClusterTest`, the audit log | The same, for two lines of the third gateway. It was not seen to fail | It waits for the same lines that it demanded |
| `GatewayDiskTest`, an image that hangs | That no gateway had applied the last change before its image. One that has rightly goes on answering. It failed once in about ten runs | One more change follows the first failed read. The reads that must then fail are as many |
| `TestCluster` | That no other test took its ports while its nodes were stopped. It was not seen to fail | `TestPorts` claims them until the test ends |
| `LostDisksTest`, a lost best version | That no third copy of that version was under way. It was not seen to fail | It first waits for the third copy of the latest |
| `OperatorTest`, a taken port | That a node gets as far as its port within 30 s, after which it rightly prints a second line. It failed twice on busy cores | That line is allowed, but only if the start really took so long, as the reviewer demanded |

At a77b0936, `HostileClientsTest` failed on a quiet machine, and then in three of eight runs side by side. That was [a fault of the system](bugs/forgotten-statements-held-memory-for-planning.md). With its fix, that class ran five times side by side,
and so did `FullHeapTest`, `HungryQueriesTest`, `WideValuesTest`, `SmallNodesTest`, `StuckWorkTest`, `UnattendedTest`, `TroubledNodesTest` and `LostDisksTest`. None failed. Copies side by side found in seven minutes what reading had missed.

The new tests were later read once more, and most of those on real processes were run with all clocks and time limits slowed two or three times, by a preloaded library. That makes a busy machine look like a fast one, on which a client outruns
the system's timers. No test failed for that reason, but `FullRegionsTest` showed [a fault of the system](bugs/spare-regions-were-too-few.md), and is unchanged. By reading alone, the hoarder of `FullHeapExitTest` could be relieved in the last moments of
its filling, fill the heap again before the next look, and so be ended. It now offers its memory only once it has filled the heap. A reviewer found that as strict: a relief that is asked for
earlier waits for its thread, and both cases keep their exit statuses.

Repeating `CatalogRecoveryTest` on busy cores showed two more faults of the system, and changed no test. One is [a won election that was taken for a failed disk](bugs/won-election-was-taken-for-a-failed-disk.md). The other is that a closed node's last
probe of its disk could still make its file, so that twice the node's folder could not be deleted. Closing now waits up to 5 s for that probe.

`RunningClusterTest.concurrentUpdatesLoseNothing`, which is older than these fixes, once counted 69 for 70. Nothing was lost: the log showed that one update had been refused, since one of its reads got no answer for 5 s, and the test dropped that exception.
It now reports it, and still fails for it. We found no lock that the read could wait long for, and infer that its JVM was starved. Linux shares the processors among sessions. Each node has one, but 27 JVMs of the suite shared one, among them that of the `cluster` module
with four clusters inside. The parts without real processes now have a session each, and that class no longer runs beside the tests of faults. No limit or workload changed.
A reviewer who did not write this read it and the log. The test is stricter than before, since any refusal now fails it, and a part's exit status and the clean-up still work through `setsid`. But the cause is not shown, and the change only takes load away.
The log has a follower whose last call to the leader timed out, and no word of what the leader was doing; the other clusters of that JVM went on logging meanwhile. Reading found no fault in the product, only little slack: a follower's readers share one call at a time,
so four slow calls in a row use up their 5 s. If the test fails again on its own, suspect the product.

Surefire used to hand the classes of one large part to five JVMs as they became free. So which classes shared a cluster, and in what order, changed from run to run, and a run that passed said little about the next.
Each package is now a part, and runs its classes in the order of their names.

The fault `hostile-clients` now also sends three of the statements in `Excess`, which are those that once ended a node or stopped other users, and lasts until they have been sent in full, for at most 45 s. They are drawn after the two attacks and from
the fault's own random numbers, so a seed gives the same faults, victims and attacks as before. No test of the suite and no planted bug uses that fault. Left out are the replacing of a catalog's key, which only `admin` may do, and silent connections to the ports between
nodes, which are no statements. `FullHeapTest`, `WideValuesTest` and `WideForeignRowsTest` share `SmallestNodes`, which asserts all that each did, and three cases of `HostileClientsTest` share one wait for a paused thread.

Somebody else then read those changes. `hostile-clients` is **stricter**: it sends its two attacks as before, lasts at least as long, and no rule was loosened. Nothing checks that an excess was sent in full, which is only printed. The reviewer did not run it.
`SmallestNodes` is **as strict**. So are the three cases of `HostileClientsTest`: two wait for the same signs as before, now on any node, and the third, which was expected to fail, must now find its thread asleep within the function.
`HungryQueriesTest.soDoesOneThatOnlyTheNodeMeets` is **as strict**: the gateway now refuses its old program, and the new one must meet the same assertions, among them that the gateway accepted it.

The long night's new check of the disks (6590de52) replaced one that counted two copies for three and knew neither log, and so could never pass. It was **weaker than it needed to be, and is repaired**. It judged the catalog's whole folder by the rise of its peak,
which can understate a leak by nearly half, and it added the audit log's unused allowance to the 0.5 MB. Now only the log's segments count by their peak, no node may hold over 7,000 entries in them, and the audit log may not exceed its allowance at all.
Someone who did not write the repaired check then tried it, and found it **as strict as it claims, and able to fail**. They gave it 24 minutes of readings from a night without faults, which passed: the disks grew by 1,113 kB a minute, of which appends explain 824, the audit log by 149 of its 288,
and the catalog's log held 3,836 entries. Then they added four planted leaks to those readings, one at a time, as real files: 600 kB a minute in the store, the same beside the log's segments, 300 kB a minute in the audit log, and a log that is never cut. Each broke its own rule and no other.
**But that night as a whole, of 55 minutes, failed this check:** 1,690 kB a minute, of which appends explain 838. Its first half ended before the catalog's log was first cut, so the log's peak rose by some 12 MB, or about 450 kB a minute. The rest would have passed.
A night of 85 minutes with faults failed it too: 1,458 kB a minute, of which appends explain 812. The log peaked at 35 MB before its first cut and at 57 before its second, which alone counted as 500 kB a minute.
So the check needs a night whose first half holds the second cut, which came after 60 minutes. None of two hours has been run with it.

A last reader, who ran nothing, found that check **looser in total** than the old one, for good reason: it allows the third copy, whole blocks and the audit log. Its 800 bytes for a statement are generous against the documented 300 for a line.
The same reader found `RowSinkTest` and the last change to `WriteOutcomesTest` **as strict**, and so is `SmallestNodes` without its query of `tpch`, compared with the tests that it replaced. That query had shown [a bug](bugs/sample-text-is-outside-the-nodes-memory.md), which has a test of its own.

At 6f87bc74, `TroubledNodesTest` failed once. That was [a fault of the system](bugs/gateway-with-a-bad-disk-was-given-rows-to-write.md), which a statement's restarts had usually hidden.

## A profile that went missing

At 5d1a23f, under load, `TrainingPromisesTest.anyLayoutAndCommitIntervalInTwoRuns` failed once for the `data` layout on three nodes. The
bits were right, but `EXPLAIN ANALYZE` showed arithmetic on only two. The driver's log showed that all three had taken part. A node
decided whether its report should carry its profile, and then gathered the report's news, in two steps. A replica holds none of the
state, so it saves its share in microseconds, and that news could slip in between: the job then ended without its profile. `ProgressReporterTest`
met the gap after 187 tries, and the two steps are now one. The first test is unchanged.

## An hour's run

Every test and benchmark lasts minutes, and the job lasts a night. So we ran one job for 54 minutes (9d426992, five local nodes of 2 GB, by hand):
four hidden layers of 256 with Adam, which made 512,618 iterations, while a client sent three reads and inserts a second and one worker was
killed and restarted every three minutes. None of the 10,098 statements failed, and the model got a third copy every six or seven minutes, in 23 to 168 ms.

| Of the nodes that were never killed | After 9 minutes | After 54 |
|---|--:|--:|
| Live heap, gateways | 81 to 83 MB | 103 to 105 MB |
| Live heap, worker | 60 MB | 51 MB |
| Resident, gateways | 580 to 605 MB | 610 to 664 MB |
| Resident, worker | 406 MB | 455 MB |
| Open files, gateways | 375 to 385 | 370 to 376 |

Resident memory crept up by about 1 MB a minute, and an hour cannot tell whether that stops. What the run did show was that bans were never forgotten:
after its seventh death the worker was barred for 21 minutes. They now lapse after half an hour without a fault.

## A long night

[`weft bench night`](runs-on-one-machine.md#a-long-night) makes such a run repeatable. During its first run (8a771ee) we took the JVM's own account of two gateways' memory every five minutes, and counted one's live objects twice, 37 minutes apart.

**That run failed three of its checks.** The resident memory of the two nodes that were never restarted grew by 2.9 and 1.8 MB a minute, against a limit of 0.5, and the disks grew by 0.97 MB a minute, of which
appends explain 0.37. We have not looked into the disks. Through 29 faults, every fingerprint that was compared equalled the quiet run's, threads and open files stayed flat, and none of 14,438 checked answers was wrong.
Eight appends lost their gateway and got no answer.

The creep of memory has three parts, and each has a bound.

| Part | What we saw | Its bound |
|---|---|---|
| Compiled code and classes | From 281 MB after five minutes to 315 after 85, in two spells with a flat 40 minutes between. Statements with new constants added 19 classes a minute | The JVM's code cache, and Trino's caches of compiled expressions. Those now hold 1,000 each, and not 10,000 |
| Live objects | From 130 to 152 MB, or 0.6 MB a minute. Nearly all that we could name was in caches: manifests that appends had replaced, vectors, compiled expressions, and the catalog's outcomes | Each cache's size. Those of files would have taken hours to fill with dead ones, so they now forget what has been idle for ten minutes |
| The heap's size | It moved between 617 and 893 MB, up and down. The serial collector lets the old generation grow with garbage before it collects, and then gives back only some | The heap's limit, a third of the node's memory |

We tried the two changes on one node, with two inserts and two lookups a second. From the 12th minute to the 20th its live heap went from 114.6 to 117.7 MB before, and from 114.1 to 113.9 with
idle files forgotten. After 12 minutes it had 2,980 generated classes, and 240 more each minute; with the smaller caches they levelled off at about 2,100. No whole night has been run with these changes.

The last part is ten times what the benchmark allows in an hour, so its verdict on resident memory depends on where the collector happens to be. We left the limit as it was set beforehand.

**A second whole night failed too, on resident memory alone.** [It ran](runs/20270105T163939-night-05eff8c-dirty.json) on what became 6590de52, with the first one's seed, 105146, with both clusters on four cores that other work also used at times, and with the JVM's account of its memory switched on.
The two gateways grew by 2.3 and 2.7 MB a minute, although that build collected their old objects every three minutes. [The bug is open](bugs/resident-memory-creeps-through-a-night.md), and its file has the trace.
Their threads went from 253 to 257 and from 256 to 247. Through 29 faults, every fingerprint that was compared equalled the quiet run's, up to version 75,836, and none of 14,438 checked answers was wrong.
The disks grew by 0.91 MB a minute, which appends and the audit log explain. That verdict is of the new check of the disks before it was tightened.

**The heap has since been held level,** and [the bug's file](bugs/resident-memory-creeps-through-a-night.md) has two shorter nights with that change. One of them had no faults, so that we could watch **a worker**. Its heap found its size in the first ten minutes.
In the three quarters of an hour, the medians of its resident memory were 1,320, 1,383 and 1,395 MB, so it gained 0.8 MB a minute at the end. About half of that was compiled code and classes. Its threads stayed between 119 and 127 after the first minute, and its open files between 301 and 312.

**A third whole night failed on one check.** [It ran](runs/20270106T071856-night-a84f818.json) on a84f818c with the same seed, and each cluster had four cores to itself. The medians of gateway 0's resident memory in the four half hours were 1,608, 1,621, 1,625 and 1,702 MB,
which counts as 1.3 MB a minute. Those of gateway 2 were 1,583, 1,718, 1,773 and 1,658. Their sum grew by only 21 MB from the second to the last, which fits the job's share moving between them, but we did not measure that share in this run, and the verdict stands.
Threads, open files and disks passed. Through 29 faults, every fingerprint that was compared equalled the quiet run's, up to version 95,807, and none of 14,437 checked answers was wrong.

**A fourth night kept its memory level, and failed on the disks.** [It ran](runs/20270108T213521-night-cd8e06d.json) on cd8e06de, with the same seed, faults and limits. It had four cores and its quiet run two, on a machine whose other cores were overloaded.
Through 29 faults all 30 fingerprints were equal, up to version 86,751, and none of 14,437 checked answers was wrong. The gateways' resident memory grew by 73 and 0 kB a minute.
By the JVMs' own account, compiled code was level after half an hour, and classes gained 3 MB an hour. That fits our guess that the third night had measured the job's share, which a job now keeps after a fault. One run does not prove it.

The disks grew by 1,349 kB a minute, of which appends explain 822. The rest is 527, and the limit is 500. One gateway's `kept` folder held 7,459 manifests that appends had replaced, or 30 MB, and three such copies are more than that rest.
They are [kept for a day](kept-files.md) on purpose, which the check did not know. The verdict stands. The check now counts the files that a table's history names, but no night has run with that, or with merging.
The job needed 57 attempts, nearly half of them to take a node in again, since its model embeds keys.

**A fifth night failed on the disks, and on one gateway's memory, threads and open files.** [It ran](runs/20270109T011221-night-1a0d90f.json) on 1a0d90f7 as the fourth had, and was the first with merging, history and balancing.
All its fingerprints were equal, and none of 14,437 checked answers was wrong. Gateway 0 grew by 1,837 kB a minute, from 244 to 269 threads, and from 337 to 379 open files. We have not traced that. Gateway 2 was level.
The disks grew by 20 MB a minute, of which appends explain 3. [The balancer had chased the job's files](bugs/balancer-chased-a-jobs-files.md), which is fixed. No whole night has run since.
It will probably still fail there, since the moves that follow a wiped disk also leave copies that are kept for a day.

**A sixth night kept its disks within the limit, and failed on memory.** [It ran](runs/20270109T104754-night-377fade.json) on 377fade0 with the same seed, on four cores of a busy machine. Its bits equalled the quiet run's, and none of 14,437 checked answers was wrong.
Gateway 0 grew by 2,361 kB a minute, from 241 to 273 threads, and from 335 to 380 open files. Gateway 2 grew by 790 kB a minute.
Samples show that threads rise and fall with a gateway's role, as leader or as a job's driver. Over the whole night compiled code grew by 450 to 750 kB a minute, mostly in the first quarter, which is not judged.

**Gateway 0 made one step, and did not creep.** For an hour it neither led nor trained, at about 1,510 MB, 240 threads and 335 files. Within a minute of taking the lead it did both, and stayed near 1,630 MB, 273 and 380.

| Part | What it added | Outcome |
|---|---|---|
| A share of the job, which it should have had all along | 15 threads, and about 100 MB | [A cause is fixed](bugs/spare-was-judged-by-its-old-speed.md), but [it still happens](bugs/job-leaves-well-nodes-idle.md) |
| Idle connections | Most of 45 sockets | [Fixed](bugs/idle-connections-outlasted-their-burst.md) |
| The leader's services | 12 threads | They belong to the role |
| Native buffers, from fault to fault | Up to 20 MB | [A cause is fixed](bugs/scratch-of-ended-threads-piles-up.md) |
| Memory outside the JVM's account, probably the job's pool, and new code | 40 to 80 MB | [The pool's part is fixed](bugs/node-keeps-the-memory-of-its-largest-share.md) |

Two short nights with a fault every 70 and 80 s, stopped after four and ten minutes, showed no drift of threads or sockets on gateways or on the worker. Neither left the job stuck on two nodes.
We first guessed that a spare at half speed was enough for that, but the planner still takes it. We also suspected oneDNN's code, which is bounded at 51 shapes.

## What the fixes cost

ad0d0f4c and a77b0936 ran in turn, three times each, on eight cores of an otherwise idle AMD EPYC. Both benchmarks were shorter than their defaults, and `desk` had a smaller table.
An earlier attempt gave no figures: it ran both in one command, and all six runs met the limit of 260 s that we had set for each.

    taskset -c 0-7 ./weft bench desk --seed 31 --seconds 60 --megabytes 40
    taskset -c 0-7 ./weft bench analysts --seed 12 --seconds 60

| Median (range) | ad0d0f4c | a77b0936 | Ratio |
|---|--:|--:|--:|
| `desk`, samples a second over the whole statement | 1,490 (1,474 to 1,532) | 1,316 (1,260 to 1,325) | **0.88** |
| `desk`, steady | 1,732 (1,634 to 1,813) | 1,491 (1,468 to 1,539) | **0.86** |
| `desk`, seconds of arithmetic in an iteration | 1.76 (1.76 to 1.87) | 2.04 (1.95 to 2.09) | **1.16** |
| The peak, measured before each run of `desk`, in GFLOP/s | 683 (629 to 713) | 682 (669 to 701) | 1.00 |
| Lookups without training: p50, ms | 42 (39 to 43) | 42 (42 to 46) | 1.00 |
| Their p99 | 714 (669 to 825) | 773 (687 to 783) | 1.08 |
| Lookups beside training: p50, ms | 42 (41 to 51) | 46 (45 to 46) | 1.10 |
| Their p99 | 957 (833 to 1,420) | 1,514 (1,073 to 1,524) | 1.58 |
| The analysts' training job alone, samples a second | 5,254 (4,836 to 5,321) | 4,441 (4,143 to 4,695) | **0.85** |
| The same beside the analysts | 4,177 (3,381 to 4,336) | 3,867 (3,708 to 4,245) | 0.93 |

**Training is 12 to 15% slower.** Where a ratio is bold, the ranges do not overlap. Most of the loss is in the arithmetic. [Safepoints in counted loops](bugs/one-function-froze-the-node.md) cost up to 4% when
the products were timed alone; whether they also explain the rest was not traced.

After the last fixes, `desk` ran again in the same way, on another such machine. Its first run on c4f6eefd was much the slowest. The analysts' benchmark was not repeated.

| Median (range) | ad0d0f4c | c4f6eefd | Ratio |
|---|--:|--:|--:|
| Samples a second over the whole statement | 1,749 (1,608 to 1,895) | 1,607 (1,393 to 1,660) | 0.92 |
| Steady | 2,028 (1,850 to 2,054) | 1,808 (1,553 to 1,808) | **0.89** |
| Seconds of arithmetic in an iteration | 1.61 (1.60 to 1.72) | 1.72 (1.68 to 1.90) | 1.07 |

The lookups' ranges overlap. But beside training, all three new runs missed the target of 1 s for the p99, where one old run did. No answer was wrong. In one run of ad0d0f4c, eight appends failed and were told to retry.

## A row pattern ended a gateway, once

Of two runs of the suite on nearly the same code, one failed `HostileClientsTest.aRowPatternThatWouldFillTheHeapIsBlamed`, for `A{2000000000}`, on db05d0ce. The gateway said that its heap was full and ended, and nine later cases failed with it.
Its last full collection had left 539 MB, which is less than it had survived seconds before. [The cause](bugs/hungry-planning-filled-the-heap-in-one-step.md) was a list that grew in one step.

## Two changed fault tests, read by someone who changed neither

- **`GroupUpkeepTest` is as strict.** When the floor of the repair pace went from 32 to 16 MB a second, its window for 16 MB went from 400-500 to 900-1,000 simulated ms. It is as wide, it still ends exactly at bytes over pace,
  and the old pace would fail it. The workload and the check that last copies come first are the same.
- **`WorkerLossTest` had become weaker.** Merging left Trino's tasks, so the check for a second attempt went, and the test would have passed had no step met the paused worker. Only odds stood in for it: each of 25 steps draws
  one of three workers. Nothing showed such a step from outside, so the gateway now logs one that gets no answer, and the test demands that line for the paused worker's port.

**The write-off's test in `TableCommitterTest` is stricter, and has its old check back.** It had asked that no earlier version keep a record in the catalog. When write-offs began to keep the whole versions, it asked instead that just version 1 be kept. A second reader made the write-off keep a version with a lost file: the new check failed, and the old one passed, since it does not see pages. The old one still holds, so the test now has both.

## The catalog's changed fault tests, read by someone who did not change them

These changed with [the cures for needless stops](serving-with-the-nodes-that-are-up.md).

| Change | Verdict |
|---|---|
| `aVoucherCountsOnlyOnceItHasPromised` replaces the test that all of the core must answer | **As strict.** Both guard against a leader that counts a forgotten acknowledgement, and the new rule also covers one outside the core. But the old rule was a pure function, and the new one rests on the order of calls, which nothing tested. `RejoinerTest` now does, and [failed](bugs/restart-left-out-logs-by-stale-answers.md) |
| Three controls begin their searches at later seeds | **As strict.** Each must still fail within 2,000 seeds, at one that passes under all the rules |
| Seed 8705 replaces 34676 among the stops after a dropped branch | **Weaker, and is repaired.** The test asked only for a recovery. On bcc05fe3, 34676 reached that stop, and 8705 does not. Nor did 5486, even then. The test now demands that very stop, with 4845, 49482 and 68574, and the other two seeds stay as stops between two branches. The search ran 76,000 ordinary schedules, of which four reached it and none failed |
| `TestCluster.stop` drops the farewell | **As strict.** A stop leaves no word, as before, so the tests that use it for a kill meet the same rules. It also means that `GatewayChaosTest` never meets a farewell |
| `Manual` needs both the old witnesses and the new, while a panel is only logged | **Narrower than the manual,** which does not say so. That is [the known issue](bugs/some-stops-cannot-be-told-from-a-loss.md). It does not excuse a keeper that names dead seats, since the promise is judged before the keeper acts, and that control fails |
| `Manual` asks five gateways for five of seven | **Right.** It is the manual's own sentence |
| `Manual` promises nothing if two gateways are rejoining, also outside its set | **Right,** by the manual's rule to restart one at a time. It takes "rejoining" from the product's gate, so it would excuse a gate that is wrongly slow. It also demands no service after a farewell, which only `AbsentGatewayTest` does |
| The jury's schedule counts a jury that was odd when the snapshot was taken | **Right.** The assumption is about every jury since then. The control without that limit still loses a change |

`Manual` is new, so no correction of it has weakened an older test.

## Changed tests of drawing and publishing, read by someone who changed none

None is a fault test.

| Test | Change | Verdict |
|---|---|---|
| `StagedSourcesTest.idsThatManyRowsShareAreNotDrawnBy` | The job must feed the busy id, where it had to fail | Justified, and stricter in that. **But it had lost its job after the refit,** which is back |
| `VerdictsTest`, a sliding average | Its row has gone | Justified: it demanded the bug. Two new rows demand the opposite |
| `VerdictsTest`, a view with a new filter | It is no longer published | As strict, and it records a cost: the refit is sound. Two other views must still be published |
| `VerdictsTest.aRefittedVersionIsImportedByAModelOfItsOwnDefinition` | 300 iterations for 20, and a `PUBLISH` | Justified, since a class goes. The scores must still be equal, and the copy's job be published |
| `ChangingModelsTest.viewsReturnAClassThatIsLongerThanAllBefore` | A `PUBLISH` | As strict for views. It no longer shows that a night with a common new class is published, which it now is not |
| `feed/encoding.sql` | It names the version | The same answers are expected |
| Three scripts of models | They expect the row of `RESTORE VERSION` | Stricter |
| `DerivationsTest` | It calls the comparison that replaced the deleted one | The same two failures, with the same meanings |

## The test of a long early iteration, read by someone who did not change it

The nodes of `JobStateMachineTest.anEarlyIterationThatTakesFarLongerThanPlannedEndsAtLast` now report no arithmetic. **That is justified, and as strict.** With arithmetic, its six discarded attempts were [the bug](bugs/slow-iteration-was-begun-again.md), and another test now demands one attempt there.
The 40 minutes and all assertions are as they were, and the old rule for giving up never looked at arithmetic, so the doubling is tested as before. The case is real too, since only finished products are reported.
Nothing tested arithmetic that goes on for long and then stops. `JobStateMachineTest.aSlowIterationIsGivenUpAMinuteAfterItsLastArithmetic` now does.

## More schedules with sick nodes

`keepsThemWhileNodesAreSickOrAway` failed on d4cf0914 with every promise kept: none of its 20 schedules any longer had a node take tiles over, which it demands as proof of its reach. With 4219f97a taken back, which measures spares again, it happens four times.
It now runs those 20 and 80 more, with the same assertions, and counts 23 takeovers. A second reader found its promises checked more strictly, and that proof of reach looser. A second reader also found `StallWatch` weaker than before, since it ignores a job's silence during scans. That is not mended.

## The seventh night

[It ran](runs/20270109T162636-night-a879f6d.json) on a busy machine, in a commit that was not kept, with the fixes to spares, connections and scratch, of which the last has since been taken back. It failed, since one gateway's memory grew by 551 kB a minute; the other's grew by 278.
Threads, open files and disks kept their limits, and no answer was wrong.

## The eighth night

[It ran](runs/20270109T203510-night-e2a7d66.json) on a busy machine, on ae213a6a with the fixes to scratch and to the pool's pages, in a commit that was not kept. It failed: one gateway's memory grew by 1,600 kB a minute, while the other's fell by 49. Threads, open files and disks kept their limits.

That gateway did not creep. It rose by 60 MB in the 41st minute and by 85 in the 105th, each time just after a fault of another node, and was level in between.
To see what such steps are made of, a night of 22 minutes with a fault every minute ran on bb4019ec, and the JVMs' own account was read every 20 s. It failed too, with 1,963 and 5,827 kB a minute, in quarters in which code is still being compiled.

| Part | On the two gateways, in MB |
|---|---|
| The heap | 719 and 899, from the first reading to the last |
| Compiled code and classes | From 230 to 282, and from 210 to 288. The second gained 28 in the minute in which it took on more threads, as a leader or a job's driver does |
| The JVM's native buffers | Between 18 and 77, and lowest between two attempts of the job |
| Outside the JVM's account, where the job's blocks are | Between 107 and 242, with swings of up to 92 from one reading to the next |

So the night allows 30 MB to a sum of which one part swings by three times that. We found no leak to mend, and changed neither the limit nor the measure. No ninth night ran, since a pass without a fix would show only luck.
A measure that leaves out the job's own memory would be the next thing to try, with a second reader.

## The ninth night

It ran with the seed 105146 on four cores of an overloaded machine, and with [the bound on native garbage](bugs/cursors-left-native-memory-to-the-collector.md), but without most other changes of format 5. It now judges the live heap and the direct buffers too. **It failed on two checks.**
None of 14,437 checked answers was wrong through 29 faults. The starved quiet run managed seven comparisons, all equal, up to version 83,400. We ended it before the last, so `runs` has no record.

| kB a minute, of 500 allowed | Gateway 0 | Gateway 2 |
|---|--:|--:|
| Resident memory | 229 | **1,397** |
| Live heap | 264 | -418 |
| Direct buffers | -27 | 53 |

The disks grew by **574** beyond what appends explain, which we have not traced. Threads and open files kept their limits.

**It is not the heap.** A review had guessed so, from a shorter run. We read the JVMs' own account every 20 s, and their heaps stood at 891 and 711 MB in every reading that we looked at, from the tenth minute to the end. Gateway 2 stayed near 1,420 MB for 100 minutes, and then gained 100 in ten.
Of that, 90 lay outside the JVM's account, where the job's blocks are. That fits a larger share of the job, as the other nodes were starved by tests that had just begun, but nothing measured the share.
The next step is a metric of what a job holds, and a night on a quiet machine. The one with `--threads 4`, which has a large node's collector, has not run.

## Before the tenth night

Two nights of a few minutes ran on busy cores, with the kernel's map of two gateways read every 15 s, and the files on the disks sorted by kind.

**The disks had two faults of the balancer's.** It [chased small appends](bugs/balancer-chased-small-appends.md), and its leavers [kept the job's files](bugs/leaver-kept-dead-checkpoints.md). Both come and go with the balance of the nodes, which fits a check that
passed on some nights. The ninth's disks are gone, so we cannot show that they caused its 574. Logs took 12 kB on the node that we looked at, and the catalog's log and the audit log are judged apart.

**The steps of memory are the job's share.** A node now reports what it holds for models, as `weft_model_memory_bytes`. In one reading it gave 27 and 48 MB of blocks and 33 of examples, where the kernel had 28, 47 and 32.

| Part of a gateway | MB | Whether it comes back |
|---|---|---|
| The job's blocks | From 0 to 106. One node went from 30 to 106 in the 15 s in which another went from 45 to 0 | With each attempt |
| The job's examples | 32 on a node that trains | When it is left out |
| Malloc, without the examples | 155 to 200, of which one trim gave back 35 | Every 30 s |
| Stacks | 25 to 32 | They follow the threads |
| Direct buffers | 3 to 13 | `DirectGarbage` bounds them, and a `RunCursor` holds one row of them |

So a gateway that is left out as slow, or takes over from one that is, moves by 50 to 140 MB, where the night allows 30. That is no leak, and it could as well hide one: the third night had one gateway at 1,347 kB a minute and the other at -1,003.
The system could hold that level only by touching the memory of the largest share on every node, which would waste it. **So we replaced that rule,** with three that keep its limit of 500 kB a minute.

| Rule | What it catches |
|---|---|
| A surviving node's resident memory, less the job's blocks and examples in the same reading | Every leak outside those two, even while the node's share shrinks. Scratch and cached weights stay in it |
| The blocks of all nodes together, and one copy of the examples | A job that needs more and more. The old rule allowed 500 on each node |
| No node holds a byte of either, a minute after the job | A pool or a segment that any attempt has left behind |

The night still prints the old figure, without judging it. A night is judged as soon as it ends, and no longer waits for the quiet run to catch up first.

**A second reader** agreed that the old rule was wrong: a share that moves by more than the limit fails a sound node, and hides a leak on the other. But the three rules were not as strict. A node that leaked 400 kB a minute in
blocks and 400 beside them broke the old rule, and kept all three. So whatever the job gains on all nodes is now added to each surviving node's growth, under the one limit; a job that shrinks earns nothing.
That also covers blocks which are counted but were never touched. The tenth night began before this, and prints both figures, which must be added by hand.
The balancer's changes only leave out moves, and the change to the sweeper was taken back whole, so no copy is deleted sooner. This was a reading of the code; no leak was planted.

A trial of six minutes with `--threads 4`, and so with G1, ran on three cores. It had the first of the balancer's fixes, and the one that we took back. Its groups moved five times in the first four minutes, and no node held anything after the job.
It **failed** on both gateways' memory and on one's live heap, in quarters in which code is still being compiled. Under G1 one gateway's heap moved between 335 and 553 MB, and what counts as its live heap between 152 and 214, so a whole night may fail on that alone.

## The tenth night

It ran f23c0cf with the seed 105146 and `--threads 4`, and so with G1, on three cores of an Emerald Rapids whose other cores were overloaded. It had 29 faults. **It failed on memory.** These are kB a minute, against limits of 500.

| Check | Gateway 0 | Gateway 2 |
|---|--:|--:|
| Resident memory beside the job | **964** | **2,940** |
| Live heap | 219 | **1,075** |
| The job on all nodes, which the present rule adds to each | **664** | **664** |
| The disks, beyond what appends explain | 309 | 309 |

So the disks passed, and no node held anything for the job a minute after it. All 14,437 answers that could be checked were right, and the bits equalled the quiet run's up to the last version, 52,497.

Gateway 2 did not creep. Read every quarter of an hour, it had 926 to 956 MB until the 45th minute, and 1,158 to 1,230 from the 60th on. Its live heap went from about 200 MB to about 260 in the same step.
It held no share of the job in those first three readings, and one in all later ones. We suppose that training and leading take that heap, and did not trace it. Code and classes still gained 42 MB in 105 minutes, which is most of the allowance.

## Before the eleventh night

**The benchmark itself had broken.** Its first start, with the seed 407135, took one reading and no more. It read every packed manifest as a map, and the record of a merge, which is new, is a list. The exception would have shown only
when the analysts had ended, two hours later. We ended that start after six minutes. The benchmark now knows a page of history by its definitions, so a layer of deleted rows explains no growth either, and a failed reading ends the night at once.
Its limits, timing and workload are as they were.
Someone who did not write that change read it, and accepts it. Every page has definitions, and fewer pages can only explain fewer bytes, so the check of the disks is at least as strict. A failed reading still fails the night.

Two short nights then ran with `--threads 4` on three busy cores of an Emerald Rapids: one for ten minutes at two queries a second, with the broken readings, and one for 14 at four. We took histograms, heap dumps, the JVM's account of its memory and the collector's log.

| What we suspected | What we saw | Outcome |
|---|---|---|
| The step in the live heap when a gateway begins to train | It had 198 MB live, and the two that did not train 155 and 168. Decoded held-out rows were about 17 of that | [Fixed](bugs/run-kept-the-rows-of-its-last-check.md) |
| The rest of that step | 5 to 12 MB of cached vectors, which go after two idle minutes, 6 for the order of the examples, and 3 of traces | Each has a bound, and stays |
| Why a spare's heap is so much smaller | Full collections shrank it, from 480 to 336 MB. Measuring its speed had forced them | [Fixed](bugs/measuring-a-spare-forced-a-full-collection.md) |
| Statements that are kept | 8 to 9 MB, in a history of 100 | No leak |
| Trino's counters, which gained 4,400 in three minutes | Two minutes later a heap dump had few, and those in running tasks | A wrong guess |
| A class for each statement | About 400 new classes in three minutes, half of them method handles, and under 60 generated filters. Classes took 4 MB in the first three minutes, and 3 in the next five | Too short to say where it levels off |
| Compiled code | From 59 to 85 MB in eight minutes, two thirds of it with profiling. With what the JVM keeps beside it, 91 to 136 | **Not mended** |

Code that runs a few times for each statement reaches the optimizing compiler only after thousands of statements, so at this load the compiler works all night. The night's figure for code leaves out what lies beside it,
so the 14 and 19 MB that the tenth night's gateways gained in the hour that is judged may have been most of the 30 allowed. We thought of a code cache in one piece, as small nodes have.
After twelve minutes only 1 and 3 MB of the profiled segment were free for it to use, so we left the flags alone.

The second short night had the first fix. Its two training gateways began at about 200 MB of what counts as live heap under G1, where the first had about 250, but one reached 253 later, since that figure includes old garbage.
So we cannot say what the fix gains there. That night **failed** on this gateway's live heap, and on the disks, at 29 MB a minute, in quarters of under four minutes. We ended it before its last comparison of bits. No short night had the second fix.

**What can still fail a sound system.** Under G1 a gateway's heap was about 490 MB while it trained and 385 when it did not, so one that begins to train late may break the limit. Forced collections had a part in that.
And in the tenth night the job took 137 MB while one node had nearly all of it, and about 200 while four shared it evenly. Which happens depends on the speeds that busy cores show.

## The eleventh and twelfth nights

Each ran on three cores of its own, on a machine whose load was about 100, and over 200 for 50 minutes of their second half. The [eleventh](runs/20270110T171849-night-c3defa9.json) had the defaults and the seed 767822, on 17db601a7 with the mends of the readings and of the held-out rows.
**It failed on memory.** These are kB a minute, against limits of 500.

| Check | Gateway 0 | Gateway 2 |
|---|--:|--:|
| Resident memory, with its share of the job | -601 | 585 |
| Beside the job, by itself | 366 | 85 |
| The job on all nodes | **804** | **804** |
| The last two together | **1,170** | **889** |
| Live heap | 174 | -120 |
| The disks, beyond what appends explain | 279 | 279 |

So the nodes' own memory kept within the limit, and the whole failure is the job's. Its blocks took 97 MB while two nodes shared them, and 150 to 160 from about the 90th minute, when all four did. We did not find out why the job spread then; the machine's load had doubled shortly before.
That is a step and no creep, and no node held anything a minute after the job. But the rule counts it, and we left the rule. All 14,520 answers were right, 15 statements were never answered, and the bits equalled the quiet run's up to the last version, 49,695.

The [twelfth](runs/20270110T173624-night-9af2b44.json) had `--threads 4`, and so G1, the seed 992178, and all three mends. **It failed on memory and on the disks.**

| Check | Gateway 0 | Gateway 2 | The tenth night |
|---|--:|--:|--:|
| Resident memory beside the job, with all that the job gained | **881** | **1,250** | 1,628 and 3,604 |
| Live heap | 412 | 318 | 219 and 1,075 |
| The job on all nodes | 175 | 175 | 664 |
| The disks, beyond what appends explain | **1,075** | **1,075** | 309 |

The live heaps now keep their limit. Resident memory grows by a half to a third of what it did, and we have not split it into its parts. **We do not know why the disks grew,** which they did not in the eleventh night. Read every eight minutes, their total rose evenly to 1,382 MB, was 1,518 once in the last quarter, and ended at 1,406.
All 14,456 answers that could be checked were right, 26 statements were never answered, and the bits equalled the quiet run's up to the last version, 54,364.

## What the first suite after bcc05fe3 found

It ran beside other work, at a load of 40 to 145.

| Test | Cause | What was done |
|---|---|---|
| `LaggardTest` | [A bug](bugs/job-with-most-nodes-idle-was-never-reviewed.md) | Mended |
| `StuckWorkTest`, a schedule over a source that has outgrown the memory | The schedule tried five times, and each try ran the query three times, for 11 s each. That passed the test's 180 s | A query that exceeds a limit is now tried twice in a row. The test is unchanged |
| `FeedFaultsTest`, scoring beside a dead holder | Its model of one iteration is now withheld, [as intended](measuring-a-night.md#without-held-out-rows) | It names the version. Its faults and assertions are unchanged. Nobody else has read that change |
| `StagedSourcesTest`, `ScriptsTest` | Two tests made a table of one name, and a script mixed two kinds of argument | Mended |

`StartingTest` still expected protocol 8, and was mended too. That suite was ended before its last unit tests and its static checks, which then ran on a later commit.
