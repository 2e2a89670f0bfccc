# What had been admitted

At ad0d0f4c the documents, the journal and the code admitted 63 faults and gaps, many of them in a sentence that was added after a failing run. An outside check listed them. This page says what became of each.

*Fixed* and *open* lead to a bug's file, and each open one has a test that is expected to fail. A *limit* is deliberate, and breaks none of [the promises](promises.md) as they were made.
What was *not seen again* has no known cause that is left, and nothing that a test could force. The rows that were *not tried* are gaps in our evidence.

| | What was admitted | Now | |
|--:|---|---|---|
| 1 | A lost stretch of a model's history is never computed again | Limit | It takes three lost disks, and reading it is an error. It is [no longer given up while they are only mislaid](bugs/history-was-given-up-while-disks-were-mislaid.md) |
| 2 | A lone gateway did not start after a torn write | Fixed | [The torn entry](bugs/torn-entry-stopped-the-only-gateway.md), [the cut log](bugs/only-log-was-cut-silently.md) |
| 3 | Old disks under most gateways, or a resumed snapshot of one, lose changes unnoticed | Fixed, and open | [Workers now notice old disks](bugs/old-disks-under-most-gateways-go-unnoticed.md), unless none has seen more. [A resumed snapshot](bugs/gateway-resumed-from-memory-forgets-commits.md) is open |
| 4 | A recovery named freed files, and two could share a lineage | Fixed, and open | [The files](bugs/recover-found-its-files-collected.md) and [the lineage](bugs/two-recoveries-could-share-a-lineage.md) are mended. [A recovery from an old disk](bugs/recovery-from-an-old-disk-names-deleted-files.md) is open |
| 5 | A node without its identity deleted its copies | Fixed | [Details](bugs/copies-without-an-identity-were-deleted.md) |
| 6 | Unnoticed rot and the partner's lost disk together lose files | Limit | Two copies are promised to survive one loss at a time |
| 7 | Imported, restored and cloned versions cannot be computed again, and a third copy may wait | Fixed, with limits | [Restarts no longer put off a third copy](bugs/restarts-put-off-the-third-copy.md), but it must not fill a disk. Such versions have the copies that any has, and nothing to be computed from |
| 8 | A backup leaves out jobs, the audit log, and a lost version without a tag | Limit | The first two describe the cluster. A lost version stays in a backup that has it, [now also after its third copy](bugs/backup-deleted-a-version-that-had-got-its-third-copy.md) |
| 9 | The audit log drops events beyond its rates, and shortens long statements | Limit | It is promised within its bounds, and counts what it drops. [Exports and grants can no longer hide](bugs/audit-log-missed-exports-and-grants.md) |
| 10 | An import took its commit time too early | Fixed | In 7b0e027. Its only test is still the rule `NO_MINORITY_COMMIT`, with `--imports` |
| 11 | `IN` missed equal values, and matched NaN | Fixed | [Details](bugs/equal-values-in-lists.md) |
| 12 | Promise 3 had a gap for values that are equal but not alike | Fixed | In 990c26d5, with `EqualValuesTest`. Only the document had not followed |
| 13 | An attached folder hid a rare column, and may show a version whose commit failed | Fixed, and open | [The column](bugs/column-of-few-files-was-not-seen.md) is seen. [The version](bugs/folder-shows-a-version-that-its-service-never-committed.md) is open |
| 14 | `weft load` takes a first row of texts for a header | Open | [Details](bugs/csv-cannot-show-that-it-has-a-header.md) |
| 15 | In tens of terabytes, one row's copies can fill whole batches | Limit | Each pass still holds every row once. The count of groups must fit in memory |
| 16 | Text keys share a vector if their hashes of 64 bits collide | Limit | Only numbers are promised never to |
| 17 | A schedule was left out when the clocks went forward | Fixed | [Details](bugs/schedule-ran-twice-when-the-clocks-went-back.md) |
| 18 | Many small declines all pass the check for publishing | Limit | A result is promised to be compared with the published one only |
| 19 | Another JDK could miscompile a kernel unnoticed | Fixed | [The launcher takes only Java 25](bugs/launcher-took-an-untested-java.md), whose bits `SameBitsTest` pins |
| 20 | A node could go on after a full heap | Fixed | [A half-done change](bugs/node-went-on-with-a-half-done-change.md), [an unnoticed full heap](bugs/heap-that-was-full-below-its-limit-went-unnoticed.md) |
| 21 | The long night failed on memory and on disks | Open | [Resident memory](bugs/resident-memory-creeps-through-a-night.md). The check of the disks was wrong, and [was replaced](testing.md#changes-to-fault-tests) |
| 22 | A job's first sample ran on few nodes | Fixed | [Details](bugs/small-nodes-went-deaf-while-binding.md) |
| 23 | Three jobs on 100 machines opened further attempts | Not seen again | Probably row 22. Their logs are gone, and that size was not run again |
| 24 | With one gateway down, restarting a second stops the catalog | Open | [Details](bugs/restart-with-a-gateway-down-stops-the-catalog.md) |
| 25 | A worker stayed out after a recovery | Fixed | [Details](bugs/worker-stayed-out-after-a-recovery.md) |
| 26 | Listings took over 40 s to fail | Fixed | [Details](bugs/listings-took-a-minute-to-fail.md) |
| 27 | After a long pause, a read was told that its file was lost | Fixed | [Details](bugs/lapsed-pin-was-reported-as-a-lost-file.md) |
| 28 | `STOP TRAINING` waited for a scan of held-out rows | Fixed, and open | [It no longer waits](bugs/stop-waited-for-a-scan-of-held-out-rows.md), but [may drop iterations](bugs/stop-during-a-long-check-drops-iterations.md) |
| 29 | A leader that was still starting kept the lead | Fixed | [Details](bugs/gateway-without-sql-kept-the-lead.md) |
| 30 | Reads missed their 10 s beside a flapping node, and in pauses | Open | [The flapping node](bugs/flapping-node-holds-up-reads.md). Pauses have [met the target since](promise-checks.md#after-the-second-batch-of-fixes) |
| 31 | Commits took 18 and 38 s after a wiped and an old disk | Not seen again | That was at a load of over 160. [The later runs](promise-checks.md#after-the-second-batch-of-fixes) with empty and old disks met the target |
| 32 | A large model's next commit after a kill can be over a minute away | Limit | The target of 15 s cannot hold where one iteration takes as long |
| 33 | A disk with no byte free, and a failed sync, were never tried | Fixed | [Full disks](bugs/election-on-full-disks-destroyed-the-catalog.md), [a failed write](bugs/failed-log-write-stopped-the-catalog.md), [a failed sync](bugs/failed-sync-was-forgiven.md) |
| 34 | Planning was not held to the quota, and could fill a gateway's heap | Fixed, and open | [The quota](bugs/planning-ignored-the-clients-share.md) and [constants](bugs/computed-constants-filled-the-heap.md) are mended. [Its collections still slow a job](bugs/collections-that-clients-cause-slow-a-job.md) |
| 35 | A library without checkpoints could freeze or end a node | Fixed | [The freeze](bugs/one-function-froze-the-node.md), [the heap](bugs/one-constant-cast-ended-the-gateway.md). That holds for every statement that we know of |
| 36 | Accepted programs ran out of memory | Fixed | [Details](bugs/accepted-jobs-ran-out-of-memory.md) |
| 37 | An attempt closed with "No value present" | Not seen again | The likely cause was mended before ad0d0f4c |
| 38 | A gateway could not catch up for 90 s | Not seen again | [A deadlock](bugs/replica-that-closed-itself-never-came-back.md) with the same signs has been mended since |
| 39 | Warming up the kernels ran into its limit | Not seen again | It cost only time |
| 40 | A dead member kept a broken source retrying | Fixed | [Details](bugs/dead-member-kept-a-broken-source-retrying.md) |
| 41 | A source that never ends is only reported | Limit | It cannot be told from a long sort. [A stop](bugs/stop-waited-for-the-next-scan.md) and [an interval](bugs/interval-was-ignored-while-a-job-waited.md) now end it |
| 42 | A source that is joined by text is not sliced | Fixed | [Details](bugs/source-joined-by-text-is-not-sliced.md) |
| 43 | Keys, damaged catalogs, old connectors and one statement's list of files grow without a bound | Fixed, with limits | [Connectors are shut down](bugs/each-new-key-leaked-a-connector.md). Keys are the model's data, and only an operator may delete a damaged catalog. The list of files has no bound but the heap's guard, which we have not tried on it |
| 44 | A command waits for ever if only its own connection is dropped, and JDBC tries for two minutes | Limit | A command is promised to give up on a silent gateway, and to wait for one that answers. The driver is Trino's |
| 45 | A far-off clock hid a node's memory | Fixed | [Details](bugs/far-off-clock-hid-a-nodes-memory.md) |
| 46 | A gateway that dies in `CREATE TABLE AS` leaves an Iceberg folder | Fixed | [Details](bugs/dead-creation-blocks-its-iceberg-folder.md) |
| 47 | Each change of shares sends the whole layout, and 1,000 nodes were never run | Limit | The README says the second. The first costs only time |
| 48 | Without a majority, a changed password could see and kill queries | Fixed, with a limit | [Details](bugs/unchecked-password-could-kill-queries.md). It still reads `system.jobs`, which is promised to answer then |
| 49 | A password in a malformed or nested statement was recorded | Fixed | [A statement](bugs/malformed-statement-recorded-its-secret.md), [a call](bugs/malformed-command-in-a-call-kept-its-secret.md) |
| 50 | A transaction kept revoked rights. Tokens can be replayed without `--encrypt`, any node can issue certificates, accounts are never locked, and timing is not hidden | Fixed, with limits | [The transaction](bugs/transaction-kept-revoked-rights.md). None of the others lets a revoked right or an old password act, and [the guide](../docs/security.md#limits) names each |
| 51 | A few users together can hold up all others | Open | [Details](bugs/a-few-users-together-hold-up-the-rest.md) |
| 52 | JDBC's `executeUpdate` threw after training | Fixed | [Details](bugs/jdbc-update-failed-after-training.md) |
| 53 | A role in a header gave HTTP 500, and a `?` in a table function's argument is overlooked | Fixed, with a limit | [The header](bugs/refused-headers-gave-a-server-error.md). The `?` is as in Trino, and gives an error |
| 54 | Python, Hive, Glue, Perfetto, mixed releases and ARM were never tried | Not tried | That is still so, and the documents say so. An older release now [refuses a newer one's data](bugs/older-release-deleted-tagged-versions.md) |
| 55 | Some tests are skipped on a machine with only loopback | Fixed | The suite's last line counts them |
| 56 | Five tests were loosened after they had failed | Reviewed | [The verdicts](testing.md#changes-to-fault-tests). The referee's hides only row 1 |
| 57 | The checker was changed after it had failed, and forgives five seconds of a cut | Reviewed | [The verdicts](testing.md#changes-to-fault-tests). Promise 4 itself allows a commit five seconds after a cut |
| 58 | Only three planted bugs were run again, and nothing on the last two commits | Fixed | [The checks since](promise-checks.md) name their commits, and [all eight planted bugs](promise-checks.md#the-planted-bugs) were caught on real processes |
| 59 | A failed first scan was not logged | Fixed | [Details](bugs/small-nodes-went-deaf-while-binding.md) |
| 60 | A lost best version was passed over | Fixed | [Details](bugs/lost-best-version-was-passed-over.md) |
| 61 | A restore shortened the history | Fixed | [Details](bugs/restore-past-a-lost-version-shortened-the-history.md) |
| 62 | A dropped catalog was usable without a majority | Fixed | [Details](bugs/dropped-catalog-was-usable-without-a-majority.md) |
| 63 | A passing read error made a file lost | Fixed | [Details](bugs/copies-were-forgotten-after-a-blip.md) |

## The contradictions of bcc05fe3

[The list](promises-at-bcc05fe3.md#between-documents) has thirty. Where one page lacked a limit that another stated, both now state it or link to it: K1 to K3, K5, K6, K10 to K12, K15, K18, K24 to K26 and K28 to K30. That mends the documents only, and the frozen promises stand.
The product was mended for K9, and for the disks of K3 and K4. K19 and K22 went with the README's new list of known issues, except for the long night's growing disks.
K7, K8, K13, K14, K16, K17, K20, K21, K23 and K27 remain. Most of them need the product to change.
