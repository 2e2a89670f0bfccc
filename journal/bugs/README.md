# Bugs

One file for each bug: who found it (or "not recorded", where the record does not show that), how it showed, what caused it, how it was fixed, what that cost, and which test shows it.
An open bug has a test that is expected to fail, and a line in the [known issues](../../README.md#known-issues).

Most were found by an outside check of ad0d0f4c, whose reproductions have ids such as B23. Those scripts are not part of this repository. A bug without an id was found
while the others were being fixed, or by [checking the promises again](../promise-checks.md).

LOSS is confirmed data that is lost, WRONG a wrong answer, and HOLE a security hole. CRASH is a node that ends or grows without a bound, HANG something that never ends, and PROMISE any other broken [promise](../promises.md).

## The catalog

| Class | Bug | Id | State |
|---|---|---|---|
| LOSS | [Among five gateways and one witness, two old disks and a paused leader could undo a confirmed change](voucher-helped-a-leader-that-counted-lost-acknowledgements.md) |  | fixed |
| LOSS | [While one of five gateways was replaced, a restart on an old disk could undo a confirmed change](newcomers-vote-let-a-quorum-avoid-the-guards.md) |  | fixed |
| LOSS | [A gateway that had waited long could rejoin by logs from before the others' promise](restart-left-out-logs-by-stale-answers.md) |  | fixed |
| WRONG | [A transaction's read by time had rows that its snapshot lacked](read-by-time-passed-its-transactions-snapshot.md) | D311 | fixed |
| WRONG | [One statement's read by time had rows that its plain read lacked](statement-read-a-past-ahead-of-its-present.md) |  | fixed |
| HANG | [Five gateways stayed stopped when the leader restarted beside a dead gateway and a dead worker](five-gateways-stopped-at-the-leaders-restart.md) | O306 | fixed |
| HANG | [A leader seated dead workers, and that panel could neither commit nor be replaced](leader-seated-dead-workers.md) | A303 | fixed |
| HANG | [A leader that could not reach the witnesses kept the lead, and every gateway waited](leader-without-witnesses-kept-the-lead.md) | A301 | fixed |
| HANG | [A restarted gateway would vote only for one that was cut off from the witnesses](restart-waited-for-a-gateway-that-could-not-be-elected.md) |  | fixed |
| HANG | [Beside one or two workers, a gateway that returned after another had died in its absence waited for the dead one](returning-gateway-waited-for-a-dead-one.md) | A302 | fixed |
| HANG | [In three states the catalog stays stopped although enough nodes are up, because going on could lose a change](some-stops-cannot-be-told-from-a-loss.md) | A303 | **open** |
| PROMISE | [Late answers of witnesses filled a former leader's log with errors](late-answers-failed-on-a-former-leader.md) |  | fixed |
| LOSS | [The only gateway silently forgot changes if its log lost whole entries at its end and its mark was lost too](cleanly-cut-log-passes-for-whole.md) |  | fixed |
| LOSS | [An election on full disks destroyed the catalog](election-on-full-disks-destroyed-the-catalog.md) | H12 | fixed |
| LOSS | [A gateway that had lost its disk passed for a sound one once it knew a term, so confirmed changes were lost without a word](empty-gateway-that-had-voted-passed-for-a-sound-one.md) |  | fixed |
| LOSS | [Gateways on empty folders founded a new cluster beside the running workers of the old one](empty-gateways-founded-a-second-cluster.md) | Q11 | fixed |
| LOSS | [Entries that a gateway had cut from its log could stay on its disk, and displace acknowledged ones](entries-that-were-cut-could-stay-on-the-disk.md) |  | fixed |
| LOSS | [A gateway could acknowledge a change and also elect a candidate that lacked it](follower-acknowledged-an-entry-and-voted-against-it.md) |  | fixed |
| LOSS | [Any error while a gateway started counted as damage, and its sound catalog was set aside](failed-start-discarded-the-catalog.md) | B5 | fixed |
| LOSS | [A reopened replica could acknowledge an entry that was only in the system's cache](failed-sync-was-forgiven.md) |  | fixed |
| LOSS | [A follower with a slow disk acknowledged a new leader's entries without writing them](follower-acknowledged-entries-it-never-wrote.md) |  | fixed |
| LOSS | [In a cluster with few workers, a gateway that is resumed from a snapshot of its memory can undo a confirmed change](gateway-resumed-from-memory-forgets-commits.md) |  | **open** |
| LOSS | [A gateway that was resumed from a snapshot of its memory could undo a confirmed change, although workers were running](gateway-resumed-from-memory-undid-commits.md) |  | fixed |
| LOSS | [A gateway gave up what it had been sent, and the recovery then went on from another's damaged log](gateway-went-back-for-the-stump-of-another.md) |  | fixed |
| LOSS | [In a cluster with few workers, gateways on old disks can serve while the workers that know better are down](gateways-serve-until-a-late-worker-objects.md) |  | **open** |
| LOSS | [Gateways could forget a change beside two workers, replaced witnesses, or one witness that forgot too](few-or-replaced-witnesses-let-gateways-forget.md) |  | fixed |
| LOSS | [What was confirmed while all seats were vacant had no witness](vacant-seats-saved-nothing.md) |  | fixed |
| LOSS | [Most gateways that were put back or resumed could serve from their past, however many workers there were](most-gateways-served-from-their-past.md) |  | fixed |
| LOSS | [Gateways that started on old disks served without their later changes unless a worker objected within five seconds](gateways-served-before-their-workers-came.md) |  | fixed |
| LOSS | [Gateways went on by themselves without commits of which a leader had told them](gateways-went-on-without-commits-that-they-were-told-of.md) |  | fixed |
| LOSS | [A gateway that began empty and was half filled passed for a whole one, so confirmed changes were lost without a word](half-filled-gateway-passed-for-a-whole-one.md) |  | fixed |
| LOSS | [A worker that knew of the only gateway's lost changes was not believed once that gateway had restarted again](late-witness-of-an-old-disk-is-not-believed.md) |  | fixed |
| LOSS | [The folder of the catalog's log was not synced after a segment or a term was saved](log-folder-was-not-synced.md) |  | fixed |
| LOSS | [Gateways that were catching up from a restarted leader knew of no commit, and could go on without any](new-leader-made-gateways-forget-known-commits.md) |  | fixed |
| LOSS | [After a single gateway was put back to an old disk, what it confirmed afterwards was lost too](old-disk-of-the-only-gateway-went-unnoticed.md) | B17 | fixed |
| LOSS | [Old disks under most of several gateways went unnoticed, although a running worker knew better](old-disks-under-most-gateways-go-unnoticed.md) |  | fixed |
| LOSS | [A whole catalog on one gateway made another go back to its damaged log, and the recovery went on from that stump](older-catalog-sent-a-gateway-back-to-its-stump.md) |  | fixed |
| LOSS | [An older release opened a newer one's folders, and deleted its tagged versions](older-release-deleted-tagged-versions.md) | J2 | fixed |
| LOSS | [The only gateway, resumed from a snapshot beside three workers, answered without confirmed changes](only-gateway-answered-from-its-past-beside-three-workers.md) |  | fixed |
| LOSS | [One flipped bit, or one zeroed sector, silently cut a single gateway's log](only-log-was-cut-silently.md) | B3 | fixed |
| LOSS | [After `weft recover` from a gateway that was behind, a table that only had inserts could not be read](recover-found-its-files-collected.md) | B4 | fixed |
| LOSS | [After a leader was resumed from a snapshot, `weft recover` could give up its last confirmed changes although a running gateway had them](recovery-can-take-an-unconfirmed-branch.md) |  | fixed |
| LOSS | [`weft recover` chose between two confirmed histories without a word](recovery-chose-between-two-confirmed-histories.md) |  | fixed |
| LOSS | [A recovery from a gateway that was still catching up could name files that were gone](recovery-from-a-half-caught-up-gateway-lacks-files.md) |  | fixed |
| LOSS | [A recovery from an old, damaged or half-filled disk named files that were deleted, and said nothing](recovery-from-an-old-disk-names-deleted-files.md) |  | fixed |
| LOSS | [`weft recover` gave up confirmed changes that a running gateway had](recovery-passed-over-a-running-gateway.md) | Q5 | fixed |
| LOSS | [A recovery took a gateway back to the stump that damage had left of its log](recovery-went-back-to-what-damage-had-left.md) |  | fixed |
| LOSS | [With one or two workers, a gateway and its clone could each lead a catalog of their own](single-witness-helped-a-gateway-and-its-clone.md) |  | fixed |
| LOSS | [One slow sync of the catalog's image made all gateways throw their catalogs away](slow-image-discarded-the-catalog.md) | B23 | fixed |
| LOSS | [A damaged log that has also lost its mark passed for a whole catalog in a recovery](stump-without-its-mark-passes-for-whole.md) |  | fixed |
| LOSS | [A recovery that lost an earlier one could use its revisions again, and nobody noticed](two-recoveries-could-share-a-lineage.md) |  | fixed |
| LOSS | [A worker that had been away for 256 leaders no longer showed up old disks](witness-was-forgotten-after-256-leaders.md) |  | fixed |
| WRONG | [A gateway that was frozen during a recovery served the lost history as current](absent-gateway-served-a-lost-history.md) | B21 | fixed |
| WRONG | [A gateway without a majority went by the attached catalogs that it had last known](dropped-catalog-was-usable-without-a-majority.md) |  | fixed |
| WRONG | [A read could miss a change if its leader had been resumed from a snapshot within 100 ms](read-missed-a-change-just-after-a-resume.md) |  | fixed |
| WRONG | [`weft recover` founded an empty cluster if the survivor was silent for three seconds](recover-founded-an-empty-cluster.md) | B9 | fixed |
| WRONG | [A short pause moved the catalog's time while the leader's clock was wrong](slow-clock-readings-move-the-catalogs-time.md) |  | fixed |
| WRONG | [A transaction that read by time while the leader was slow saw rows from after its snapshot](slow-leader-let-a-read-by-time-pass-its-snapshot.md) |  | fixed |
| WRONG | [A follower kept entries that were never committed beneath an image that contradicted them](stale-entries-were-kept-beneath-an-image.md) |  | fixed |
| WRONG | [`TRAIN` failed with "Job N ended long ago" while its job ran, so that a retry trained twice](train-failed-though-its-job-ran.md) | A4 | fixed |
| CRASH | [The catalog kept a record of each step back of the clock for ever](steps-back-of-the-clock-were-kept-for-ever.md) |  | fixed |
| HANG | [`weft away --rack` waited for ever for a rack with witnesses that nobody could replace](rack-with-both-witnesses-waited-for-ever.md) |  | fixed |
| HANG | [One damaged identity file kept the whole cluster down after a loss of power](damaged-identity-stopped-the-cluster.md) | K1 | fixed |
| HANG | [A drain cleared a worker for switching off that the catalog still needed](drain-did-not-ask-the-catalog.md) |  | fixed |
| HANG | [A drained gateway that woke up could lead, and then nothing trained](drained-gateway-led.md) | B14 | fixed |
| HANG | [A gateway that could not save its term never called another election](election-died-on-a-failed-write.md) | B2 | fixed |
| HANG | [With one gateway down, a crash of another while the only worker was out of reach could stop the catalog until the first returned](empty-panel-keeps-a-restart-from-its-witness.md) |  | fixed |
| HANG | [One failed write to the catalog's log stopped the catalog until someone restarted it](failed-log-write-stopped-the-catalog.md) | B1, H9 | fixed |
| HANG | [A gateway that was absent during a recovery never rejoined](gateway-never-rejoined-after-a-recovery.md) | B10 | fixed |
| HANG | [A starting gateway waited for ever for a worker whose disk had been given up](gateway-waited-for-a-disk-that-was-given-up.md) |  | fixed |
| HANG | [Several gateways could not all change their addresses at once](gateways-cannot-all-move-at-once.md) |  | fixed |
| HANG | [One flipped bit on one gateway of three could stop the whole cluster at its next start](hole-in-a-log-stopped-the-cluster.md) | B18 | fixed |
| HANG | [Gateways that had moved could not be recovered if no log had a commit that one of them knew of](moved-gateways-cannot-give-up-a-commit.md) |  | fixed |
| HANG | [Witnesses that returned at other addresses could leave the catalog stopped](moved-witnesses-stayed-unknown-to-the-leader.md) |  | fixed |
| HANG | [Witnesses that returned at other addresses were never found, and the catalog stayed stopped](moved-witnesses-were-never-found.md) |  | fixed |
| HANG | [The only gateway could never change its address](only-gateway-could-not-move.md) | B24 | fixed |
| HANG | [A replica that failed again just after it was reopened needed both other gateways](reopened-replica-could-forget-its-promises.md) |  | fixed |
| HANG | [A gateway whose replica closed itself after a disk error could stay out until it was restarted](replica-that-closed-itself-never-came-back.md) |  | fixed |
| HANG | [A flipped bit in the leader's image kept a replaced gateway out](rotten-image-kept-a-gateway-out.md) | B13 | fixed |
| HANG | [Jurors whose disks had failed kept their seats, so one death stopped the only gateway](sick-jurors-kept-their-seats.md) | Q9 | fixed |
| HANG | [One slow check of the catalog's files put off the next by a hundred times as long](slow-check-put-off-the-next.md) |  | fixed |
| HANG | [Several gateways hold no leader while most of them take over 1.5 s for a sync](slow-disks-hold-no-leader.md) |  | **open** |
| HANG | [While a sync took over 1.5 s, no change was ever confirmed](slow-syncs-confirmed-nothing.md) | B20 | fixed |
| HANG | [Workers whose syncs took seconds kept the only gateway from writing, and several gateways from replacing a dead leader](slow-witnesses-stop-the-catalog.md) | Q8, Q10 | fixed |
| HANG | [A single gateway did not start after a torn write, and accepting the damage often did not work](torn-entry-stopped-the-only-gateway.md) | B11 | fixed |
| HANG | [Two branches of a resumed leader stopped the catalog although a gateway knew which was committed](two-branches-stopped-the-catalog-though-one-was-committed.md) |  | fixed |
| HANG | [A worker at a former gateway's address kept its vote from ever being replaced](worker-at-a-gateways-address-kept-its-vote.md) |  | fixed |
| HANG | [A worker whose joining was lost in a recovery stayed out, and nothing said so](worker-stayed-out-after-a-recovery.md) | H10 | fixed |
| PROMISE | [`weft away` allowed the stop of a gateway that still ran its own clients' statements](announced-gateway-dropped-its-statements.md) | B203 | fixed |
| PROMISE | [A gateway that was announced away stayed `/ready` for a moment while it refused statements](gateway-was-ready-while-it-refused.md) |  | fixed |
| PROMISE | [A command failed at a gateway that had just been announced away, though others were named](command-failed-at-a-gateway-that-had-just-left.md) | | fixed |
| PROMISE | [An announced stop did not wait for a write that named `system.jobs`](write-passed-for-an-operators-statement.md) | | fixed |
| PROMISE | [A transaction that had already failed held up an announced stop for five minutes](failed-transaction-held-up-a-stop.md) |  | fixed |
| PROMISE | [`weft away` allowed a stop that halted the catalog](away-allowed-a-stop-that-halted-the-catalog.md) | Q6 | fixed |
| PROMISE | [One flipped bit in a copy of a node's identity passed for a newer format, and stopped the node](flipped-bit-passed-for-a-newer-format.md) |  | fixed |
| PROMISE | [For a moment after an absence was confirmed, a second node could still be cleared to stop](fresh-absence-cleared-a-second-stop.md) |  | fixed |
| PROMISE | [`weft status` showed a gateway as well although the others could not reach its port P+400](gateway-cut-from-the-log-is-shown-as-well.md) |  | fixed |
| PROMISE | [Without a majority, listings took up to 76 s to fail](listings-took-a-minute-to-fail.md) | H8 | fixed |
| PROMISE | [A gateway's folder at another address silently became a worker, and its seat could never be filled](moved-gateway-lost-its-vote.md) | B15 | fixed |
| PROMISE | [A new gateway took the vote of one that had just come back, and a dead one kept its own](new-gateway-took-the-vote-of-a-returning-one.md) |  | fixed |
| PROMISE | [One rack could get most of the witnesses, so that its loss stopped the catalog](one-rack-had-most-witnesses.md) | Y10 | fixed |
| PROMISE | [Without a majority, many statements that were sent at once took minutes to fail](queued-statements-outlasted-an-outage.md) |  | fixed |
| PROMISE | [Without a majority, writes that had queued took over a minute to fail](queued-writes-outlasted-an-outage.md) | A3 | fixed |
| PROMISE | [A node whose clock was reset could not join over encrypted links](reset-clock-keeps-a-node-out-of-encrypted-links.md) |  | fixed |
| PROMISE | [With one of three gateways down, restarting a second stopped the catalog, although workers were running](restart-with-a-gateway-down-stopped-the-catalog.md) |  | fixed |
| PROMISE | [Among six workers, two failed disks and one death stop the only gateway](failed-disks-keep-an-even-jurys-seats.md) | Q9 | fixed |
| PROMISE | [In a cluster without workers, with one of three gateways down, restarting a second stops the catalog](restart-with-a-gateway-down-stops-the-catalog.md) | H4 | **open** |
| PROMISE | [Gateways that restart together do not serve until half of the workers are up](restarted-gateways-wait-for-workers.md) |  | fixed |
| PROMISE | [`weft status` said that all was well while a drained gateway had not been replaced](status-hid-a-vacant-gateway-seat.md) |  | fixed |
| PROMISE | [`weft status` printed nothing while dedicated gateways had no worker](status-waited-for-a-worker.md) | B25 | fixed |
| PROMISE | [A stopped catalog named nodes that it did not wait for, and gave the same advice for every cause](stopped-catalog-named-the-wrong-nodes.md) |  | fixed |
| PROMISE | [Gateways on old disks were advised only to give the newer changes up](gateways-on-old-disks-were-advised-only-to-recover.md) |  | fixed |
| PROMISE | [A gateway that had just won an election could take that for a failure of its disk, and give up the lead](won-election-was-taken-for-a-failed-disk.md) |  | fixed |
| PROMISE | [Without a majority, writes to one table failed one after another, 30 seconds apart](writes-failed-one-after-another.md) | A3 | fixed |
| PROMISE | [While most of the only gateway's witnesses are absent, queued writes can take over a minute to fail](writes-queue-to-fail-without-the-jury.md) |  | fixed |
| PROMISE | [systemd restarted a node with wrong options every five seconds for ever](wrong-options-were-restarted-for-ever.md) |  | fixed |
| PROMISE | [During an election, calls gave up on slow witnesses after five seconds, and called them absent](slow-witnesses-were-called-absent-during-an-election.md) |  | fixed |
| PROMISE | [A gateway that could not join refused connections, and said why only in its log](starting-gateway-explained-only-in-its-log.md) |  | fixed |
| PROMISE | [While most witnesses were absent, writes at a follower took minutes to fail, and some errors gave no reason](writes-queued-to-fail-at-a-follower.md) | A304 | fixed |

## SQL

| Class | Bug | Id | State |
|---|---|---|---|
| LOSS | [IN and NOT IN over several columns ignored the NULLs in a subquery's rows, and DELETE removed rows that it did not name](in-over-several-columns-ignored-nulls.md) | D5 | fixed |
| LOSS | [Anybody's drops purged everybody's dropped tables](later-drops-purge-dropped-tables.md) | M2, L1, V4, Y6 | fixed |
| LOSS | [Statements about models committed inside a transaction, even a read-only one, and read outside its snapshot](models-changed-inside-a-transaction.md) | A1 | fixed |
| LOSS | [npm's client took a refused statement for a success](npm-client-took-a-refusal-for-success.md) |  | fixed |
| LOSS | [NULL <> ANY (subquery) was true, and DELETE removed those rows](null-differed-from-any.md) | D7 | fixed |
| LOSS | [A NULL in an IN list of consecutive values matched the rows that were NULL, and DELETE removed them](null-in-a-list-matched-null.md) | D1 | fixed |
| LOSS | [A partial cancel committed a part of a write](partial-cancel-committed-part-of-a-write.md) |  | fixed |
| LOSS | [`ALTER TABLE ... EXECUTE` changed a table inside a read-only transaction](procedures-changed-tables-inside-a-transaction.md) |  | fixed |
| LOSS | [A row that held a NULL got the wrong answer from a list of rows, and DELETE removed rows that it did not name](row-with-a-null-in-a-list-of-rows.md) |  | fixed |
| LOSS | [Restarting a roomy node beside one short disk purged all history](silent-node-purges-history.md) | Y1 | fixed |
| LOSS | [A time that was cast to a short text was stored whole and read cut](time-was-stored-beyond-its-text-type.md) | M1 | fixed |
| LOSS | [`USE` of a name with other letters than ASCII's entered another schema](use-entered-another-schema.md) |  | fixed |
| LOSS | [One wrong clock ended dropped tables and earlier versions](wrong-clock-ends-history.md) | Q2, M3, L3 | fixed |
| LOSS | [Writing off one lost record of deleted rows emptied its table](lost-deletions-emptied-the-table.md) | M301 | fixed |
| LOSS | [Confirmed rows of a `SMALLINT` or `TINYINT` column cannot be read](small-integers-in-deltas-unreadable.md) | K301 | fixed |
| WRONG | [A join by an inequality lost pairs beside NaN](inequality-join-lost-pairs-beside-nan.md) |  | fixed |
| WRONG | [Outer rows with the same key shared a correlated subquery's `random()`](correlated-subquery-shares-its-draws.md) |  | fixed |
| WRONG | [Conditions on arrays and rows that hold a NULL or a NaN passed the wrong rows](arrays-with-nulls-were-taken-to-be-in-order.md) |  | fixed |
| WRONG | [A write to an attached catalog could begin its commit after SETTLE WRITES had succeeded](attached-commit-began-after-the-settling.md) |  | fixed |
| WRONG | [A commit that had begun in an attached catalog could take effect after SETTLE WRITES](attached-commit-outlives-the-settling.md) |  | fixed |
| WRONG | [A rollback of an attached table by CALL was not counted as a commit](called-procedure-of-an-attached-catalog-was-no-commit.md) |  | fixed |
| WRONG | [A write that was reported as cancelled, killed or timed out had sometimes taken effect](cancelled-write-took-effect.md) | J4 | fixed |
| WRONG | [In a filter, CASE NULL WHEN IS DISTINCT FROM x took no branch](case-of-null-took-no-branch-in-a-filter.md) |  | fixed |
| WRONG | [A cast of json_parse saw the text instead of the JSON](cast-of-parsed-json-saw-the-raw-text.md) |  | fixed |
| WRONG | [Chance in a lateral join or in a table function's argument was overlooked](chance-was-overlooked-in-a-plan.md) | O4 | fixed |
| WRONG | [Trino's JavaScript client got no rows from a repeated query or a lookup](clients-missed-rows-in-the-first-reply.md) |  | fixed |
| WRONG | [`system.runtime.queries` showed a committed write as failed](committed-write-was-listed-as-failed.md) |  | fixed |
| WRONG | [A comparison of rows was taken for never NULL, which also let NULL into a NOT NULL column](comparison-of-rows-was-taken-for-never-null.md) | D3 | fixed |
| WRONG | [A NULLIF or a CASE among the items of an IN list changed the answer for the other items](computed-item-of-a-list-overwrote-the-value.md) |  | fixed |
| WRONG | [The console rounded times to milliseconds](console-rounded-times.md) |  | fixed |
| WRONG | [A date began an hour off on the days when the clocks change](date-began-an-hour-off-when-the-clocks-changed.md) |  | fixed |
| WRONG | [`date_diff` counted a unit that lacked less than a millisecond](date-diff-counted-an-incomplete-unit.md) |  | fixed |
| WRONG | [A filter on a text cast to a date lost the years that do not have four digits](dates-as-texts-were-lost-outside-four-digits.md) |  | fixed |
| WRONG | [A decimal just beyond the middle of two reals became the farther one](decimal-became-the-farther-real.md) |  | fixed |
| WRONG | [`stddev` was infinite for numbers that differ by over 1e154](deviation-of-numbers-far-apart-is-infinite.md) |  | fixed |
| WRONG | [Two different subqueries were taken for one](different-subqueries-were-taken-for-one.md) |  | fixed |
| WRONG | [GROUP BY over an empty cross join invented groups](empty-cross-join-had-groups.md) | D2 | fixed |
| WRONG | [The last moment of a day was formatted as the next day](end-of-a-day-was-formatted-as-the-next.md) |  | fixed |
| WRONG | [IN missed equal values whose bits differ, and IN and ALL took NaN for a number](equal-values-in-lists.md) | D10 | fixed |
| WRONG | [A join on timestamps with zones, or on doubles, lost rows and showed the other side's value](equal-values-stood-in-for-each-other.md) |  | fixed |
| WRONG | [Equal values were merged before a join's or a subquery's condition could tell them apart](equal-values-were-merged-before-a-condition.md) |  | fixed |
| WRONG | [A join's condition was dropped when another made its two sides the same](equality-was-dropped-when-its-sides-became-the-same.md) |  | fixed |
| WRONG | [On the short path, `fail` returned its message](fail-returned-its-message.md) | O1 | fixed |
| WRONG | [Times beyond their types became other times](far-times-wrapped-round.md) |  | fixed |
| WRONG | [A field of a row whose TRY_CAST failed had a value](field-of-a-failed-cast-had-a-value.md) |  | fixed |
| WRONG | [The function format put the last moment of a day into the next](format-rounded-into-the-next-day.md) |  | fixed |
| WRONG | [Frames misread offsets that vary, or are large or wide](frames-misread-their-offsets.md) |  | fixed |
| WRONG | [A FULL JOIN lost the unmatched row of a side that had one row and no used column](full-join-lost-a-single-unmatched-row.md) |  | fixed |
| WRONG | [A window's infinite range was wrong at an infinite key](infinite-range-missed-the-other-infinity.md) |  | fixed |
| WRONG | [An infinite `REAL` was not found in a list of doubles](infinite-real-was-not-found-in-a-list-of-doubles.md) |  | fixed |
| WRONG | [A view that runs as its reader had two results through another user's view](invoker-view-had-two-results.md) | O9 | fixed |
| WRONG | [A join dropped rows of a page that had one key throughout](join-dropped-a-page-of-one-key.md) |  | fixed |
| WRONG | [A join of CHAR to VARCHAR lost every row whose key was shorter than its column](join-of-char-and-varchar-found-nothing.md) | D14 | fixed |
| WRONG | [Several JSON functions rounded a fraction to a double's digits](json-fractions-are-read-as-doubles.md) |  | fixed |
| WRONG | [json_extract_scalar inside transform read another value than the one it named](json-in-transform-read-another-value.md) | D4 | fixed |
| WRONG | [Keys of JSON that differ in case were taken for one](json-keys-were-compared-without-case.md) | O3 | fixed |
| WRONG | [Equal JSON objects differed if their keys came in another order](json-objects-are-compared-as-texts.md) |  | fixed |
| WRONG | [Arithmetic in a JSON path rounded a long fraction to a double](json-path-computes-with-doubles.md) |  | fixed |
| WRONG | [A join's keys filtered its rows away if they held NULL or NaN](keys-with-null-filtered-a-joins-rows-away.md) |  | fixed |
| WRONG | [A lambda read a key of the JSON column that its argument hid](lambda-read-the-json-column-that-it-hid.md) |  | fixed |
| WRONG | [A decimal that was too large for its type became another number](large-decimal-was-stored-as-another-number.md) | D15 | fixed |
| WRONG | [A quotient of decimals that was too large became another number](large-quotient-became-another-number.md) |  | fixed |
| WRONG | [In a LEFT JOIN LATERAL, an outer column that the subquery repeated kept its value for a row without a match](lateral-join-repeated-an-outer-column-without-a-match.md) |  | fixed |
| WRONG | [A row without a match in a left join was counted as no row, or got values from a lateral subquery](left-join-computed-values-without-a-match.md) | D8 | fixed |
| WRONG | [Under a LIMIT, a ROLLUP of no rows lost its total](limit-dropped-the-total-of-no-rows.md) |  | fixed |
| WRONG | [Under a LIMIT, FETCH FIRST WITH TIES gave any rows instead of the first](limit-took-any-rows-of-a-limit-with-ties.md) |  | fixed |
| WRONG | [`listagg` dropped its last 1,024 values if it had a multiple of 1,024](listagg-dropped-its-last-values.md) |  | fixed |
| WRONG | [A listing that named one table was empty, without an error, if the catalog was out of reach](listing-of-one-table-was-empty-in-an-outage.md) |  | fixed |
| WRONG | [A slice of the greatest length was empty](longest-slice-was-empty.md) |  | fixed |
| WRONG | [A request to S3 or a catalog service could arrive after SETTLE WRITES had succeeded](lost-request-landed-after-the-settling.md) |  | fixed |
| WRONG | [The mean of bigints over a window depended on the order of its rows](mean-of-bigints-over-a-window-was-inexact.md) | O8 | fixed |
| WRONG | [`avg` of a wide decimal was another number, or failed](mean-of-wide-decimals-lost-its-scale.md) | D207 | fixed |
| WRONG | [A MERGE doubled a row that two source rows reached through different clauses](merge-doubled-a-row-that-two-clauses-changed.md) |  | fixed |
| WRONG | [`s.length()` of a lambda's argument or of a result's column was that of the table's column](methods-of-columns-of-one-name-were-taken-for-one.md) |  | fixed |
| WRONG | [Moving sums and averages kept the damage of an outlier, and window sums of bigints wrapped round](moving-sum-remembered-an-outlier.md) | D6 | fixed |
| WRONG | [A named window was taken for a partition by the column of that name](named-window-was-taken-for-a-partition.md) |  | fixed |
| WRONG | [A NaN of the type NUMBER hid a subquery's other values from < ANY](nan-of-number-hid-values-from-any.md) |  | fixed |
| WRONG | [A constant NaN took the branch for NaN in a simple CASE](nan-took-its-own-branch-of-a-case.md) |  | fixed |
| WRONG | [from_unixtime took NaN for the first moment of 1970](nan-was-the-first-moment-of-1970.md) |  | fixed |
| WRONG | [A JSON number such as 1.0E10 differed from itself once it had been extracted](one-json-number-gets-two-spellings.md) |  | fixed |
| WRONG | [The order of a table's columns decided which tied row a source took](order-of-columns-decided-a-tie.md) |  | fixed |
| WRONG | [Under an outer `LIMIT`, a subquery's `ORDER BY ... LIMIT` took the first rows of each file](outer-limit-took-the-first-rows-of-each-file.md) |  | fixed |
| WRONG | [Parquet's decoders misread three rare layouts](parquet-decoders-misread-rare-layouts.md) |  | fixed |
| WRONG | [Beside a distinct aggregate, a plain one covered only one of its values](plain-aggregate-covered-one-distinct-value.md) |  | fixed |
| WRONG | [Between precise timestamps with a zone, days and months were counted in UTC](precise-timestamps-counted-months-in-utc.md) |  | fixed |
| WRONG | [`PREPARE` swapped the parameters of `trim`](prepare-swapped-the-parameters-of-trim.md) |  | fixed |
| WRONG | [A `WITH` query or a view that a statement used twice had two results](query-used-twice-had-two-results.md) |  | fixed |
| WRONG | [A window's range held the wrong rows near midnight, and beside a NaN](range-frame-missed-rows-near-midnight-or-nan.md) |  | fixed |
| WRONG | [A window's `RANGE` over a decimal of 38 digits took rows beyond its offset](range-over-a-wide-decimal-was-rounded.md) |  | fixed |
| WRONG | [A wrong clock or a pause made reads by time give the wrong version](reads-by-time-go-by-each-gateways-clock.md) | Q3, L4, L2 | fixed |
| WRONG | [A recursion with an inner `WITH` repeated its first step](recursion-repeated-its-first-step.md) | O2 | fixed |
| WRONG | [In a recursion, a column showed the next column's values](recursion-showed-another-columns-values.md) | O7 | fixed |
| WRONG | [A right or full join with a LATERAL, an UNNEST or a JSON_TABLE repeated or lost rows](right-join-repeated-the-rows-of-a-lateral.md) |  | fixed |
| WRONG | [Four or more sums of a CASE tested their conditions once for all equal values](row-of-sums-tested-its-conditions-once.md) |  | fixed |
| WRONG | [The rows of ORDER BY with FETCH FIRST WITH TIES came unsorted](rows-with-ties-came-unsorted.md) |  | fixed |
| WRONG | [`random()` was drawn too often or too seldom](rules-repeated-merged-or-moved-a-draw.md) | D206 | fixed |
| WRONG | [A sequence of precise timestamps went beyond its end](sequence-of-timestamps-passed-its-end.md) |  | fixed |
| WRONG | [A shared answer kept yesterday's date in a zone with an odd offset](shared-answer-kept-yesterdays-date.md) |  | fixed |
| WRONG | [A shared answer could outlive the version that it was read from](shared-answer-outlived-its-version.md) |  | fixed |
| WRONG | [CASE a WHEN ... took a NULL for zero if the value after WHEN had a condition of its own](simple-case-took-null-for-zero.md) |  | fixed |
| WRONG | [A write under a clock that was set back can change what `FOR TIMESTAMP AS OF` shows of a quiet table](slow-clock-changes-a-quiet-tables-past.md) |  | fixed |
| WRONG | [Many functions and rules gave small wrong answers that Trino had fixed since our version](small-wrong-answers-that-trino-had-fixed.md) |  | fixed |
| WRONG | [Threads shared a function's buffer, and a join lost rows](threads-shared-a-functions-buffer.md) |  | fixed |
| WRONG | [The time of day before 1970, LIKE with an emoji, and array_except of an empty array were wrong](three-functions-gave-wrong-values.md) | D16 | fixed |
| WRONG | [Around a subquery with an OFFSET, FETCH FIRST WITH TIES gave other rows](ties-were-chosen-among-skipped-rows.md) |  | fixed |
| WRONG | [A time of day was taken to be later than 23:59:59.999](time-of-day-compared-with-the-last-second.md) |  | fixed |
| WRONG | [A timestamp plus a very long interval wrapped round](timestamp-plus-a-long-interval-wrapped-round.md) |  | fixed |
| WRONG | [A timestamp that was compared with a constant with a zone passed other rows than with a column](timestamps-compared-with-a-zone.md) | D9 | fixed |
| WRONG | [After the upgrade, rows with a mended time or number changed sides in silence](mended-functions-moved-held-out-rows.md) |  | fixed |
| WRONG | [Trimming other characters off a `CHAR` took its spaces too](trimmed-char-lost-its-spaces.md) | D213 | fixed |
| WRONG | [date_trunc compared with a constant in the last year of its type gave a wrong answer, or failed](truncated-time-compared-with-the-last-year.md) |  | fixed |
| WRONG | [`TRY_CAST` and `TRY` turned a refusal of memory into NULL, which an `INSERT` then stored](try-cast-took-a-refusal-of-memory-for-null.md) | J1 | fixed |
| WRONG | [On the short path, `TRY` caught the failure of an operand that a query skips](try-caught-an-operand-that-a-query-skips.md) |  | fixed |
| WRONG | [Two distinct counts over an Iceberg table lost the group whose key is NULL](two-distinct-counts-lost-the-group-of-null.md) |  | fixed |
| WRONG | [width_bucket put a value that was within its bounds outside them](value-within-the-bounds-had-no-bucket.md) |  | fixed |
| WRONG | [Equal numbers had a variance, which was NaN beyond 1e154](variance-of-huge-numbers-is-nan.md) |  | fixed |
| WRONG | [A view with `p.*` over a table function lost the columns of its input](view-of-a-functions-alias-lost-its-input.md) |  | fixed |
| WRONG | [A view of a star gave other rows once its table had gained a column](view-of-a-star-changed-its-rows.md) |  | fixed |
| WRONG | [A view swapped the columns of a table that was rebuilt in another order](view-swapped-the-columns-of-a-rebuilt-table.md) |  | fixed |
| WRONG | [A view from before format 4 could show other columns once its source had changed](older-views-had-no-note-of-their-sources.md) |  | fixed |
| WRONG | [A view took the fields of a row by their places in `UNNEST` and `row.*`](view-swapped-the-fields-of-an-unnested-row.md) |  | fixed |
| WRONG | [A view swapped the columns under a table function's alias](view-swapped-the-columns-under-a-functions-alias.md) |  | fixed |
| WRONG | [A view showed one field of a row under the name of another, after its table had been replaced](view-swapped-the-fields-of-a-row.md) | D13 | fixed |
| WRONG | [Some views of `*` gave other rows after a column was added](views-of-a-star-took-a-new-column-for-an-old-one.md) |  | fixed |
| WRONG | [Some views still failed, or gave other rows, once a table had gained a column](views-still-saw-new-columns.md) |  | fixed |
| WRONG | [A write whose client had gone committed after the client had looked for it, so that repeating it doubled its rows](write-committed-after-the-look.md) | A2 | fixed |
| WRONG | [A write under a slow clock answered for the time before it](write-under-a-slow-clock-stands-for-the-past.md) |  | fixed |
| WRONG | [A time of autumn's repeated hour reached clients an hour early](repeated-hour-arrived-an-hour-early.md) | E308 | fixed |
| WRONG | [A condition above a scan could lose its part that is a range](condition-above-a-scan-could-lose-its-range.md) |  | fixed |
| WRONG | [A filtered count of one row was always 1](filtered-count-of-one-row-was-one.md) | D303 | fixed |
| WRONG | [A `LATERAL` lost what stood around a scalar subquery without a match](lateral-lost-what-stood-around-a-scalar-subquery.md) | D309 | fixed |
| WRONG | [`ORDER BY ... LIMIT` beside a correlated subquery took any rows](limit-after-a-correlated-subquery-took-any-rows.md) |  | fixed |
| WRONG | [Equal maps with a NaN key were distinct](maps-with-a-nan-key-were-distinct.md) |  | fixed |
| WRONG | [`MATCH` cut or rounded its value](match-narrowed-its-value.md) | D304 | fixed |
| WRONG | [Two equal, nested `MATCH_RECOGNIZE`s ran as one](nested-equal-patterns-ran-as-one.md) | D307 | fixed |
| WRONG | [A grouping could lose rows if NULL filled its table just before a spill](null-that-filled-a-grouping-could-lose-rows.md) |  | fixed |
| WRONG | [Over a window with a pattern, aggregates ignored `DISTINCT` and `ORDER BY`](pattern-window-ignored-distinct-and-order.md) | D302 | fixed |
| WRONG | [`PIVOT` gave a key once for each grouping set that had it](pivot-repeated-a-key.md) |  | fixed |
| WRONG | [A `REAL` in a `VARIANT` gained digits](real-in-a-variant-gained-digits.md) |  | fixed |
| WRONG | [Row patterns missed matches with `PREV(CLASSIFIER())` or `FIRST(x, n)`](row-patterns-dropped-attempts-that-differed.md) | D306 | fixed |
| WRONG | [A window that spilled lost its input's order](spilled-window-lost-its-inputs-order.md) | D310 | fixed |
| WRONG | [A timestamp that gained a zone was rounded twice](timestamp-with-a-zone-was-rounded-twice.md) | D305 | fixed |
| WRONG | [A view swapped values once a stored row's fields changed places](view-followed-a-rows-fields-by-place.md) | D301 | fixed |
| WRONG | [A change could miss a conflict with a row that only its column's wider type can hold](widened-bounds-hid-a-conflict.md) |  | fixed |
| WRONG | [Another engine's view follows its sources when their columns change](another-engines-view-follows-its-sources.md) |  | **open** |
| WRONG | [The last second of the year 294247 wrapped round to the year -290308](last-second-of-a-timestamp-wrapped-round.md) |  | fixed |
| WRONG | [After an upgrade, a mended condition or key moved trained rows into the holdout](mended-condition-moved-held-out-rows.md) | M302 | fixed |
| WRONG | [A routine got the code of an earlier one, whose callee took NULL otherwise](routine-got-the-code-of-another.md) |  | fixed |
| WRONG | [Variants from arrays were given the room of others](variants-from-arrays-overran-their-room.md) |  | fixed |
| WRONG | [After an upgrade with many views, a gateway served before they were bound](gateway-served-before-its-views-were-bound.md) |  | fixed |
| WRONG | [In a `LATERAL`, a subquery of two columns without a match was not NULL](subquery-of-two-columns-in-a-lateral-was-not-null.md) |  | fixed |
| WRONG | [A view picked other rows for a table function once a row's fields changed places](view-took-fields-by-place-in-a-functions-input.md) |  | fixed |
| HOLE | [The address of a refusal answered for any statement](address-of-a-refusal-answered-for-any-statement.md) |  | fixed |
| CRASH | [`optimize` of a table with very many files ended the gateway](optimize-of-many-files-ended-the-gateway.md) |  | fixed |
| CRASH | [Folding the deletions of a table with wide rows ended the node](folding-wide-rows-ended-the-node.md) | I302 | fixed |
| CRASH | [Lookups in a table with many deleted rows ended the gateway](lookups-after-deletes-ended-the-gateway.md) | I301 | fixed |
| CRASH | [Planning an `ORDER BY ... LIMIT` on texts ended the gateway](search-for-first-rows-ended-the-gateway.md) | C302 | fixed |
| HANG | [A write that was fenced off held up the other writes to its table on its gateway](fenced-write-held-up-its-table.md) |  | fixed |
| HANG | [A gateway that came back as a worker kept a user from settling](former-gateway-kept-a-user-from-settling.md) |  | fixed |
| HANG | [On full disks, versions that were no longer kept never freed their room](full-disks-keep-expired-versions.md) | Y4 | fixed |
| HANG | [A cast of a number with a huge exponent to a decimal did not end](huge-exponent-held-up-a-cast.md) |  | fixed |
| PROMISE | [A view could not be made if it named the columns of a query `TABLE t` with their table](view-of-a-table-query-could-not-be-bound.md) |  | fixed |
| PROMISE | [A view could not be made if `GROUPING` named a column with its table](view-with-a-qualified-grouping-could-not-be-bound.md) |  | fixed |
| PROMISE | [ALL and ANY of arrays over an UNNEST of the row's own column were refused](arrays-compared-with-an-unnest-were-refused.md) |  | fixed |
| PROMISE | [A busy gateway forgot a result whose reader paused for ten seconds before its last reply](busy-gateway-forgets-a-result-that-is-being-read.md) |  | fixed |
| PROMISE | [Statements ran out of memory when nodes' clocks were months or years apart](clocks-years-apart-fail-statements.md) |  | fixed |
| PROMISE | [Comparing a timestamp's day with a date that no timestamp reaches failed](comparison-with-a-date-beyond-all-timestamps-fails.md) |  | fixed |
| PROMISE | [`current_user` got an internal error beside an aggregate](current-user-failed-beside-an-aggregate.md) |  | fixed |
| PROMISE | [`weft sql` printed an array's decimals with exponents in CSV](decimals-in-arrays-were-printed-with-exponents.md) |  | fixed |
| PROMISE | [A DELETE failed with an internal error beside a widening and an INSERT](delete-fails-beside-a-widening.md) | M4 | fixed |
| PROMISE | [JDBC's description of a `TRAIN` was now and then answered as an update](described-training-was-answered-as-an-update.md) |  | fixed |
| PROMISE | [A statement that waited for an equal one was refused after two minutes](follower-of-a-long-query-was-refused.md) | O6 | fixed |
| PROMISE | [A write whose gateway had forgotten it failed without saying that it may have been made](forgotten-write-failed-without-advice.md) |  | fixed |
| PROMISE | [JDBC could not read the metadata of a prepared `TRAIN`](jdbc-could-not-describe-a-training.md) |  | fixed |
| PROMISE | [JSON output quoted a row's decimal beside a time](json-output-quotes-a-decimal-beside-a-time.md) |  | fixed |
| PROMISE | [A write's reply that was asked for again late got a 404 from a busy gateway](late-repeat-of-a-writes-reply-got-404.md) |  | fixed |
| PROMISE | [A row pattern got an internal error if it shared an expression with its window](pattern-sharing-an-expression-with-its-window-failed.md) |  | fixed |
| PROMISE | [`JOIN LATERAL ... USING` gave an internal error](lateral-with-using-was-an-internal-error.md) |  | fixed |
| PROMISE | [`t.j.a.bigint()` was refused](long-json-path-before-a-method-is-refused.md) |  | fixed |
| PROMISE | [A window's range of millions of years failed for times of day](long-range-of-times-of-day-overflowed.md) |  | fixed |
| PROMISE | [A part of a text failed if its length was near the greatest integer](longest-substring-failed.md) |  | fixed |
| PROMISE | [A lookup's lost reply could not be fetched again after a collection](lost-reply-of-a-lookup-went-with-a-collection.md) |  | fixed |
| PROMISE | [`weft sql` did not say why it could not print a map whose keys are arrays](map-with-nested-keys-failed-without-a-reason.md) |  | fixed |
| PROMISE | [`s.length()` is refused in a window's `ORDER BY`](method-in-a-window-is-refused.md) |  | fixed |
| PROMISE | [`s.length()` got an internal error if `s` was not grouped](method-of-an-ungrouped-column-gets-an-internal-error.md) |  | fixed |
| PROMISE | [With passwords, npm's client could not cancel its statement](npm-client-cannot-cancel-with-passwords.md) |  | fixed |
| PROMISE | [The manual's `predict` was a syntax error through Ibis](manuals-predict-failed-through-ibis.md) | A205 | fixed |
| PROMISE | [NULLIF and BETWEEN of a computed value failed inside lambdas, TRY and recursive queries](nullif-and-between-failed-in-lambdas.md) | D17 | fixed |
| PROMISE | [`CREATE TABLE IF NOT EXISTS ... AS` fails if another statement makes the table while it runs](overtaken-create-if-not-exists-as-fails.md) |  | **open** |
| PROMISE | [A prepared view was stored with its question mark](prepared-view-kept-its-question-mark.md) |  | fixed |
| PROMISE | [With all workers down, a query failed without saying that it can be retried](query-without-workers-gave-no-advice.md) |  | fixed |
| PROMISE | [A NEAREST join took time in the square of a key's history](nearest-join-was-quadratic.md) | A206 | fixed |
| PROMISE | [A NEAREST join of a few rows to a long history failed for memory](nearest-of-few-rows-failed-for-memory.md) |  | fixed |
| PROMISE | [A window's range failed if it reached beyond its key's type](range-frame-beyond-its-type-fails.md) |  | fixed |
| PROMISE | [reduce_agg failed beside a distinct aggregate](reduce-agg-failed-beside-a-distinct-aggregate.md) |  | fixed |
| PROMISE | [A second use made a valid subquery unsupported](second-use-made-a-subquery-unsupported.md) | O5 | fixed |
| PROMISE | [After SET TIME ZONE, every statement of the session failed](set-time-zone-broke-the-session.md) |  | fixed |
| PROMISE | [A recursion over a ranked view had too many stages](shared-results-used-up-the-stages.md) | O10 | fixed |
| PROMISE | [The short path skipped an operand that fails beside a NULL](short-path-skipped-an-operand-that-fails.md) |  | fixed |
| PROMISE | [CASE a WHEN b, with a column after WHEN, failed with an internal error right above a scan](simple-case-failed-above-a-scan.md) |  | fixed |
| PROMISE | [A gateway whose clock was behind refused reads of recent moments](slow-gateway-takes-the-past-for-the-future.md) |  | fixed |
| PROMISE | [A small `INSERT` into a table without a layout left a file from each node](small-insert-writes-a-file-on-each-node.md) | M6 | fixed |
| PROMISE | [A few unusual statements got an internal error](some-statements-get-an-internal-error.md) |  | fixed |
| PROMISE | [Some views of `*` went stale when a column was added](some-views-of-a-star-go-stale.md) |  | fixed |
| PROMISE | [A worker merged nothing until a query had reached it](started-workers-merged-nothing.md) | Y8 | fixed |
| PROMISE | [A recursion whose step reads its rows twice through an inner `WITH` takes very long to plan](step-that-reads-its-rows-twice-is-planned-for-minutes.md) |  | **open** |
| PROMISE | [A query that was stopped while it filled a shared cache failed those that waited for the same entry](stopped-loader-fails-those-that-wait-for-it.md) |  | fixed |
| PROMISE | [A node that was stopped failed others' statements with an internal error](stopping-node-gave-an-internal-error.md) |  | fixed |
| PROMISE | [A read of a dropped model's tag was told to name the version by its number](tag-of-a-dropped-model.md) |  | fixed |
| PROMISE | [A model's query was refused if it chose rows with ties that held a map](ties-over-maps-were-refused-in-a-source.md) |  | fixed |
| PROMISE | [A transaction lost the version that it had read by time](transaction-loses-a-version-read-by-time.md) | M5 | fixed |
| PROMISE | [Comparing a truncated time with a constant in its type's first year failed](truncated-time-compared-with-the-first-year-fails.md) |  | fixed |
| PROMISE | [TRY let the overflow of a cast or a division through](try-let-an-overflow-through.md) |  | fixed |
| PROMISE | [A `UNION ALL` of a table and a query that is used twice failed](union-with-a-shared-result-failed.md) |  | fixed |
| PROMISE | [A `UNION ALL` of a table and a table function failed](union-with-a-table-function-failed.md) | Z11 | fixed |
| PROMISE | [unregister_table failed in the catalog of a service](unregistering-from-a-catalog-service-failed.md) |  | fixed |
| PROMISE | [Several valid statements failed with internal errors](valid-statements-failed.md) | D12 | fixed |
| PROMISE | [A view was called stale once the view beneath it had gained a column](view-of-a-grown-view-was-called-stale.md) |  | fixed |
| PROMISE | [Arithmetic on wide decimals failed although the result fits](wide-decimals-failed-although-the-result-fits.md) |  | fixed |
| PROMISE | [Comparing year(d) with a very large number failed with an internal error](year-compared-with-a-large-number-failed.md) |  | fixed |
| PROMISE | [A few lost or damaged files stopped the folding of all others](bad-files-stopped-the-folding-of-sound-ones.md) | M308, I305 | fixed |
| PROMISE | [A change that was joined by a `JSON` column failed with an internal error](change-joined-by-json-failed.md) | C301 | fixed |
| PROMISE | [One large view made a whole backup of 45dc9e81 impossible to restore](large-view-blocked-an-old-backup.md) | B301 | fixed |
| PROMISE | [Bloom filters on 200 columns made tiny files that no merge took](many-bloom-filters-made-tiny-files.md) | I306 | fixed |
| PROMISE | [A change whose condition has `NOT IN (subquery)`, or a subquery under `OR`, conflicts with any other](not-in-conflicts-with-any-change.md) | M307 | **open** |
| PROMISE | [`optimize` succeeded and left a deleted row in a current file](optimize-left-a-deleted-row.md) | K302 | fixed |
| PROMISE | [A write with `ORDER BY` stored its rows in another order](order-by-stored-wide-rows-out-of-order.md) | K303 | fixed |
| PROMISE | [A recursion that was named like an outer `WITH` query failed inside](recursion-named-like-an-outer-query-failed.md) |  | fixed |
| PROMISE | [A short view of a wide table was refused as over 1 MB](short-view-of-a-wide-table-was-refused.md) | B305 | fixed |
| PROMISE | [A `MERGE` whose source took over 30 s conflicted with every other change](slow-source-conflicted-with-any-change.md) |  | fixed |
| PROMISE | [Several `UPDATE`s of sorted tables failed for memory](sorted-updates-ran-out-of-memory.md) | I303 | fixed |
| PROMISE | [A change whose condition had `try` conflicted with any other](try-conflicted-with-any-change.md) | M307 | fixed |
| PROMISE | [The upgrade filled a catalog that was three eighths full](upgrade-filled-the-catalog.md) | B303 | fixed |
| PROMISE | [The upgrade made large views unreadable](upgrade-made-large-views-unreadable.md) | B302 | fixed |
| PROMISE | [An absent gateway refused an operator's prepared query, and took a write for an operator's query](operators-statements-were-told-by-a-pattern.md) | B304, M309 | fixed |
| PROMISE | [`weft away` allowed a stop while a client still read its result](stop-did-not-wait-for-a-readers-last-reply.md) | E304 | fixed |
| PROMISE | [`NEAREST` of a few filtered rows failed for memory beside a busy key](nearest-of-filtered-rows-failed-for-a-busy-key.md) | D308 | fixed |
| PROMISE | [`NEAREST` of a few rows that no estimate finds fails for memory beside a busy key](nearest-of-uncounted-rows-fails-for-a-busy-key.md) | D308 | **open** |
| PROMISE | [A view of very many fields of rows exceeds the planning budget](view-of-many-wide-rows-exceeds-the-planning-budget.md) |  | **open** |

## Stored files

| Class | Bug | Id | State |
|---|---|---|---|
| LOSS | [A backup judged a lost version by one index, and so deleted its last copy or failed](backup-judged-a-lost-version-by-one-index.md) |  | fixed |
| LOSS | [A backup left out sound versions whose lost encoding the target had](backup-left-out-sound-versions.md) |  | fixed |
| LOSS | [A backup of format 3 that had lost its index was dropped without a word](backup-of-format-3-without-its-index-was-dropped.md) |  | fixed |
| LOSS | [A backup that had lost its list or its index vanished without a word](backup-that-lost-a-half-vanished.md) |  | fixed |
| LOSS | [A folder that was copied into place was empty after a loss of power](copied-folder-was-not-synced.md) |  | fixed |
| LOSS | [A node whose folder had lost its identity joined as a new one, and deleted its copies](copies-without-an-identity-were-deleted.md) |  | fixed |
| LOSS | [Copy groups were forgotten while their manifest was unread](copy-groups-were-forgotten-beside-an-unread-manifest.md) |  | fixed |
| LOSS | [A drain gave up the last sound copy if all the others went bad after they were checked](drain-trusts-copies-that-went-bad-after-their-check.md) |  | fixed |
| LOSS | [`weft backups expire` deleted the only whole backup when the kept one had lost a file](expiry-deleted-the-only-whole-backup.md) |  | fixed |
| LOSS | [Files were collected that a gateway in the midst of a catch-up would have gone back to](files-were-collected-before-a-catch-up-was-whole.md) |  | fixed |
| LOSS | [After a restore past a lost version, the gap in a model's history stayed if the disks returned only after that version had expired](gap-in-a-history-outlasts-the-return-of-its-disks.md) |  | fixed |
| LOSS | [A model's history was given up for good while its disks were only mislaid](history-was-given-up-while-disks-were-mislaid.md) | H2 | fixed |
| LOSS | [A move could end although a holder had found its copy bad since it reported](move-ended-on-stale-reports.md) |  | fixed |
| LOSS | [A model that was restored alone lost its comment](restored-model-lost-its-comment.md) |  | fixed |
| LOSS | [A retiring group could take a file and then be deleted](retiring-group-took-a-file.md) |  | fixed |
| LOSS | [Two disks that ended up in one machine became one copy](two-disks-in-one-machine-became-one-copy.md) |  | fixed |
| LOSS | [A drain without FORCE cost a copy if the spare machine was full](unforced-drain-cost-a-copy.md) |  | fixed |
| LOSS | [While a drain waited, writes were confirmed with one copy](waiting-drain-left-new-files-one-copy.md) | B6 | fixed |
| LOSS | [A whole restore destroyed all dropped tables](whole-restore-destroys-dropped-tables.md) | R1 | fixed |
| LOSS | [A version that was written while two of three nodes lacked their disks was lost when the disks returned](write-was-lost-when-two-of-three-disks-returned.md) |  | fixed |
| LOSS | [Writes are out of reach if all their holders started without their disks one after another, and the disks are put back together](writes-are-lost-if-disks-replaced-in-turn-return-together.md) |  | **open** |
| LOSS | [Writes were confirmed on nodes that had started without their disks, and were lost when the disks returned](writes-on-nodes-without-their-disks-were-lost.md) | B22 | fixed |
| LOSS | [A write could lie only on nodes without their disks, if every other node had once replaced a disk too](writes-passed-over-the-one-node-with-its-disk.md) |  | fixed |
| LOSS | [A write could lie only on nodes without their disks, if one of those disks had held nothing](writes-relied-on-a-node-whose-mislaid-disk-held-nothing.md) |  | fixed |
| WRONG | [`system.lost_files` counted a lost manifest's deleted rows, and some rows twice](lost-manifest-counted-deleted-rows.md) |  | fixed |
| WRONG | [A restored table answered a moment that a step back of the clock had left in doubt](restore-forgot-a-step-back-of-the-clock.md) |  | fixed |
| WRONG | [After a restore past a lost version, the history was silently shorter](restore-past-a-lost-version-shortened-the-history.md) | H13 | fixed |
| WRONG | [A restored table with a long history answered a moment that a step back of the clock had left in doubt](restored-pages-escaped-a-step-back-of-the-clock.md) |  | fixed |
| CRASH | [A node did not start on a full disk, though its kept files could give way](node-did-not-start-beside-its-kept-files.md) |  | fixed |
| CRASH | [A job's sampling filled the disk to its last byte](sampling-filled-the-disk-past-its-reserve.md) | H14 | fixed |
| HANG | [The drain of all holders of a file asked for a machine that would not help](drain-of-all-holders-asked-for-another-machine.md) |  | fixed |
| HANG | [An empty copy group held up the drain of two dead nodes](empty-group-held-up-the-drain-of-two-dead-nodes.md) |  | fixed |
| HANG | [A gateway did not start on a full disk that had no kept files](full-disk-kept-a-gateway-from-starting.md) |  | fixed |
| HANG | [`DRAIN NODE` and `weft drain --no-wait` never removed a gateway](gateway-left-only-when-drained-twice.md) |  | fixed |
| HANG | [`weft local start` hung beside a node that was full, draining or away](local-start-hung-beside-an-avoided-node.md) |  | fixed |
| HANG | [One lost manifest kept the drain of every dead node from ending](lost-manifest-blocked-the-drain-of-any-dead-node.md) | B26 | fixed |
| HANG | [Repair and drain waited for ever on a node whose disk was dead or full](repair-waited-for-a-dead-or-full-disk.md) | B7 | fixed |
| HANG | [A dead node could not be drained, nor a dead gateway replaced, while a long job ran](running-job-held-up-the-drain-of-a-dead-node.md) |  | fixed |
| HANG | [A repair clung to a node that could not reach the other holders](repair-clung-to-a-node-that-could-not-fetch.md) | O304 | fixed |
| HANG | [The balancer moved groups to a node that could not fetch, again and again](balancing-to-a-cut-node-never-ended.md) |  | fixed |
| PROMISE | [Saves and third copies filled one disk while others had room, which cost the job its attempt](one-short-disk-cost-a-job-its-attempt.md) |  | fixed |
| PROMISE | [A backup held versions beyond keep_versions, with deleted rows](backup-holds-uncounted-versions.md) | R5 | fixed |
| PROMISE | [Tables' files moved to and fro for as long as a job ran](balancer-chased-a-jobs-files.md) |  | fixed |
| PROMISE | [Beside small appends, the balancer moved a new group every two seconds, without end](balancer-chased-small-appends.md) |  | fixed |
| PROMISE | [The balancer moved a job's files, and the nodes that gave them up kept them for a day](leaver-kept-dead-checkpoints.md) |  | fixed |
| PROMISE | [After an upgrade, a backup that had broken off blocked restores and expiry](broken-off-backup-of-format-3-blocked-restores.md) |  | fixed |
| PROMISE | [While some manifest was lost, a reader whose snapshot had expired was told that its file was lost](collected-file-is-called-lost-beside-a-lost-manifest.md) |  | fixed |
| PROMISE | [`CREATE MODEL` reported a lack of machines as the user's mistake](commands-blamed-the-user-for-dead-nodes.md) |  | fixed |
| PROMISE | [After a rack's outage, all copies stayed in the other rack for good](copies-stayed-in-one-rack.md) | B12 | fixed |
| PROMISE | [Copies that were out of sight for a moment were written off until a restart](copies-were-forgotten-after-a-blip.md) | B19 | fixed |
| PROMISE | [A restore failed on a damaged file although its spare was sound](damaged-file-hid-its-sound-spare.md) |  | fixed |
| PROMISE | [One damaged index blocked the other backups](damaged-index-blocked-other-backups.md) |  | fixed |
| PROMISE | [If no index of a target was sound, another cluster's backup needed no `--replace`](damaged-index-let-another-cluster-expire-a-backup.md) |  | fixed |
| PROMISE | [A drain that lacked a majority of the nodes waited without saying why](drain-without-a-majority-was-silent.md) |  | fixed |
| PROMISE | [While a gateway is down, dropping an older table frees no space](drop-frees-nothing-while-a-gateway-is-down.md) |  | **open** |
| PROMISE | [A restore that did not fit, or was cancelled, kept its room for a day](failed-restore-keeps-disks-full.md) |  | fixed |
| PROMISE | [A former member's notice refused every backup that needed one of its files](former-members-notice-refused-backups.md) |  | fixed |
| PROMISE | [A full disk under the sampled rows was a bus error, which failed the job for good](full-disk-under-sampled-rows-was-a-bus-error.md) | I2 | fixed |
| PROMISE | [Files were collected that a gateway which was taken for down had just been told of](gateway-was-sent-more-than-a-round-knew.md) |  | fixed |
| PROMISE | [A gateway whose disk was failing was still given rows to write](gateway-with-a-bad-disk-was-given-rows-to-write.md) |  | fixed |
| PROMISE | [A pin that had lapsed claimed its collected files again, which were then called lost](lapsed-pin-came-back-to-life.md) |  | fixed |
| PROMISE | [After a long pause of its gateway, a read was told that its data was lost](lapsed-pin-was-reported-as-a-lost-file.md) | H3 | fixed |
| PROMISE | [An old version's lost encoding or held-out rows failed every backup](lost-encoding-of-an-old-version-failed-backups.md) |  | fixed |
| PROMISE | [One lost manifest stopped the collection of every file that was older than the leader](lost-manifest-stopped-collection.md) | B16 | fixed |
| PROMISE | [A lost terminal, or one broken connection, cancelled a backup](lost-terminal-cancels-a-backup.md) |  | fixed |
| PROMISE | [A lost version whose manifest filled a gap in a history failed every later backup to the same folder](lost-version-that-filled-a-gap-failed-backups.md) |  | fixed |
| PROMISE | [One nearly full disk failed every large write](nearly-full-disk-fails-large-writes.md) |  | fixed |
| PROMISE | [Another cluster's backup with a damaged index was expired without `--replace`, if an older one was this cluster's](older-index-spoke-for-another-clusters-backup.md) |  | fixed |
| PROMISE | [One large sort filled a node's disk, and stopped everybody's writes](one-sort-filled-a-nodes-disk.md) | G10 | fixed |
| PROMISE | [An outage of the catalog could fail an `INSERT` as an internal error](outage-under-the-store-was-an-internal-error.md) |  | fixed |
| PROMISE | [A restore of one table or model guessed its records from their keys](partial-restore-guessed-its-records.md) |  | fixed |
| PROMISE | [The wait for a third copy began again whenever every gateway restarted](restarts-put-off-the-third-copy.md) |  | fixed |
| PROMISE | [A restore gave up after trying a few nodes with dead disks, though others were sound](restore-gave-up-on-a-few-dead-disks.md) |  | fixed |
| PROMISE | [Restoring one table from a cluster whose clock was set back makes other tables refuse reads by time](restored-clock-step-refuses-other-tables.md) |  | **open** |
| PROMISE | [`weft restore` committed versions with one copy, and `min_copies` said 2](restored-versions-claimed-more-copies-than-they-had.md) | I3 | fixed |
| PROMISE | [A running query lost `m.inputs` when the model was replaced](running-query-lost-a-models-inputs.md) | A5 | fixed |
| PROMISE | [`weft status` said that no copies were missing when all of a file's were](status-hid-lost-files.md) | B8 | fixed |
| PROMISE | [A file that was lost or out of reach, or too few machines for a new one, reached clients as an internal error](store-failures-were-internal-errors.md) |  | fixed |
| PROMISE | [A gateway that ran, but whose catalog stood still, stopped the deletion of every file in the cluster](stuck-gateway-stopped-all-collection.md) |  | fixed |
| PROMISE | [Files that could not be fetched starved the repair of last copies](unreachable-files-starved-repair.md) |  | fixed |
| PROMISE | [Views of `SELECT *` broke when an upgrade added columns](views-of-a-star-broke-on-new-columns.md) |  | fixed |
| PROMISE | [A write that only nodes on replaced disks could take was refused without a remedy](write-beside-stand-ins-named-no-remedy.md) |  | fixed |
| PROMISE | [A write-off passed over dropped tables and old versions](write-off-passed-over-dropped-tables.md) |  | fixed |
| PROMISE | [A write from a `UNION ALL` ran out of memory on a small node](writers-of-a-union-ran-out-of-memory.md) |  | fixed |
| PROMISE | [Copies on a disk that hung counted as good, and `weft away` let the last readable one stop](copies-on-a-hung-disk-counted-as-good.md) | O301, O305 | fixed |
| PROMISE | [A gateway that became dedicated kept its copies for good](dedicated-gateway-kept-its-copies.md) | O302 | fixed |
| PROMISE | [A copy whose deletion had failed stayed until the node restarted](failed-deletion-was-never-repeated.md) | O303 | fixed |
| PROMISE | [`weft recover` asked nothing if a table's copies were damaged but had their length](recover-took-damaged-copies-for-files.md) | M312 | fixed |

## Models

| Class | Bug | Id | State |
|---|---|---|---|
| LOSS | [Replacing a model took away its tagged versions, grants and schedule without a word](replacing-a-model-dropped-its-tags.md) |  | fixed |
| WRONG | [A refit left the first biases at the shares of the old classes](first-biases-kept-the-old-classes.md) |  | fixed |
| WRONG | [With few rare rows in a batch, their class was predicted too low](rare-class-was-predicted-too-low.md) |  | fixed |
| WRONG | [A model that was drawn by class learned its rare rows by heart sooner](many-epochs-overfit-sooner-by-class.md) |  | fixed |
| WRONG | [`max_by` and `min_by` lost their `ORDER BY`](max-by-lost-its-order.md) |  | fixed |
| WRONG | [The counts of drawn rows were lost, or went to another class](counts-of-drawn-rows-went-astray.md) |  | fixed |
| WRONG | [Where no class is thinned, one with under a row in a batch was predicted too low](rare-class-is-too-low-where-none-is-thinned.md) |  | fixed |
| WRONG | [A rare class that came with a refit was predicted too low](rare-class-of-a-refit-was-too-low.md) |  | fixed |
| WRONG | [In 8 bits, a deep network predicted a rare label too high](eight-bits-predict-a-rare-label-too-high.md) |  | fixed |
| WRONG | [A class moved after a restore and a refit, and refits passed the limit of classes](a-class-moved-after-a-restore.md) | T4, V12 | fixed |
| WRONG | [After a refit that added a column, a night whose label had leaked into an old one was published](a-new-column-excused-a-leak-into-an-old-one.md) |  | fixed |
| WRONG | [A refit that added a column let a night with wrong labels be published](a-new-column-excused-wrong-labels.md) |  | fixed |
| WRONG | [A refit left a date or a vector constant, and removed the warning](a-refit-left-constant-inputs-dead.md) | T7 | fixed |
| WRONG | [A refit before `TRAIN` let a corrupt night be published](a-refit-let-a-corrupt-night-be-published.md) | T1 | fixed |
| WRONG | [A refit was published though it predicted otherwise](a-refit-published-other-predictions.md) | T2, T8 | fixed |
| WRONG | [A withheld version was published by a clone, or by a second `TRAIN`](a-verdict-did-not-stay-with-its-version.md) | T3, T13 | fixed |
| WRONG | [The real amounts in a column of zeros were taken for wild](amounts-among-zeros-were-taken-for-wild.md) |  | fixed |
| WRONG | [A model from a backup of format 1 scored with its withheld version](an-old-backup-forgot-a-withheld-result.md) |  | fixed |
| WRONG | [The ONNX export of an 8-bit model gave another class in 1% of the rows](an-onnx-export-left-out-the-rounding-to-8-bits.md) |  | fixed |
| WRONG | [The AUC ignored the rows' weights](auc-ignored-weights.md) |  | fixed |
| WRONG | [The AUC took confident probabilities for ties](auc-rounded-confident-probabilities.md) | F6 | fixed |
| WRONG | [A category that only held-out ids have was scored with random weights](categories-of-held-out-ids-kept-random-weights.md) |  | fixed |
| WRONG | [The default recipe could kill a layer for good, and the constant was published](default-recipe-killed-a-layer.md) | D203 | fixed |
| WRONG | [Uneven weights biased a model](heavy-rows-counted-for-one-batch.md) | D202 | fixed |
| WRONG | [The default recipe undercounts a few rows that hold most of the weight](muon-undercounts-a-few-heavy-rows.md) | D202 | fixed |
| WRONG | [Rows of weight 0 set the label's scale](weightless-rows-set-the-scales.md) | D204 | fixed |
| WRONG | [A model with class weights was published and stopped by a loss without them](class-weights-misled-publishing.md) |  | fixed |
| WRONG | [Among over 8,192 values, one that only held-out ids have was scored with random weights](common-terms-of-held-out-ids-kept-random-weights.md) |  | fixed |
| WRONG | [A column that was constant in training had a random effect later](constant-column-had-a-random-effect.md) |  | fixed |
| WRONG | [Copies of a row were fed together, so a large source of repeated rows trained a bad model](copies-of-a-row-were-fed-together.md) |  | fixed |
| WRONG | [`clip_norm` left out a dense table if another of its family had a row for each key](dense-table-was-left-out-of-the-clipped-norm.md) |  | fixed |
| WRONG | [The documents gave the wrong id for an embedded UUID](documented-id-of-a-uuid-was-wrong.md) | F6 | fixed |
| WRONG | [`drift` said 0 for arrays whose elements were missing or not scaled, and for dates](drift-called-unmeasured-arrays-unchanged.md) | A202, A203 | fixed |
| WRONG | [`drift` missed amounts and some categories, and took another type for a change](drift-missed-changes-and-saw-one-in-a-type.md) | T6, T11 | fixed |
| WRONG | [An older query whose equalities the optimizer made into a list with a NULL was taken for plain](equalities-with-a-null-passed-for-plain.md) |  | fixed |
| WRONG | [A prediction that took the gradient of a mean depended on how many rows were scored with it](gradient-of-a-mean-depended-on-other-rows.md) |  | fixed |
| WRONG | [In `'mixed'` and `'int8'`, half of a maximum's gradient was lost](half-of-a-rounded-maximums-gradient-was-lost.md) | S4 | fixed |
| WRONG | [The held-out loss of very small or large labels was 0 or infinite](held-out-loss-left-the-range-of-a-float.md) |  | fixed |
| WRONG | [A holdout kept the copies of a row together if rows began to repeat only after `CREATE MODEL`](holdout-keeps-copies-together-that-come-later.md) |  | fixed |
| WRONG | [A holdout without an id took all copies of a row or none](holdout-took-all-copies-of-a-row.md) | F3 | fixed |
| WRONG | [Duplicates lay on both sides of a holdout, so noise was published](duplicates-lay-on-both-sides-of-a-holdout.md) |  | fixed |
| WRONG | [Rows of weight 0 hid duplicates from the holdout, so noise was published](weightless-rows-hid-duplicates.md) |  | fixed |
| WRONG | [A rare label in a small category passed for an effect, and an honest constant was withheld](one-rare-label-passed-for-an-effect.md) |  | fixed |
| WRONG | [A large job without a holdout could publish a constant](constant-check-skipped-large-jobs.md) |  | fixed |
| WRONG | [With few held-out rows, a corrupt night passed for chance](small-holdout-excused-a-corrupt-night.md) |  | fixed |
| WRONG | [With a rare label, a better night was withheld as worse](rare-label-withheld-a-better-night.md) | A201 | fixed |
| WRONG | [`feature_importance` sampled different values instead of rows](importance-sampled-values-instead-of-rows.md) | F5 | fixed |
| WRONG | [A client in another zone or language than a model's author scored the model's own view with other values, and was not refused](input-of-predict-is-computed-in-the-clients-zone.md) |  | fixed |
| WRONG | [A model of embedded keys alone learned nothing](keys-alone-learned-nothing.md) |  | fixed |
| WRONG | [The launcher took any later Java, whose compiler nobody had tested for the kernels' bits](launcher-took-an-untested-java.md) |  | fixed |
| WRONG | [Logits that happened to sum to 1 were returned as probabilities](logits-that-summed-to-one-were-not-normalised.md) | F6 | fixed |
| WRONG | [Different decimal ids beyond 2^53 were taken for one](long-decimal-ids-were-taken-for-one.md) |  | fixed |
| WRONG | [When early stopping's best version was lost, the overfitted one was published without a word](lost-best-version-was-passed-over.md) | C10 | fixed |
| WRONG | [Probabilities got a softmax if they summed to 1 only for rows that can occur](made-up-rows-took-probabilities-for-logits.md) |  | fixed |
| WRONG | [A source with map_agg gave other weights on every run](map-agg-made-a-source-unrepeatable.md) |  | fixed |
| WRONG | [A source's mean of intervals depended on the order of its rows](mean-of-intervals-depended-on-the-order-of-rows.md) |  | fixed |
| WRONG | [`evaluate` made a partition of no rows, and `feature_importance` gave NaN for rows without weight](measures-of-no-rows-gave-a-row.md) |  | fixed |
| WRONG | [A misspelt column that a refit had brought was scored as NULL](misspelt-column-was-scored-as-null.md) | D212 | fixed |
| WRONG | [A model without a label was promoted to a classifier](model-without-a-label-was-promoted-to-a-classifier.md) |  | fixed |
| WRONG | [A source with a NEAREST join gave other weights on every run](nearest-join-made-a-source-unrepeatable.md) |  | fixed |
| WRONG | [That a number was NULL could not be learned](null-number-could-not-be-learned.md) |  | fixed |
| WRONG | [Numbers became keys or classes in silence](numbers-became-keys-or-classes-in-silence.md) |  | fixed |
| WRONG | [The numbers in a map were not scaled](numbers-in-maps-were-not-scaled.md) |  | fixed |
| WRONG | [After the upgrade, a model with a cut time in its query, or a `TRY_CAST`, trained to a constant](old-model-with-a-cut-time-trained-to-a-constant.md) |  | fixed |
| WRONG | [`training_batch` listed other rows than an older release trained on, if a mended fault of the SQL engine had changed them](older-batches-are-listed-from-mended-rows.md) |  | fixed |
| WRONG | [A holdout took all copies of one row, or none, if most other rows differed](one-common-row-stayed-on-one-side.md) |  | fixed |
| WRONG | [ONNX lost a label's digits, and did not know padded text](onnx-lost-digits-and-padded-text.md) |  | fixed |
| WRONG | [An ONNX file took a derived column under the name of the raw one](onnx-took-a-derived-column-under-the-raw-name.md) | D211 | fixed |
| WRONG | [A source could call random() in the argument of a table function](random-in-a-table-functions-argument.md) |  | fixed |
| WRONG | [Computing a lost version again erased held-out losses from its history](recomputing-erased-held-out-losses.md) | C11 | fixed |
| WRONG | [A refit or an import of an older version was published with other predictions](refit-of-an-older-transform-was-published.md) |  | fixed |
| WRONG | [A refit overlooked an id or a feature that it took from another table's column of the same name](refit-overlooks-an-id-of-the-same-name-in-another-table.md) | D209 | fixed |
| WRONG | [Most rows of an id that a join multiplies were left out](busy-id-of-a-join-was-left-out.md) | F302 | fixed |
| WRONG | [Noise was published once rows had 40 copies](copies-beyond-the-32nd-passed-for-evidence.md) | M305 | fixed |
| WRONG | [A result far worse than a constant was published without a holdout](diverged-night-was-published-without-a-holdout.md) | H308 | fixed |
| WRONG | [A far worse result was published after a feature was dropped](dropped-feature-blinded-the-published-version.md) | J302 | fixed |
| WRONG | [Equal rows without an id were mostly left out](equal-rows-without-an-id-were-left-out.md) | F307 | fixed |
| WRONG | [A job that ended between checks reported a sample's loss](last-loss-was-of-a-sample.md) | J304 | fixed |
| WRONG | [Nights that had lost a rare class were published](lost-class-was-published.md) | H312 | fixed |
| WRONG | [A refit overlooked a changed view over attached tables, and a longer window](refit-overlooked-a-view-over-attached-tables.md) | M304 | fixed |
| WRONG | [A refit that summed other rows was published](refit-overlooked-other-rows-behind-a-column.md) | M303 | fixed |
| WRONG | [A strict limit withheld a job on the rows of its own fit](sampled-share-of-null-labels-withheld-a-job.md) | F308 | fixed |
| WRONG | [A definition that nothing read changed a gradient](unread-definition-changed-a-gradient.md) |  | fixed |
| WRONG | [Bins told the rare rows apart](bins-told-rare-rows-apart.md) | H302 | fixed |
| WRONG | [Free text was told from keys by one mean](free-text-was-told-by-one-mean.md) | H304, H307 | fixed |
| WRONG | [With class weights, rare rows were learned by heart in one epoch](heavy-rare-rows-were-learned-by-heart.md) | H301 | fixed |
| WRONG | [Masked regulars passed for first-time keys](masked-regulars-passed-for-newcomers.md) | H310 | fixed |
| WRONG | [A rare class beside a thinned one was too low](rare-class-beside-a-thinned-one-was-too-low.md) | H303 | fixed |
| WRONG | [Words and keys told the rare rows apart](words-told-rare-rows-apart.md) | H311 | fixed |
| WRONG | [Many categories tell the rare rows apart](categories-tell-rare-rows-apart.md) |  | **open** |
| WRONG | [Drift did not see an array go dead or swing further](drift-missed-a-changed-spread.md) | M314 | fixed |
| WRONG | [Importance was measured on five rare rows](importance-missed-the-rare-rows.md) | H305 | fixed |
| WRONG | [One empty array made a series of vectors](one-empty-array-made-a-series.md) | H306 | fixed |
| WRONG | [An id that only two joins make busy is missing from a job's counts](id-that-two-joins-make-busy-is-not-counted.md) |  | **open** |
| WRONG | [Without a holdout, a result that has only learned its rows by heart is published](rows-learned-by-heart-are-published.md) |  | **open** |
| WRONG | [Labels that shrank were published without a holdout](shrunk-labels-were-published-without-a-holdout.md) |  | fixed |
| WRONG | [Keys that carry the risk of a rare label are not learned](risky-keys-of-a-rare-label-are-not-learned.md) |  | fixed |
| WRONG | [A small class blunts the common ones](small-class-blunts-the-common-ones.md) |  | **open** |
| WRONG | [Stock phrases turn the remarks beside them into keys](stock-phrases-turn-remarks-into-keys.md) |  | **open** |
| PROMISE | [A window that slid over a joined table passed for a changed column](sliding-window-over-a-join-passed-for-a-change.md) |  | fixed |
| WRONG | [A restore broke a step of the provisional update in half](restore-broke-a-provisional-step.md) | C4 | fixed |
| WRONG | [A restored model's versions could name another job](restored-version-named-another-job.md) |  | fixed |
| WRONG | [A restored version predicted otherwise than its original](restored-version-predicted-otherwise.md) |  | fixed |
| WRONG | [Rows changed sides, and derived features their meaning, when a column got another type](rows-change-sides-when-a-text-loses-its-spelling.md) |  | fixed |
| WRONG | [Held-out rows changed sides when a column got another type](rows-changed-sides-with-a-type.md) | S1, T5 | fixed |
| WRONG | [A job's counts left out the rows that a condition held out](rows-held-out-by-a-condition-were-not-counted.md) | T9 | fixed |
| WRONG | [A sample of ids hid skipped rows from a strict `max_skipped_share`](sample-hid-skipped-rows-from-a-strict-limit.md) |  | fixed |
| WRONG | [A class that the fit's sample lacked started as a common one](sample-left-a-rare-class-without-a-size.md) |  | fixed |
| WRONG | [A fit to a sample took its keys for all that the source has](sample-undercounted-keys.md) |  | fixed |
| WRONG | [The scans of one job broke a source's ties differently, and training lost rows](scans-of-a-source-broke-ties-differently.md) |  | fixed |
| WRONG | [Scoring took another type, and encoded it differently](scoring-encoded-another-type-differently.md) |  | fixed |
| WRONG | [Four or more different absurd labels were trained on](several-absurd-labels-were-trained-on.md) |  | fixed |
| WRONG | [`clip_norm` left out a dense table whose size was computed from `key_space`](size-computed-from-key-space-escaped-clipping.md) |  | fixed |
| WRONG | [A job skipped a third of its rows, said nothing, and was published](skipped-rows-went-untold.md) |  | fixed |
| WRONG | [Nights that were each a little worse were all published](small-declines-added-up.md) |  | fixed |
| WRONG | [A source's `ln`, `exp` or `sin` made the weights depend on the processor](source-functions-depended-on-the-processor.md) | F7 | fixed |
| WRONG | [A model's query ran in UTC and American English, whatever its author's zone and language](source-ignored-the-clients-zone-and-language.md) | F2 | fixed |
| WRONG | [State that was named like a moment was left out of files](state-named-like-a-moment-was-not-exported.md) | F6 | fixed |
| WRONG | [A stored `TRANSFORM` that cast a time to a short text lost its categories](stored-transform-lost-its-categories.md) |  | fixed |
| WRONG | [After the upgrade, a stored `TRANSFORM` with a nested cast predicted a constant](stored-transform-with-nested-casts-predicted-a-constant.md) |  | fixed |
| WRONG | [A source's sum of the type NUMBER depended on the order of its rows](sum-of-numbers-depended-on-the-order-of-rows.md) |  | fixed |
| WRONG | [`thresholds` and `calibration_error` dropped the rows of unknown classes](thresholds-dropped-rows-of-unknown-classes.md) | T10 | fixed |
| WRONG | [Tables that tied for the `max` of a union got unequal gradients](ties-in-a-union-got-unequal-gradients.md) | F6 | fixed |
| WRONG | [`TRANSFORM` was computed in the types of the scored input](transform-used-the-types-of-the-input.md) | F4, F6 | fixed |
| WRONG | [An unseen category or a first NULL had a random effect](unseen-category-had-a-random-effect.md) |  | fixed |
| WRONG | [Stopping a first job published its random initial weights](untrained-weights-were-published.md) |  | fixed |
| WRONG | [Different vectors that shared a hash were taken for copies of one row](vectors-that-shared-a-hash-were-merged.md) | F1 | fixed |
| WRONG | [One wild value gave a wild prediction, or spoiled its column](wild-value-gave-a-wild-prediction.md) |  | fixed |
| WRONG | [With a few heavy rows, a right model was withheld as a constant](masked-rows-passed-for-an-effect.md) |  | fixed |
| WRONG | [Scoring and export without a tag used a version that had just been withheld](withheld-version-was-scored.md) |  | fixed |
| WRONG | [A client in another zone got other scores without a word if `TRY_CAST`, `JSON_VALUE` or an aggregate's lambda read the zone](zone-was-read-unseen-inside-calls.md) |  | fixed |
| CRASH | [A job published a version that nobody could read](unreadable-version-was-published.md) | C14 | fixed |
| CRASH | [`CREATE MODEL` over wide arrays ended the gateway](wide-arrays-ended-the-gateway.md) | F201 | fixed |
| PROMISE | [A dead gateway's survey kept its memory for an hour](dead-gateways-survey-kept-its-memory.md) |  | fixed |
| HANG | [The numbering of copies made a large join's slices worse, and its job stalled for good](numbered-copies-spoiled-the-slices.md) |  | fixed |
| PROMISE | [A valid program could not be planned for some numbers of nodes](a-program-could-not-be-planned-on-some-numbers-of-nodes.md) | S2 | fixed |
| PROMISE | [`training_batch` refused the iterations that followed the last kept version of their run](batches-after-a-runs-last-kept-version-are-forgotten.md) |  | fixed |
| PROMISE | [training_batch failed for an id that is a precise timestamp](batches-of-precise-timestamps-could-not-be-listed.md) |  | fixed |
| PROMISE | [Cancelling one `predict` failed other users' queries on that version](cancelled-predict-failed-other-users.md) | J6 | fixed |
| PROMISE | [One id with many readings failed the jobs of a source that groups them](busy-id-failed-a-grouped-source.md) |  | fixed |
| PROMISE | [A clone of a version that was out of reach did not say that it can be retried](clone-of-a-version-out-of-reach-gave-no-advice.md) |  | fixed |
| PROMISE | [A clone stopped early somewhere else than its original](clone-stopped-elsewhere.md) | C6 | fixed |
| PROMISE | [A model with rows that repeat and a column named `$hash` could not be trained](column-named-hash-stopped-the-numbering-of-copies.md) |  | fixed |
| PROMISE | [A comment on a source table resets early stopping](comment-resets-early-stopping.md) |  | fixed |
| PROMISE | [Copies of a row could change sides of a holdout when other rows began or ceased to repeat](copies-change-sides-when-other-rows-repeat.md) |  | fixed |
| PROMISE | [Whether a job diverged depended on where its commits fell](divergence-depended-on-the-commits.md) | F12 | fixed |
| PROMISE | [A job whose first iterations had far wider examples than the later ones was accepted, and then ran out of memory](early-iteration-with-wide-examples-ran-out-of-memory.md) |  | fixed |
| PROMISE | [After an early stop, a new `weight_decay` did not start training again](early-stop-ignored-weight-decay.md) | C5 | fixed |
| PROMISE | [`EXPLAIN TRAIN` in a transaction took the model from its snapshot, but the source from the present](explain-train-read-outside-its-transaction.md) |  | fixed |
| PROMISE | [An export of a model that does not exist was answered with HTTP 500](export-of-a-missing-model-answered-500.md) |  | fixed |
| PROMISE | [JDBC's `executeUpdate` threw after `CREATE MODEL` or `TRAIN` had taken effect](jdbc-update-failed-after-training.md) | H7 | fixed |
| PROMISE | [A job that ran across the upgrade went on without a word if a mended fault of the SQL engine had changed its rows](job-across-an-upgrade-mixes-mended-rows.md) |  | fixed |
| PROMISE | [A job failed at its first check of the held-out rows, for want of memory that it held itself](job-held-the-memory-of-its-own-check.md) |  | fixed |
| PROMISE | [A job that moves no weight can be published](job-that-moves-no-weight-can-be-published.md) |  | fixed |
| PROMISE | [A stored program with a table named like `b_silent` was refused](revival-took-the-names-of-stored-tables.md) |  | fixed |
| PROMISE | [NULL labels among the rows that a condition held out withheld every night](late-labels-in-a-holdout-withheld-every-night.md) |  | fixed |
| PROMISE | [A limit came after scoring unless every column was selected](limit-came-after-scoring.md) |  | fixed |
| PROMISE | [`CREATE MODEL` does not find a column whose name has an `İ`](model-does-not-find-a-dotted-capital-i.md) |  | fixed |
| PROMISE | [A model on another user's view was refused once the table was large](model-on-a-large-shared-view-was-refused.md) | G4 | fixed |
| PROMISE | [A label of NaN became a class](nan-label-became-a-class.md) | F12 | fixed |
| PROMISE | [In a source of over two million rows, no key was rare](no-key-was-rare-in-a-large-source.md) | S3 | fixed |
| PROMISE | [A lost version could not be computed again once today's query no longer ran](no-recomputing-once-the-source-was-gone.md) | C16 | fixed |
| PROMISE | [A job with a holdout could fail for memory once a large source of vectors had repeated rows](numbering-copies-of-large-vectors-runs-out-of-memory.md) |  | fixed |
| PROMISE | [A job that ran across the upgrade was not checked for the iterations before its oldest kept version](older-job-is-checked-only-since-its-oldest-version.md) |  | fixed |
| PROMISE | [A short outage of a catalog service failed a job](outage-of-a-catalog-service-failed-a-job.md) |  | fixed |
| PROMISE | [A run that overdrew its node's memory by a trifle left too little for its job's own checks](overdraft-took-the-memory-of-a-jobs-checks.md) |  | fixed |
| PROMISE | [Weft refused to import its own export of a very wide model](own-export-of-a-wide-model-was-refused.md) | F12 | fixed |
| PROMISE | [Maps and rows that `UNNEST` padded with NULL got an internal error](padded-maps-and-rows-failed-inside.md) |  | fixed |
| PROMISE | [`predict` in a row pattern failed with an internal error](predict-in-a-row-pattern-got-an-internal-error.md) |  | fixed |
| PROMISE | [The printed form of a quantile model was judged by the squared error](printed-quantile-model-was-judged-otherwise.md) | F12 | fixed |
| PROMISE | [A refit overlooked some new formulas, and started afresh for some old ones](refit-misjudged-formulas.md) |  | fixed |
| PROMISE | [A refit overlooks an id or a column that its new query derives otherwise](refit-overlooks-what-its-query-derives-otherwise.md) |  | fixed |
| PROMISE | [A refit took a passing fault for a query with other rows](refit-took-a-fault-for-other-rows.md) |  | fixed |
| PROMISE | [A refitted model's export was refused by a model of its own definition](refitted-export-was-refused-by-its-own-definition.md) |  | fixed |
| PROMISE | [An import took the weights of a series with other channels](import-took-a-series-with-other-channels.md) |  | fixed |
| PROMISE | [A model with the most checkpoints could no longer train on the smallest gateway](most-checkpoints-no-longer-fitted-the-smallest-gateway.md) |  | fixed |
| PROMISE | [`TRAIN` is refused when a column's new type changes only the rounding of a derived vector](rounding-of-a-vector-refuses-training.md) |  | fixed |
| PROMISE | [Sound nights can be withheld after a refit that adds weights or derives a feature otherwise](rows-from-before-a-refit-withhold-sound-nights.md) |  | fixed |
| PROMISE | [Iterations that moved no weight published the initial ones](unchanged-weights-were-published.md) | T12, S5 | fixed |
| PROMISE | [A column without a name stopped a model once its source was sliced](unnamed-column-stopped-a-grown-source.md) | F8 | fixed |
| PROMISE | [A model with a holdout, rows that repeat and a column without a name could not be trained](unnamed-column-stopped-a-holdout-of-copies.md) |  | fixed |
| PROMISE | [A widening was withheld once its attached source had changed](widening-was-withheld-without-its-attached-rows.md) |  | fixed |
| PROMISE | [`weft_models_withheld` fell to 0 once the job of a withheld result was forgotten](withheld-result-was-forgotten-with-its-job.md) |  | fixed |
| PROMISE | [A busy id failed every job, and a refit did not help](busy-id-failed-every-job.md) | F301 | fixed |
| PROMISE | [Sound nights lost to a constant that knew the held-out days](constant-knew-the-held-out-days.md) |  | fixed |
| PROMISE | [A feature in other units withheld every night](other-units-withheld-every-night.md) | J303 | fixed |
| PROMISE | [A promotion listed no change, though the label became its opposite](promotion-listed-no-change.md) | J301 | fixed |
| PROMISE | [A source failed on rows whose partners had been thinned](thinned-outer-join-failed-a-source.md) | F306 | fixed |
| PROMISE | [After another TRANSFORM, chance withheld equally good results](versions-were-compared-on-different-samples.md) | J305 | fixed |
| PROMISE | [A trial kept the first biases and the calibration of other options](trial-kept-the-old-first-biases.md) |  | fixed |
| PROMISE | [Drift did not see that all keys were new](drift-missed-new-keys.md) | H309 | fixed |
| PROMISE | [A stored wide 8-bit model diverged after the upgrade](stored-wide-model-lost-its-room.md) | M310 | fixed |
| PROMISE | [A strict limit can withhold the first job of a model of format 5](format-5-model-has-no-allowance-for-its-sample.md) |  | **open** |

## Loading, backups and attached catalogs

| Class | Bug | Id | State |
|---|---|---|---|
| LOSS | [An `ALTER TABLE` during the planning of an Iceberg write moved values into other columns](alter-during-planning-moved-values-between-columns.md) |  | fixed |
| LOSS | [A write to a shared folder was confirmed before its files were synced](attached-writes-were-not-synced.md) | E4 | fixed |
| LOSS | [A backup deleted the last copy of a lost version, if that had got its third copy since the backup before](backup-deleted-a-version-that-had-got-its-third-copy.md) |  | fixed |
| LOSS | [Through an Iceberg catalog service, a drop or a search for orphans deleted other programs' files, and checksums were not compared](catalog-service-deletes-foreign-files.md) |  | fixed |
| LOSS | [A REST service that applied a commit and then answered 429 could have the table destroyed](commit-that-was-told-to-slow-down-was-repeated.md) |  | fixed |
| LOSS | [A commit to a REST catalog undid a rollback, or dropped the key of a new deletion](commit-to-a-service-did-not-assert-what-it-relied-on.md) | U5, U19 | fixed |
| LOSS | [A server that ignored `If-None-Match` let one commit overwrite another, and a lost answer left a commit in doubt](conditional-writes-were-taken-on-trust.md) |  | fixed |
| LOSS | [A backup with many emoji in its comments, or with one very large record, could never be restored](confirmed-backup-could-not-be-restored.md) |  | fixed |
| LOSS | [Through a catalog service, dropping or sweeping a copy of a table deleted the original's files](copy-in-a-catalog-service-destroyed-its-original.md) |  | fixed |
| LOSS | [Through a catalog service, dropping a copy of a table that lay inside its original's folder deleted the original's files](copy-inside-its-original-destroyed-it.md) |  | fixed |
| LOSS | [A drop deleted a user's copy of a data file](copy-of-a-file-passed-for-the-tables.md) | U14 | fixed |
| LOSS | [An answer of S3 that broke off passed for an empty one, and a backup deleted the earlier backups' files](cut-answer-of-s3-passed-for-an-empty-one.md) | R7, R8 | fixed |
| LOSS | [A deletion from a large Avro file took other rows](deletion-from-a-large-avro-file-took-other-rows.md) |  | fixed |
| LOSS | [A drop through a service deleted a table that was renamed during its search](drop-deleted-a-table-that-was-renamed-twice.md) | U18 | fixed |
| LOSS | [A drop deleted the data of another Iceberg table in the same folder, if the catalog did not list that table](drop-deleted-the-data-of-an-unlisted-lodger.md) |  | fixed |
| LOSS | [CREATE TABLE AS was confirmed though the drop of another table of that name deleted its files](drop-deleted-the-files-of-a-new-table.md) |  | fixed |
| LOSS | [A drop deleted the files of a table with `gc.enabled = false`](drop-ignored-gc-enabled.md) | U15 | fixed |
| LOSS | [Through a Hive metastore or Glue, dropping a table that had lost all its versions deleted a later table in the same folder](drop-of-a-damaged-table-deletes-its-successor.md) |  | fixed |
| LOSS | [A drop or a search for orphans deleted the data of another Iceberg table in the same folder, if that one kept its versions elsewhere](drop-takes-the-data-of-a-lodger-for-leftovers.md) |  | fixed |
| LOSS | [Dropping a copy of an Iceberg table's folder deleted the original's files](dropping-a-copy-destroyed-the-original.md) | E3 | fixed |
| LOSS | [Dropping a ROW column made an Iceberg table unreadable](dropping-a-row-column-made-an-iceberg-table-unreadable.md) |  | fixed |
| LOSS | [CREATE OR REPLACE moved into another program's folder, and DROP TABLE then deleted that program's files](dropping-a-table-deleted-foreign-files.md) | E25 | fixed |
| LOSS | [Dropping the key of equality deletes made an Iceberg table unreadable](dropping-the-key-of-equality-deletes-broke-the-table.md) |  | fixed |
| LOSS | [An equality delete by a nested field hid every row](equality-delete-by-a-nested-field-hid-every-row.md) |  | fixed |
| LOSS | [Through a catalog service, expire_snapshots deleted files outside the table's folder](expired-snapshots-took-other-tables-files.md) |  | fixed |
| LOSS | [Expiring snapshots deleted deletion vectors that were in use](expiring-snapshots-deleted-live-deletion-vectors.md) |  | fixed |
| LOSS | [`expire_snapshots` deleted files that its table still needed](expiry-deleted-files-in-use.md) | U11, U12 | fixed |
| LOSS | [A gateway without the shared mount confirmed a table on its own disk](gateway-without-the-mount-confirmed-a-table.md) | U17 | fixed |
| LOSS | [Iceberg confirmed a write whose files only one node could see](iceberg-committed-files-that-it-could-not-see.md) | E24 | fixed |
| LOSS | [A DELETE of a range also deleted the Iceberg partition of NULL](iceberg-delete-took-the-partition-of-null.md) |  | fixed |
| LOSS | [Infinity in an Iceberg partition column was stored as zero](iceberg-partition-of-infinity-became-zero.md) |  | fixed |
| LOSS | [A request of a drop that reached S3 only after the drop had ended deleted a file of the next table of that name](late-deletion-strikes-the-next-table.md) |  | fixed |
| LOSS | [A locale that is not installed made a load skip files, and an unload run another query](locale-mangled-names-and-arguments.md) | W1, W18 | fixed |
| LOSS | [A search for orphans deleted the data of another Iceberg table in the same folder, if the catalog did not list that table](lodger-outside-the-catalog-is-not-seen.md) |  | fixed |
| LOSS | [A search for orphans deleted the data files of another Iceberg table below its folder data](nested-table-lost-its-data-files.md) |  | fixed |
| LOSS | [A NULL in a required element or field made an Iceberg table unreadable](null-in-a-required-field-broke-an-iceberg-table.md) |  | fixed |
| LOSS | [Four forms of Parquet were not read as their writers meant](parquet-meant-something-else.md) | W4, W5, W6, W15 | fixed |
| LOSS | [A commit that was paused before its last step landed on the next Iceberg table of that name](paused-commit-landed-on-the-next-table.md) |  | fixed |
| LOSS | [A read finished an earlier drop in a copy of the table](read-finished-a-drop-in-a-copy.md) | U4, U6 | fixed |
| LOSS | [DROP SCHEMA CASCADE said that an Iceberg folder cannot do this, after it had deleted every table](refused-drop-schema-deleted-every-table.md) | E6 | fixed |
| LOSS | [A refused CREATE MATERIALIZED VIEW deleted a whole folder of an Iceberg catalog](refused-view-deleted-a-folder.md) | E1 | fixed |
| LOSS | [A commit that was sent to a catalog service twice left the table unreadable](repeated-commit-to-a-service-destroyed-the-table.md) |  | fixed |
| LOSS | [A slow CREATE OR REPLACE was confirmed though a DROP TABLE had deleted its files](replace-committed-files-that-were-deleted.md) | E26 | fixed |
| LOSS | [`CREATE OR REPLACE` through a catalog service undid the writes that were confirmed while it ran](replacement-through-a-service-undid-a-write.md) |  | fixed |
| LOSS | [A replacement that gave a partition column another type broke an Iceberg table](replacement-with-a-retyped-partition-column-broke-the-table.md) |  | fixed |
| LOSS | [A Parquet file that was put back into the folder that Weft wrote it for was passed over, and later deleted](returned-parquet-file-is-taken-for-a-leftover.md) |  | fixed |
| LOSS | [ROLLBACK was confirmed though DROP TABLE had already deleted a folder of Parquet](rollback-did-not-undo-folder-writes.md) | E5 | fixed |
| LOSS | [A search for orphans through a catalog service deleted all files of a table that had just taken the name](search-for-orphans-emptied-a-renamed-table.md) |  | fixed |
| LOSS | [Repeating a restore that had broken off overwrote rows that were confirmed meanwhile](second-restore-overwrote-confirmed-rows.md) | E7 | fixed |
| LOSS | [A drop through a catalog service deleted the files of a table that was renamed meanwhile](service-drop-destroyed-a-renamed-table.md) |  | fixed |
| LOSS | [A drop through a REST catalog deleted the files of a table that stayed under a name which SQL cannot write](service-drop-emptied-a-table-that-sql-cannot-name.md) |  | fixed |
| LOSS | [A slow drop of a folder of Parquet deleted the manifest of the next table of that name](slow-drop-took-the-next-folders-manifest.md) |  | fixed |
| LOSS | [A slow withdrawal of a folder of Parquet could delete the manifest of the next table of that name](slow-withdrawal-took-the-next-folders-manifest.md) |  | fixed |
| LOSS | [A slow writer overwrote an Iceberg table that had been dropped and made again](slow-writer-overwrote-a-new-iceberg-table.md) | E19 | fixed |
| LOSS | [One of the lowest numbers that another program had stored in a truncated partition was taken for a great one](stored-lowest-number-lies-in-a-positive-partition.md) |  | fixed |
| LOSS | [Through a catalog service, dropping a table that keeps its versions elsewhere deleted another table in its folder](table-with-versions-elsewhere-deleted-its-neighbour.md) |  | fixed |
| LOSS | [Two writers could both commit one Iceberg version, and one commit was lost](two-writers-committed-one-iceberg-version.md) |  | fixed |
| LOSS | [An unload overwrote the file behind a planted link, or behind a link to its standard output](unload-wrote-through-a-planted-link.md) |  | fixed |
| LOSS | [A version or a folder that could not be read counted as another table's, or as absent](unread-version-counted-as-another-tables.md) | U1, U2, U3 | fixed |
| LOSS | [unregister_table deleted every version of an Iceberg table in a folder](unregistering-destroyed-an-iceberg-table.md) | E2 | fixed |
| LOSS | [Under a truncation of a width above 2^30, filters missed rows of an Iceberg table](very-wide-truncation-hid-rows.md) |  | fixed |
| LOSS | [Widening a row of an Iceberg table emptied each field whose name has a capital](widening-a-row-emptied-fields-with-capitals.md) |  | fixed |
| LOSS | [A creation that was paused while it withdrew its commit could delete the next Iceberg table of that name](withdrawn-creation-deleted-the-next-table.md) |  | fixed |
| LOSS | [A write of a stream that was repeated after a failure confirmed a part of its rows, or emptied the table](repeated-write-of-a-stream-lost-rows.md) | E301 | fixed |
| LOSS | [`write` dropped the keys of an Arrow table that pandas had made](write-of-arrow-dropped-a-named-index.md) | E305 | fixed |
| LOSS | [A cut file of several Zstandard frames was loaded in part, and confirmed](cut-zstandard-file-was-loaded-in-part.md) |  | fixed |
| LOSS | [A `DELETE` that reached S3 late took files out of a later, confirmed backup](late-delete-took-files-out-of-a-later-backup.md) |  | fixed |
| LOSS | [A write that outlasted a whole restore spoiled the restored table](write-outlasted-a-whole-restore.md) |  | fixed |
| LOSS | [A drop through a service deleted a table that was renamed to where Weft may not look](drop-deleted-a-table-behind-a-closed-schema.md) |  | fixed |
| WRONG | [Strings in a pretty-printed array were loaded with their quotes and white space](array-elements-kept-their-quotes.md) | E12 | fixed |
| WRONG | [One bad row ended the doubt about its column](bad-rows-hid-doubts.md) | W2 | fixed |
| WRONG | [Through CSV into a new table, one blank text made numbers of the other texts in its column](blank-text-undid-the-marks-of-its-column.md) |  | fixed |
| WRONG | [A bloom filter hid the rows of a widened column, and -0.0](bloom-filter-hid-rows.md) |  | fixed |
| WRONG | [Codes that look like numbers became other values](codes-were-loaded-as-numbers.md) |  | fixed |
| WRONG | [A column that only a few files of an attached folder had was left out in silence](column-of-few-files-was-not-seen.md) |  | fixed |
| WRONG | [A listing of many attached tables' columns left out one that could not be read, without an error](columns-of-a-schema-leave-out-an-unreadable-table.md) |  | fixed |
| WRONG | [A load of CSV into a new table could not always tell a header from a row](csv-cannot-show-that-it-has-a-header.md) |  | fixed |
| WRONG | [One row that was cut off inside its quotes took thousands of good rows with it, and counted as one bad row](cut-off-row-swallowed-good-ones.md) | E22 | fixed |
| WRONG | [Damaged Parquet was loaded, and could then break every answer that read it](damaged-parquet-was-loaded.md) | E20 | fixed |
| WRONG | [--date-order mdy was ignored for dates with dots](date-order-was-ignored-for-dots.md) | E13 | fixed |
| WRONG | [The default of a field that was added to an Iceberg row was read as NULL](default-of-a-nested-field-was-read-as-null.md) |  | fixed |
| WRONG | [A `DELETE` of an Iceberg partition reported too few rows, or a negative number](delete-of-a-partition-subtracted-stale-deletions.md) |  | fixed |
| WRONG | [A `DELETE` of whole files reported another statement's count](delete-reported-another-statements-count.md) | U13 | fixed |
| WRONG | [Early times and dates in ORC moved between engines](early-times-in-orc-moved-between-engines.md) | U9 | fixed |
| WRONG | [A file outside the sample of 16 was silently forced into an attached table's types](files-outside-the-sample-were-converted.md) | E9 | fixed |
| WRONG | [Read through its folder, a catalog service's Iceberg table could show a version that was never committed](folder-shows-a-version-that-its-service-never-committed.md) |  | fixed |
| WRONG | [A folder of Parquet left out linked partitions, moved files and emptied files without a word](folder-table-skipped-files.md) | E11 | fixed |
| WRONG | [With decimal commas in the files, the folder `rate=1.125` gave 1125 beside `rate=0.5`](folders-fraction-became-thousands.md) |  | fixed |
| WRONG | [One long text of the last character of Unicode hid the other rows of its file of ORC](greatest-text-hid-rows-of-orc.md) |  | fixed |
| WRONG | [A flipped bit in an Iceberg delete file brought a deleted row back and hid another](iceberg-delete-files-were-read-unchecked.md) |  | fixed |
| WRONG | [A flipped bit in an Iceberg table became another value, and a catalog service's tables had no check of values](iceberg-pages-were-read-unchecked.md) |  | fixed |
| WRONG | [The import of a program that changes with the iteration predicted otherwise](import-of-a-changing-program-predicted-otherwise.md) |  | fixed |
| WRONG | [An import zeroed a moment that PREDICT reads](import-zeroed-a-moment-that-predict-reads.md) |  | fixed |
| WRONG | [An INSERT put files of the old columns into a replaced Iceberg table](insert-landed-in-a-replaced-iceberg-table.md) |  | fixed |
| WRONG | [`IS NULL` on a field missed the rows whose row was NULL](is-null-missed-the-fields-of-null-rows.md) | U7 | fixed |
| WRONG | [Parquet files that were joined loaded as the first one alone](joined-parquet-files-loaded-as-the-first.md) |  | fixed |
| WRONG | [A scan under a `LIMIT` did not notice that its attached file had been replaced](limit-missed-a-replaced-file.md) |  | fixed |
| WRONG | [An attached file that was replaced within its second was read in silence](file-replaced-within-its-second-was-read.md) |  | fixed |
| WRONG | [An attached file on a mount was read in silence after one of its size and time had replaced it](file-of-one-size-and-time-passed-for-another.md) |  | fixed |
| WRONG | [A scan mixed two versions of a file where S3 gives all files one ETag](placeholder-etag-let-a-scan-mix-two-files.md) | E312 | fixed |
| WRONG | [`write` stored other values than it was given, or failed obscurely on nested ones](write-stored-addresses-and-masked-values.md) | E306, E307, E313 | fixed |
| WRONG | [Other programs' false bounds of texts and of nanoseconds hid rows of an Iceberg table](false-bounds-of-texts-and-nanoseconds-hid-rows.md) |  | fixed |
| WRONG | [An Iceberg version with ten digits was passed over, and an old one was read](iceberg-version-of-ten-digits-was-passed-over.md) |  | fixed |
| WRONG | [Rows that another program had deleted by key came back in an Iceberg table](rows-deleted-by-another-programs-key-came-back.md) |  | fixed |
| WRONG | [A job read Iceberg files that were replaced under it](replaced-iceberg-file-went-unnoticed.md) | M311 | fixed |
| WRONG | [Python's `execute` rounded nanoseconds](execute-rounded-nanoseconds.md) |  | fixed |
| WRONG | [In an attached folder, a name such as `day=5` hides a file's own column `day`](folders-name-hides-a-files-own-column.md) |  | **open** |
| WRONG | [The byte order mark of a joined file of CSV became part of a value](joined-files-byte-order-mark-became-data.md) |  | fixed |
| WRONG | [A large unsigned number in a file that was added to an Iceberg table was negative](unsigned-number-of-an-added-file-was-negative.md) |  | fixed |
| PROMISE | [A server that lists other ETags than it serves could not be read](server-with-two-tags-was-unreadable.md) |  | fixed |
| WRONG | [The allowance for a server with two ETags passed the bytes of another file](guard-for-two-tags-passed-other-contents.md) |  | fixed |
| WRONG | [`t_cdf(1, 1e16)` was 0.5](t-distribution-lost-its-digits.md) |  | fixed |
| WRONG | [An attached folder read joined files of Parquet as the first one alone](attached-folder-read-joined-files-as-the-first.md) | D208 | fixed |
| WRONG | [A filter on an attached folder lost the pages in which Polars had written a NaN](filter-lost-polars-pages-with-a-nan.md) | D201 | fixed |
| WRONG | [A filter skipped a file of Polars by the false bounds in an Iceberg manifest](manifest-repeated-polars-false-bounds.md) |  | fixed |
| WRONG | [A json value came back from unload and load as a string](json-values-did-not-survive-unload.md) | E14 | fixed |
| WRONG | [A bound of the least number ruled out every truncated partition](least-number-ruled-out-every-truncated-partition.md) |  | fixed |
| WRONG | [Lists as pandas and DuckDB print them were mangled in an append](lists-with-single-quotes-were-mangled.md) | W3 | fixed |
| WRONG | [A load replaced a file's NULLs by its folder's value, and converted that value without a field's checks](load-changed-the-values-that-folders-name.md) | E23 | fixed |
| WRONG | [A load rounded or converted values inside maps and rows that it refuses in a plain column](load-changed-values-in-maps-and-rows.md) | E15 | fixed |
| WRONG | [A load of a folder took the draft of a killed unload for data](load-took-drafts-and-links-for-more-data.md) | W8 | fixed |
| WRONG | [One NA made a column of numbers text](numbers-with-na-became-text.md) |  | fixed |
| WRONG | [An old version of an Iceberg table was filtered by the new columns](old-iceberg-version-was-filtered-by-new-columns.md) |  | fixed |
| WRONG | [A CSV file whose only column has quoted numbers or dates became a table of text](one-quoted-column-stays-text.md) |  | fixed |
| WRONG | [An Iceberg table of ORC moved some times before 1970 by a second](orc-moved-times-before-1970.md) |  | fixed |
| WRONG | [Other programs' quotes and escapes made text of numbers and dates](other-programs-quotes-made-text.md) |  | fixed |
| WRONG | [A Parquet catalog inside an Iceberg table showed its deleted rows](parquet-catalog-read-the-inside-of-an-iceberg-table.md) | E29 | fixed |
| WRONG | [A load of Parquet cut the trailing spaces off a text that was too long for its column](parquet-load-cut-off-spaces.md) |  | fixed |
| WRONG | [A Parquet column whose meaning is in the footer's notes was misread](parquet-meant-more-than-its-types.md) |  | fixed |
| WRONG | [Times just after 2262-04-11 were written to Parquet as times in 1677](parquet-wrapped-the-last-nanoseconds.md) | W11 | fixed |
| WRONG | [An attached folder showed the partition Z%C3%BCrich as ZÃ¼rich](partition-values-were-mangled.md) | E8 | fixed |
| WRONG | [Iceberg partitions of nanoseconds could not be filtered](partitions-of-nanoseconds-could-not-be-filtered.md) |  | fixed |
| WRONG | [A reader got no rows and no error while a folder of Parquet was dropped and written again](reader-saw-an-empty-folder-table.md) | E10 | fixed |
| WRONG | [A renamed column of an Iceberg table showed another column's values](renamed-column-showed-anothers-values.md) | U8 | fixed |
| WRONG | [A file of an attached folder that was replaced within a second could keep its old columns in a gateway's memory](replaced-file-kept-its-remembered-columns.md) |  | fixed |
| WRONG | [A statement read a file of Parquet that was replaced after its listing](replaced-parquet-file-was-read-in-silence.md) |  | fixed |
| WRONG | [A restore changed a view whose text held the name of a file](restore-changed-a-text-that-named-a-file.md) |  | fixed |
| WRONG | [A row was read as NULL once the fields in its file were dropped](row-without-its-stored-fields-was-read-as-null.md) |  | fixed |
| WRONG | [A row could go to the header, or join others, without a note](rows-were-lost-to-headers-and-quotes-silently.md) | W12, W13 | fixed |
| WRONG | [The header of a second CSV file, joined to the first, was loaded as a row](second-header-was-loaded-as-a-row.md) |  | fixed |
| WRONG | [A shortened file of Avro hid rows of an Iceberg table, and the next write made that final](shortened-manifest-hid-rows.md) | U10 | fixed |
| WRONG | [A span of hours became a time with an offset, and doubled carriage returns added rows](spans-and-line-ends-were-misread.md) |  | fixed |
| WRONG | [A night shift, Base64, `1.250` and a closing total were loaded as something else](ambiguous-values-were-loaded-in-silence.md) |  | fixed |
| WRONG | [Two stray quotes joined the rows between them](stray-quotes-joined-rows.md) |  | fixed |
| WRONG | [A point between thousands was read as a decimal point](thousands-points-became-fractions.md) |  | fixed |
| WRONG | [Two MERGEs inserted one key into two partitions of an Iceberg table](two-merges-inserted-one-key-into-two-partitions.md) |  | fixed |
| WRONG | [The uncommitted files of a Spark stream were read as plain Parquet](uncommitted-files-of-spark-and-hive-were-read.md) | U16 | fixed |
| WRONG | [An unload ran a write, and ran it again after losing its gateway](unload-repeated-a-write.md) | W16 | fixed |
| WRONG | [`weft unload` took a gateway that was being stopped for the end of its rows](unload-took-a-stopping-gateway-for-the-end.md) |  | fixed |
| WRONG | [Unloaded texts came back into a new table as numbers and dates](unloaded-texts-became-other-values.md) | W19 | fixed |
| WRONG | [Through CSV into a new table, a column of texts such as `[1, 2]` came back as arrays](unloaded-texts-come-back-as-arrays.md) |  | fixed |
| WRONG | [Codes and long whole numbers were changed inside arrays, in folders' names and in some spellings](whole-numbers-and-codes-were-changed.md) | W7, W14 | fixed |
| HOLE | [An unload or an export opened the file that it replaced to another group](replaced-file-changed-its-group.md) |  | fixed |
| HOLE | [An unload or an export over a file with an access control list opened it to the file's group](replaced-file-lost-its-access-control-list.md) |  | fixed |
| CRASH | [A Parquet file with a large footer ended nodes, or was called damaged](large-footers-ended-nodes.md) | W9, W10 | fixed |
| CRASH | [A load whose rows left out their fields ended every node](omitted-fields-of-a-load-ended-nodes.md) |  | fixed |
| PROMISE | [An array of PostgreSQL with a word such as `lovin'` was refused](apostrophe-in-an-array-was-refused.md) |  | fixed |
| PROMISE | [A column named `_row_id` cannot be read from an Iceberg table of Avro](avro-column-named-row-id-cannot-be-read.md) |  | fixed |
| PROMISE | [A backup sent its files to S3 without a checksum](backup-sent-no-checksum.md) |  | fixed |
| PROMISE | [A backup to an address of S3 was confirmed, and lay in a local folder](backup-to-an-address-landed-in-a-local-folder.md) |  | fixed |
| PROMISE | [After a restore had broken off, the cluster refused every other backup for good](broken-restore-blocked-other-backups.md) | E31 | fixed |
| PROMISE | [An attached catalog's connector was shut down while it was still being made for a statement](connector-was-shut-down-while-it-was-made.md) |  | fixed |
| PROMISE | [A gateway that died while it changed an Iceberg table in a folder blocked that name once the table was dropped](dead-change-blocks-an-iceberg-tables-name.md) |  | fixed |
| PROMISE | [A gateway that died while it created an Iceberg table left a folder that had to be deleted by hand](dead-creation-blocks-its-iceberg-folder.md) |  | fixed |
| PROMISE | [A gateway that died at any point in dropping a folder of Parquet blocked that table's name](dead-drop-blocked-a-folders-name.md) |  | fixed |
| PROMISE | [After a gateway died in dropping a folder of Parquet, no table of that name could be made until a file was deleted by hand](dead-drop-left-a-marker-to-delete-by-hand.md) |  | fixed |
| PROMISE | [The default of a decimal failed the writes to an Iceberg table](default-of-a-decimal-failed-iceberg-writes.md) |  | fixed |
| PROMISE | [A `DELETE` by equality was refused on an Iceberg table of Avro whose partitions hold one value each](deletion-by-equality-from-avro-can-be-refused.md) |  | fixed |
| PROMISE | [`DROP TABLE` in an attached folder was said to have failed although the table was gone](drop-in-a-folder-failed-after-it-had-taken-effect.md) |  | fixed |
| PROMISE | [A backup that had filled its disk blocked all later ones](failed-backup-blocked-later-ones.md) | E27 | fixed |
| PROMISE | [A field named like "price (eur)" made a Parquet table unreadable, and an Iceberg copy report a failure after making its table](field-names-broke-attached-tables.md) | E30 | fixed |
| PROMISE | [An IN of texts failed once an Iceberg table had a partition of NULL](iceberg-list-failed-beside-the-partition-of-null.md) |  | fixed |
| PROMISE | [A join on a field by which an Iceberg table is bucketed failed with a Java error](join-on-a-bucketed-field-failed.md) |  | fixed |
| PROMISE | [A large write to a sorted Iceberg table refuses a time within the last second of 1969](large-sorted-write-refuses-the-last-second-of-1969.md) |  | fixed |
| PROMISE | [The name of a later partition kept an old Iceberg version from being read](later-partition-kept-an-old-iceberg-version-from-being-read.md) |  | fixed |
| PROMISE | [weft load refused many files that weft unload had written](load-refused-what-unload-wrote.md) | E16 | fixed |
| PROMISE | [A lost race on an Iceberg table did not say that nothing was changed](lost-race-on-iceberg-was-no-conflict.md) |  | fixed |
| PROMISE | [An Iceberg snapshot whose writer has miscounted its files can be refused as shortened](miscounted-snapshot-can-pass-for-a-shortened-one.md) |  | **open** |
| PROMISE | [Sound Parquet files were refused, some as damaged or with a Java error](ordinary-parquet-was-refused.md) |  | fixed |
| PROMISE | [Replacing an Iceberg table of format 3 was reported as in doubt](replacing-an-iceberg-table-of-format-3-was-in-doubt.md) |  | fixed |
| PROMISE | [A creation of an Iceberg table that was restarted left its first attempt's files in the folder](restarted-creation-left-files-in-an-iceberg-table.md) |  | fixed |
| PROMISE | [A rollback to equality deletes whose key had been dropped made an Iceberg table unreadable](rollback-brought-back-deletes-without-their-key.md) |  | fixed |
| PROMISE | [A rollback brought back files whose rows had none of the present fields](rollback-brought-back-rows-of-other-fields.md) |  | fixed |
| PROMISE | [CSV as spreadsheets and Spark save it was refused or got other columns](saved-csv-was-refused.md) |  | fixed |
| PROMISE | [An Iceberg write that a change of format, type or history overtook reported an unknown outcome](some-overtaken-iceberg-writes-are-left-in-doubt.md) |  | fixed |
| PROMISE | [A sorted table of Parquet refused the early times that only ORC should](sorted-parquet-refused-early-times.md) |  | fixed |
| PROMISE | [Sound files were refused](sound-files-were-refused.md) | W17 | fixed |
| PROMISE | [Sound Iceberg tables were refused as shortened](sound-iceberg-tables-were-called-shortened.md) |  | fixed |
| PROMISE | [A load refused the CSV that an unload had written from a table of the same columns](table-refused-its-own-header.md) |  | fixed |
| PROMISE | [An `INSERT` of a low decimal into truncated partitions had an unknown outcome](truncated-decimal-failed-its-commit.md) |  | fixed |
| PROMISE | [A commit to an attached Iceberg catalog whose answer was lost was called a failure](unanswered-commit-was-called-a-failure.md) |  | fixed |
| PROMISE | [A gateway that died while it withdrew a new attached table left a table that gave errors](unconfirmed-table-outlives-its-gateway.md) |  | fixed |
| PROMISE | [A large unload that lost its gateway failed on the next one](unload-failed-on-the-next-gateway.md) |  | fixed |
| PROMISE | [An unload to Parquet dropped time zones without a word](unload-lost-time-zones-silently.md) |  | fixed |
| PROMISE | [An unload refused `json` values that it used to write](unload-refused-json-that-a-cast-makes.md) |  | fixed |
| PROMISE | [weft unload replaced a symbolic link by a file, and reset a file's permissions](unload-replaced-links-and-permissions.md) |  | fixed |
| PROMISE | [An unload wrote three kinds of file that a load refused](unload-wrote-beyond-the-limits-of-a-load.md) | W20 | fixed |
| PROMISE | [An unload wrote large values that a load then refused](unload-wrote-what-was-too-large-to-load.md) |  | fixed |
| PROMISE | [weft unload wrote a row of CSV that weft load refused as a repeated header](unloaded-row-looked-like-a-header.md) |  | fixed |
| PROMISE | [One view of another engine in an attached service failed every listing of columns](view-of-spark-failed-every-listing.md) |  | fixed |
| PROMISE | [A widened Iceberg column could not be filtered](widened-iceberg-column-could-not-be-filtered.md) |  | fixed |
| PROMISE | [`weft load` refused an unloaded CSV that ended in a total](load-refused-an-unloaded-total.md) | E309 | fixed |
| PROMISE | [A file with a name beyond ASCII could not be read where S3 lists and serves different ETags](name-beyond-ascii-failed-on-other-etags.md) | E311 | fixed |
| PROMISE | [Python could not read a UUID inside an array, a map or a row](nested-uuid-could-not-be-read-in-python.md) | E302 | fixed |
| PROMISE | [A slow but steady reader of `batches` was dropped as silent](steady-reader-of-batches-was-dropped.md) | E310 | fixed |
| PROMISE | [The nightly backup deleted the backup that was being restored](backup-expired-the-date-being-restored.md) |  | fixed |
| PROMISE | [A model that was restored alone forgot the batches of a run that it kept](model-restored-alone-forgot-its-batches.md) |  | fixed |
| PROMISE | [A repeated restore succeeded with a backup of the empty cluster](repeated-restore-took-an-empty-backup.md) |  | fixed |
| PROMISE | [`--lost-files` cannot use the backup that a file came from](lost-files-cannot-use-the-backup-they-came-from.md) |  | **open** |
| PROMISE | [A restore into a smaller gateway succeeded, and then no `INSERT` did](restore-filled-the-catalog-without-a-word.md) |  | fixed |
| PROMISE | [An Iceberg table could not be read once a file with instants in milliseconds was added](added-file-with-instants-in-milliseconds-was-refused.md) |  | fixed |
| PROMISE | [An Iceberg table with a column of `fixed[n]` could not be read](iceberg-column-of-fixed-bytes-was-refused.md) |  | fixed |
| PROMISE | [Sound Iceberg files counted as changed once their folder could not be listed](unlisted-iceberg-files-counted-as-changed.md) |  | fixed |

## Security

| Class | Bug | Id | State |
|---|---|---|---|
| WRONG | [Around a loss of the majority, attached catalogs were denied, and listings left them out](attached-catalogs-vanished-without-a-majority.md) |  | fixed |
| WRONG | [A table named `t$versions` stood in for the versions of a later table `t`](stored-table-stands-in-for-a-listing.md) |  | fixed |
| WRONG | [Without passwords, a paused gateway gave a view revoked roles beside newer rows](paused-gateway-gave-a-view-revoked-roles.md) | G318 | fixed |
| WRONG | [In a view, a function's argument got the owner as `current_user`, and no roles](view-gave-a-function-its-owner-for-its-reader.md) | G313 | fixed |
| HOLE | [An administrator's `PROMOTE` into a user's model opened its source once that was dropped](administrators-promotion-opened-a-source.md) | G307 | fixed |
| HOLE | [Errors told a user without rights a table's versions and columns](errors-described-a-closed-table.md) | G310 | fixed |
| HOLE | [A schema's former owner could bring back others' dropped tables, and its new owner could not](former-owner-kept-a-schemas-dropped-tables.md) | G309 | fixed |
| HOLE | [A handed-over view that computed a model's name read a closed model](handed-over-view-named-another-model.md) | G312 | fixed |
| HOLE | [A view's handover unmasked `source_snapshots`](handover-of-a-view-lifted-a-mask.md) | G308 | fixed |
| HOLE | [`REVOKE INSPECT` from a model's owner closed nothing](inspect-could-not-be-revoked-from-an-owner.md) | G306 | fixed |
| HOLE | [A cluster that asked for TLS and passwords sent its tables between nodes in the clear](links-between-nodes-were-clear-by-default.md) |  | fixed |
| HOLE | [A new user owned the table that a dropped namesake was still making](namesake-got-what-a-dropped-user-was-making.md) | G303 | fixed |
| HOLE | [`PROMOTE`, `CLONE` or an import showed a role the rows of a member's other roles](promotion-showed-a-role-a-members-rows.md) | G302 | fixed |
| HOLE | [After a whole restore, a model's owner read the errors of another model's jobs](restored-model-got-earlier-jobs.md) | G317 | fixed |
| HOLE | [A row pattern in a view quoted a hidden value in its error](row-pattern-in-a-view-quoted-a-hidden-value.md) | G316 | fixed |
| HOLE | [A schema's owner read a closed view in a transaction, after taking it over](schemas-owner-read-a-closed-view-in-a-transaction.md) | G311 | fixed |
| HOLE | [A transaction kept a revoked role in `applicable_roles`](transaction-kept-a-revoked-role-in-its-lists.md) | G305 | fixed |
| HOLE | [A former owner's transaction regained a table once that was renamed or dropped](transaction-regained-a-handed-over-table.md) | G304 | fixed |
| HOLE | [One who might only read a table passed on its values by views of her model](views-of-a-model-passed-on-its-source.md) | G301 | fixed |
| HOLE | [A model from format 3 can show a view's readers what it read of that view's table directly](format-3-run-counts-as-read-through-a-view.md) |  | **open** |
| HOLE | [`INSPECT` alone showed a job's counts](inspect-alone-showed-a-jobs-counts.md) |  | fixed |
| HOLE | [`REFIT` told a closed owner which guessed categories the source had](refit-confirmed-a-closed-owners-guess.md) |  | fixed |
| HOLE | [A schema's handover that broke off left its dropped tables to the former owner](broken-off-handover-left-dropped-tables.md) |  | fixed |
| HOLE | [A dropped user's queued statement ran with the rights of a new user of her name](queued-statement-got-a-namesakes-rights.md) |  | fixed |
| HOLE | [A transaction regained a view or a table that was moved to a closed schema and dropped](transaction-regained-what-was-moved-and-dropped.md) |  | fixed |
| PROMISE | [A merge could fail a table's only writer](merge-failed-a-stalled-writer.md) |  | fixed |
| WRONG | [A read by time missed a commit if the table was then renamed or dropped](read-by-time-missed-a-commit-before-a-rename.md) |  | fixed |
| HOLE | [Exports and grants could be kept out of the audit log](audit-log-missed-exports-and-grants.md) | G14 | fixed |
| HOLE | [A source that was narrowed, restored or attached anew opened its model's keys](changed-sources-opened-a-models-keys.md) | V1, V2, V3, V5, V10 | fixed |
| HOLE | [A clone showed the categories and keys that its original hid](clone-showed-a-hidden-source.md) | G13 | fixed |
| HOLE | [A user who might only create Iceberg tables could write into every other table's folder](data-location-wrote-into-other-tables.md) | G12 | fixed |
| HOLE | [A drained gateway that woke up took statements, which never reached the audit log](drained-gateway-served-outside-the-audit-log.md) |  | fixed |
| HOLE | [`drift` told a user who may only score the source's exact counts](drift-told-a-scorer-the-sources-counts.md) | V7 | fixed |
| HOLE | [The time that `EXPLAIN TRAIN` expected gave away how many rows a view hides](expected-time-counted-the-hidden-rows-of-a-view.md) |  | fixed |
| HOLE | [`GRANT` ignored the client's catalog, and opened Weft's table of the same name](grant-ignored-the-current-catalog.md) |  | fixed |
| HOLE | [A new grant opened what an earlier transaction's snapshot still held](grant-opened-an-earlier-snapshot.md) |  | fixed |
| HOLE | [A stranger could guess passwords 300 times faster than their hash allows](guesses-skipped-the-hash.md) | G23 | fixed |
| HOLE | [A table that was made `LIKE` another got that one's folders, past the check of who may choose them](like-inherited-another-tables-folders.md) |  | fixed |
| HOLE | [A symbolic link in a shared folder let a catalog read and delete a node's own files](links-led-out-of-a-catalog.md) | E17 | fixed |
| HOLE | [A password or a key in a malformed `run_command`, or in its parameter, was kept in the list of queries](malformed-command-in-a-call-kept-its-secret.md) |  | fixed |
| HOLE | [A password or a key in a malformed, nested or pieced statement was kept in the list of queries](malformed-statement-recorded-its-secret.md) | J5 | fixed |
| HOLE | [A model over a view told how many rows the view hides](model-counted-the-hidden-rows-of-a-view.md) |  | fixed |
| HOLE | [A view with `SECURITY INVOKER` could be slipped under an administrator's model, and read with the administrator's rights](model-lent-its-rights-to-anothers-view.md) |  | fixed |
| HOLE | [A user chose a table's folder in a catalog service by slashes in its name](name-with-slashes-chose-a-folder.md) |  | fixed |
| HOLE | [A new column in a view's subquery opened its hidden rows](new-column-opened-a-views-hidden-rows.md) |  | fixed |
| HOLE | [A new user inherited the jobs and the views' rights of a dropped user of the same name](new-user-inherited-from-a-dropped-one.md) |  | fixed |
| HOLE | [A new user could kill the statements of a dropped user of the same name](new-user-killed-a-dropped-ones-statement.md) |  | fixed |
| HOLE | [A new user saw the recent statements of a dropped user of the same name](new-user-saw-a-dropped-ones-statements.md) |  | fixed |
| HOLE | [A clone from an earlier release showed hidden inputs once its original was dropped](old-clone-outlived-the-date-of-its-inputs.md) |  | fixed |
| HOLE | [Renaming a schema to a name with a capital let another user take all its tables](renamed-schema-could-be-taken-over.md) | G1 | fixed |
| HOLE | [A replaced view with `SECURITY INVOKER` passed for its old owner's](replaced-invokers-view-passed-for-its-old-owners.md) |  | fixed |
| HOLE | [A replaced view lent its replacer's rights to its old owner](replaced-view-lent-its-replacers-rights.md) |  | fixed |
| HOLE | [A restore kept the users and grants that the cluster had before](restore-kept-the-clusters-own-users.md) | E21 | fixed |
| HOLE | [A grant on a restored copy opened the models of its original](restored-copy-passed-for-its-original.md) |  | fixed |
| HOLE | [A restored view or model ran as a later user of its owner's name](restored-view-ran-as-a-later-user.md) | V6 | fixed |
| HOLE | [After a whole restore, a dropped user's view ran as his namesake](whole-restore-let-a-view-run-as-a-namesake.md) | D205 | fixed |
| HOLE | [A clone or a promotion into a role's model opened the source to all members](copy-into-a-roles-model-opened-its-source.md) |  | fixed |
| HOLE | [A handover lent its receiver's rights to the text of a view with `SECURITY INVOKER`](handover-lent-rights-to-an-invokers-view.md) |  | fixed |
| HOLE | [A schedule showed its jobs to whoever had set it, and a source's rows to a new owner](schedule-told-too-much-after-a-handover.md) |  | fixed |
| PROMISE | [`REVOKE` failed for an owner that the list of privileges named](listed-owner-could-not-be-revoked.md) |  | fixed |
| WRONG | [The standard lists of rights were empty](standard-lists-of-rights-were-empty.md) | A204 | fixed |
| HOLE | [After a REVOKE, a model's owner could list its batches again by dropping his own view](revoked-owner-listed-batches-by-dropping-a-view.md) |  | fixed |
| HOLE | [After a REVOKE, a model's owner could read its keys and inputs again by changing his own view](revoked-owner-read-keys-by-dropping-a-view.md) |  | fixed |
| HOLE | [A revoked owner read his model's keys in an old transaction, once he had replaced the model](revoked-owner-read-keys-in-an-old-transaction.md) |  | fixed |
| HOLE | [A revoked owner can see his model's inputs and keys again by training it on other rows](revoked-owner-reads-keys-after-one-more-run.md) |  | fixed |
| HOLE | [A link that was swapped in while a node made a folder could get an empty folder made outside the catalog](swapped-link-gets-an-empty-folder.md) |  | fixed |
| HOLE | [A table that was undropped after a whole restore did not guard its models](table-undropped-after-a-restore-guards-no-model.md) |  | fixed |
| HOLE | [An open transaction kept rights that had been revoked](transaction-kept-revoked-rights.md) |  | fixed |
| HOLE | [Whoever sent the id of another user's transaction had that user's rights in Weft's own listings](transaction-lent-its-users-rights.md) |  | fixed |
| HOLE | [Without a majority, a password that had been changed could still see and kill its user's queries](unchecked-password-could-kill-queries.md) |  | fixed |
| HOLE | [A view's withheld errors and figures were served uncut as the query expired](view-leaked-as-its-query-expired.md) | G5 | fixed |
| HOLE | [A view with `SECURITY INVOKER` could be slipped under an administrator's view, and read with the administrator's rights](view-lent-its-rights-to-anothers-view.md) |  | fixed |
| HOLE | [A view in an attached catalog service ran with the rights of whichever user it named](view-of-a-service-ran-as-any-user.md) |  | fixed |
| HOLE | [A view over a closed view of `VALUES` showed its hidden rows in plans and statistics](view-of-values-hid-nothing.md) | G15 | fixed |
| HOLE | [A view's subquery took an outer column for one that its table had lost](view-takes-an-outer-column-for-a-lost-one.md) |  | fixed |
| PROMISE | [A column that was added under a view took its reader's old batches away](added-column-took-batches-from-a-views-reader.md) |  | fixed |
| PROMISE | [The audit log named no table for the statements of models](audit-log-omitted-the-tables-of-models.md) | V9 | fixed |
| PROMISE | [The audit log lost the events that it was writing if memory ran out just then](audit-writer-lost-what-it-had-taken.md) |  | fixed |
| PROMISE | [`weft sql -f` ran nothing, and exited with 0, if a script's lines ended in a carriage return and the first was a comment](carriage-return-did-not-end-a-comment.md) | J5 | fixed |
| PROMISE | [After the secret was changed, an attached catalog failed without saying why](catalog-under-another-secret-did-not-say-why.md) |  | fixed |
| PROMISE | [A clone closed to its owner when the table under its view was replaced](clone-closed-to-its-owner.md) |  | fixed |
| PROMISE | [A comment on a view, or an undone drop, took readers' rights to a model for good](comment-took-readers-rights-to-a-model.md) | V8 | fixed |
| PROMISE | [A write that was cancelled after its commit was recorded as failed](committed-write-was-recorded-as-failed.md) | A6 | fixed |
| PROMISE | [A command that was interrupted during its commit failed without a word, though its rows were stored](interrupted-write-gave-no-advice.md) | D210 | fixed |
| PROMISE | [The console said "Done" to `SET TIME ZONE`, `SET SESSION` and `PREPARE`, and forgot them](console-forgot-its-settings.md) | J5 | fixed |
| PROMISE | [Without a majority, `weft status` on a guarded cluster did not name the missing gateways](guarded-status-hid-the-missing-gateways.md) |  | fixed |
| PROMISE | [A guesser at a user's own address can have her new connections turned away](guesser-at-a-users-address-turns-her-away.md) |  | **open** |
| PROMISE | [Wrong passwords for many users, from one address, turned away right ones from every other](guesses-at-many-names-turned-away-other-addresses.md) |  | fixed |
| PROMISE | [What a login with a capital had made never became that user's](login-with-a-capital-never-became-a-user.md) |  | fixed |
| PROMISE | [A gateway that was cut off called a new password wrong](new-password-was-called-wrong.md) |  | fixed |
| PROMISE | [Restoring a backup of an earlier release hides the inputs of its models that read a view](old-backups-change-who-sees-inputs.md) |  | **open** |
| PROMISE | [A model's owner lost its inputs when the former author of his view ceased to be an administrator](owner-lost-his-model-when-a-views-author-left.md) |  | fixed |
| PROMISE | [A model's owner was refused its contents once the table behind its view was dropped](owner-was-refused-behind-a-view-without-its-table.md) |  | fixed |
| PROMISE | [A role or another user's name in a header gave HTTP 500, and no line in the audit log](refused-headers-gave-a-server-error.md) | G24 | fixed |
| PROMISE | [The owner of a renamed schema could not bring back others' tables that were dropped in it](renamed-schemas-owner-cannot-undrop.md) |  | fixed |
| PROMISE | [After a restore, analysts could no longer see the inputs of models that read a view](restore-took-rights-to-models-of-views.md) | E28 | fixed |
| PROMISE | [After a restore, a user whose name had been reused did not count as having started her own jobs](restored-user-lost-sight-of-her-jobs.md) |  | fixed |
| PROMISE | [`CREATE SCHEMA ... AUTHORIZATION` recorded any text as the owner](schema-could-be-made-in-anothers-name.md) | G8 | fixed |
| PROMISE | [`SETTLE WRITES` missed the writes of the same user under other capitals](settling-missed-a-login-in-capitals.md) |  | fixed |
| PROMISE | [A user could make herself, or anyone, impossible to drop](user-could-not-be-dropped.md) | G7 | fixed |
| PROMISE | [A worker in the list of servers ended a command with HTTP 404](worker-in-the-list-of-servers-ended-a-command.md) |  | fixed |
| PROMISE | [A write had no last line in the audit log if its gateway was killed just after it](write-had-no-last-line-after-a-kill.md) |  | fixed |
| PROMISE | [A password beyond ASCII was accepted, and then called wrong](password-beyond-ascii-locked-its-user-out.md) | E303 | fixed |
| PROMISE | [Replacing a view or a model changed its owner without a `grant` event](audit-log-missed-a-change-of-owner.md) | G314 | fixed |
| PROMISE | [After its author was dropped, nobody could list the batches of a model of an attached table](batches-of-a-leavers-model-of-a-lake-were-closed.md) | G315 | fixed |

## Jobs and schedules

| Class | Bug | Id | State |
|---|---|---|---|
| WRONG | [Attached tables gave other bits than their stored copies](attached-tables-gave-other-bits-than-their-copies.md) | F305 | fixed |
| WRONG | [Many rare classes made the held-out loss far too high](rare-classes-weighed-too-much-in-a-held-out-sample.md) | F304 | fixed |
| WRONG | [`TO VERSION` took a search for its own job](to-version-took-a-search-for-its-job.md) | M306 | fixed |
| WRONG | [An Iceberg table that was read at two versions gave other bits than their copies](table-at-two-versions-gave-other-bits.md) |  | fixed |
| HANG | [A restart threw a job's sampling away, so under a rolling restart it never ended](restart-threw-the-sampling-away.md) | B201, B202 | fixed |
| PROMISE | [A lost piece of a scan was listed as lost data](lost-piece-passed-for-lost-data.md) | | fixed |
| LOSS | [A stopped search committed a version with one copy, or threw its trials away](stopped-search-committed-one-copy.md) | X3, X10 | fixed |
| WRONG | [The progress line and `system.jobs` could pair an iteration with the loss of another](progress-paired-an-iteration-with-another-loss.md) |  | fixed |
| WRONG | [While the largest node was down, a search failed its best trial and a schedule skipped its run](absent-node-made-a-model-too-large.md) | X1 | fixed |
| WRONG | [A page of a mapped scratch file that came back damaged silently changed the weights](damaged-scratch-pages-changed-the-weights.md) | I1 | fixed |
| WRONG | [What a query had spilled was read back unchecked, so a lost write could change an answer or a job's rows](damaged-spills-changed-answers.md) |  | fixed |
| WRONG | [One gateway's wrong clock made a job train on other rows](job-read-the-rows-of-a-wrong-date.md) |  | fixed |
| WRONG | [A search passed over a lost latest version, and a worse trial took the model](search-passed-over-a-lost-version.md) | X4 | fixed |
| HANG | [Beside a dead member, a job whose source failed inside the engine tried again for ever](dead-member-kept-a-broken-source-retrying.md) |  | fixed |
| HANG | [A view that was too deep to analyse ended all schedules, in silence](deep-view-ended-all-schedules.md) | C9 | fixed |
| HANG | [A source that had outgrown the memory, or lost a file, was scanned again for ever](failing-source-was-scanned-for-ever.md) | C1 | fixed |
| HANG | [`FOR INTERVAL` was ignored while a job waited for its source](interval-was-ignored-while-a-job-waited.md) | C2 | fixed |
| HANG | [A job whose encoding or source was lost never ended, and its reason was overwritten](job-on-a-lost-encoding-never-ended.md) | H11 | fixed |
| HANG | [A message of over 1 GB counted as a broken link, and was sent again for ever](large-message-was-taken-for-a-broken-link.md) | I5 | fixed |
| HANG | [A job whose early iteration took over 16 minutes began it again for ever](long-early-iteration-never-ended.md) |  | fixed |
| HANG | [Skipped checks that took over ten minutes together kept short timed jobs from training](long-owed-checks-were-begun-anew.md) |  | fixed |
| HANG | [A job whose scan asked an operator for one huge array was stalled for ever](one-huge-array-kept-a-job-stalled.md) |  | fixed |
| HANG | [One schedule that counted its source held up all the others](one-schedule-held-up-all-others.md) | C3, G16 | fixed |
| HANG | [Jobs with a short interval never trained once a stop had skipped checks](owed-checks-starved-timed-jobs.md) |  | fixed |
| HANG | [A check of held-out rows that was always refused made the job train the same iterations for ever](refused-check-was-retrained-for-ever.md) | C13 | fixed |
| HANG | [A schedule whose refusal came as an error of the cluster tried again for ever, and said nothing](schedule-retried-without-a-word.md) | C15 | fixed |
| HANG | [A search outlasted its interval and its stop](search-kept-no-curfew.md) | X2, X6 | fixed |
| HANG | [A node that joined a job after another could cut other frames than the rest](second-newcomer-cut-other-frames.md) |  | fixed |
| HANG | [A worker of one core answered no call while it bound a job's program, so the sample was drawn on few nodes](small-nodes-went-deaf-while-binding.md) | H1 | fixed |
| HANG | [`STOP TRAINING` could not stop a job that was scanning for its held-out rows](stop-waited-for-a-scan-of-held-out-rows.md) | H5 | fixed |
| HANG | [`STOP TRAINING` could not stop a job with `commit_every` that waited for its next spool](stop-waited-for-the-next-scan.md) | C12 | fixed |
| HANG | [A job whose scan was too large for a gateway's heap did not fail while its own `TRAIN` waited for it](waiting-train-kept-its-job-from-failing.md) |  | fixed |
| PROMISE | [The advice for training a search's trial again gave other weights](advice-for-a-lost-trial-gave-other-bits.md) |  | fixed |
| PROMISE | [An announced absence cost iterations if the job's `commit_every` was large](away-leader-did-not-wait-for-a-rare-commit.md) |  | fixed |
| PROMISE | [A gateway went on after it had run out of memory in the midst of a change to its catalog](catalog-went-on-after-running-out-of-memory.md) |  | fixed |
| PROMISE | [A job failed if a check of its held-out rows was dealt to a node that other jobs had filled](check-failed-on-a-node-that-other-jobs-had-filled.md) |  | fixed |
| PROMISE | [`RESTORE VERSION` published a version whose copies were both corrupt](corrupt-version-was-published.md) | X7 | fixed |
| PROMISE | [A flipped bit in a message's header delivered a sound block to the wrong operation](damaged-header-misdirected-a-block.md) |  | fixed |
| PROMISE | [A leader that was deposed while it planned logged `Thread job-driver failed`](deposed-leader-logged-a-failed-thread.md) |  | fixed |
| PROMISE | [Dropping a tag could take away the version from which a job was computing a lost one](dropped-tag-took-the-start-of-a-replay.md) |  | fixed |
| PROMISE | [A node that keeps falling silent for a few seconds holds up every query that uses it](flapping-node-holds-up-reads.md) |  | fixed |
| PROMISE | [One gateway's wrong clock cut timed jobs short, and held up schedules](followers-clock-times-jobs.md) |  | fixed |
| PROMISE | [A gateway that could not run SQL yet kept the lead, though another could](gateway-without-sql-kept-the-lead.md) |  | fixed |
| PROMISE | [A job failed when a node's heap was full of something that was no running query](heap-of-no-query-failed-a-job.md) |  | fixed |
| PROMISE | [A job whose save hung went on computing, committed nothing, and gave no reason](hung-save-went-unnoticed-while-iterations-went-on.md) |  | fixed |
| PROMISE | [A job or an attempt that ended during a slow sync kept its node from answering for any job](interrupted-sync-held-up-other-jobs.md) |  | fixed |
| PROMISE | [After faults on busy cores, a small job can leave nodes that are well idle](job-leaves-well-nodes-idle.md) |  | fixed |
| PROMISE | [A job stood still for a minute and a half when it could not call a worker, and blamed another](job-waited-for-a-node-that-it-could-not-call.md) | A7 | fixed |
| PROMISE | [A job that ended while it computed a lost version did not name the loss](job-was-silent-about-an-unfinished-replay.md) | X8, X11 | fixed |
| PROMISE | [A healthy first iteration was shown as a stall](long-first-iteration-was-a-stall.md) |  | fixed |
| PROMISE | [A lost published version had every later night withheld](lost-published-version-withheld-every-night.md) | X9 | fixed |
| PROMISE | [A job that starts, or starts again after a fault, takes in a node that is still starting, and waits for it](new-attempt-takes-in-a-starting-node.md) |  | fixed |
| PROMISE | [A node went on after it had run out of memory in the midst of a change to its files, or of a job's event](node-went-on-with-a-half-done-change.md) |  | fixed |
| PROMISE | [The death of one node cost a job two](one-death-cost-two-nodes.md) |  | fixed |
| PROMISE | [One node whose syncs are slow, but take under 30 s, holds up every commit of a job](one-slow-disk-holds-up-every-commit.md) |  | fixed |
| PROMISE | [A job failed when other queries' spills, or stored files, had filled a disk](others-spills-failed-a-job.md) |  | fixed |
| PROMISE | [A pause of the leader made a stopped job end without publishing its result](paused-leader-withheld-a-stopped-job.md) |  | fixed |
| PROMISE | [A job failed for good if its scan had stood in a queue for two minutes](queued-scan-failed-its-job.md) |  | fixed |
| PROMISE | [A model that was restored on one machine could not be cloned once there were two](repaired-version-could-not-be-cloned.md) |  | fixed |
| PROMISE | [A schedule ran twice when the clocks went back, and not at all when they went forward](schedule-ran-twice-when-the-clocks-went-back.md) | C18 | fixed |
| PROMISE | [After a clock was ahead, schedules started nothing for as long](schedule-slept-after-a-fast-clock.md) |  | fixed |
| PROMISE | [A schedule with a field for the second lost most of its days](schedule-with-seconds-lost-its-days.md) |  | fixed |
| PROMISE | [`dedicated = true` in the shared `node.conf` took over half of every worker's training memory](shared-settings-halved-workers-memory.md) | H6 | fixed |
| PROMISE | [A job with a short interval gave up on slow nodes after 15 s, though its first iteration is promised 20 s more](short-interval-ended-before-its-first-iteration.md) |  | fixed |
| PROMISE | [A node whose folder had a space in its path could not train](space-in-a-nodes-folder-stopped-training.md) |  | fixed |
| PROMISE | [A node that was slow as it left a job was never taken back](spare-was-judged-by-its-old-speed.md) |  | fixed |
| PROMISE | [`STOP TRAINING` dropped the iterations since the last commit if a scan for held-out rows outlasted it](stop-during-a-long-check-drops-iterations.md) |  | fixed |
| PROMISE | [A search that must end during an outage lets go of its best trial's weights](stop-during-an-outage-lets-go-of-the-best-trial.md) |  | **open** |
| PROMISE | [A search that was stopped while nothing could be committed failed, and said that a retry would help](stop-during-an-outage-loses-a-search.md) |  | fixed |
| PROMISE | [`STOP TRAINING` gave up a save that was getting on, and with it the unsaved iterations](stop-gave-up-a-slow-save.md) |  | fixed |
| PROMISE | [After one long wait, a timed job ended long before its time](timed-job-ended-early-after-a-wait.md) | X5 | fixed |
| PROMISE | [A search threw its best trial away where it could have kept it](timed-search-failed-with-time-to-repeat-its-leader.md) |  | fixed |
| PROMISE | [`TO VERSION`, sent again while it computed a lost version, was refused](to-version-was-refused-during-a-replay.md) | X12 | fixed |
| PROMISE | [One late death failed a refit](late-death-failed-a-refit.md) | M313 | fixed |
| PROMISE | [A lost version that was drawn by class was not computed again](lost-version-drawn-by-class-was-not-computed-again.md) | F303 | fixed |
| PROMISE | [A search of a trained program failed only at its end](search-of-a-trained-program-failed-at-its-end.md) |  | fixed |
| PROMISE | [A slow iteration was thrown away while its nodes computed](slow-iteration-was-begun-again.md) | I304 | fixed |
| PROMISE | [The third death under its scan failed `CREATE MODEL`](third-death-failed-a-fit.md) | M315 | fixed |
| PROMISE | [A job whose shift left most nodes without tiles was never reviewed again](job-with-most-nodes-idle-was-never-reviewed.md) |  | fixed |
| PROMISE | [Each fault begins a fit to all rows again](each-fault-begins-a-fit-again.md) |  | **open** |
| PROMISE | [Each new leader begins a slow iteration again](each-new-leader-begins-a-slow-iteration-again.md) |  | **open** |

## Limits

| Class | Bug | Id | State |
|---|---|---|---|
| CRASH | [The held-out losses of a search's trials filled the leader's heap](held-out-losses-filled-the-leaders-heap.md) |  | fixed |
| CRASH | [The constants of a short statement filled the heap while it was planned](computed-constants-filled-the-heap.md) |  | fixed |
| CRASH | [Copies of one large value filled the heap between two checkpoints](copies-of-one-large-value-ended-nodes.md) |  | fixed |
| CRASH | [Each `CREATE OR REPLACE CATALOG` left a connector and its thread behind](each-new-key-leaked-a-connector.md) | E18 | fixed |
| CRASH | [A few exports at once ended the gateway](exports-at-once-ended-the-gateway.md) |  | fixed |
| CRASH | [One import with a header of millions of objects ended the gateway](header-of-an-import-ended-the-gateway.md) | G19 | fixed |
| CRASH | [A histogram of millions of buckets ended the gateway](huge-histogram-ended-the-gateway.md) |  | fixed |
| CRASH | [A hungry planning filled the heap in one step](hungry-planning-filled-the-heap-in-one-step.md) |  | fixed |
| CRASH | [`feature_importance` on long bags or texts ran out of heap](importance-of-long-rows-filled-the-heap.md) | F11 | fixed |
| CRASH | [Several jobs with embeddings took a node far beyond its `--memory`](jobs-together-exceeded-the-nodes-memory.md) | C7 | fixed |
| CRASH | [`CREATE MODEL` on a column of long texts ended nodes](long-texts-in-a-source-ended-nodes.md) | G11 | fixed |
| CRASH | [Picking one row from an attached file of wide rows filled the heap of the node that read it](lookup-of-a-wide-attached-row-fills-the-heap.md) |  | fixed |
| CRASH | [Picking one row from a small table of wide rows ended the node that read it](lookup-of-a-wide-row-ended-the-gateway.md) | D11 | fixed |
| CRASH | [Each language that a client made up stayed in the nodes' heaps for good](made-up-languages-stayed-in-the-heap.md) |  | fixed |
| CRASH | [`CREATE MODEL` over hundreds of long vectors ended the gateway](many-long-vectors-ended-the-survey.md) |  | fixed |
| CRASH | [A `GROUP BY` with very large states could end a node that had many cores and little memory](many-threads-use-up-the-spare-regions.md) |  | fixed |
| CRASH | [One cast of a constant to wide rows could end the gateway](one-constant-cast-ended-the-gateway.md) | J3 | fixed |
| CRASH | [Storing a row whose columns all repeated one large value ended the node](one-huge-row-ended-its-writer.md) |  | fixed |
| CRASH | [Scoring one row with a long bag ended the gateway](one-long-bag-ended-the-gateway.md) | V11 | fixed |
| CRASH | [Long patterns of dates stayed in a cache for good, until the node ended](patterns-of-dates-filled-the-heap-for-good.md) | G3 | fixed |
| CRASH | [`predict` took any amount of memory outside the heap](predict-ignored-the-nodes-memory.md) | F10 | fixed |
| CRASH | [Two requests with a thousand compressed prepared statements each ended a gateway](prepared-statements-ended-the-gateway.md) | G2 | fixed |
| CRASH | [Restoring a version again and again filled every gateway's heap](restores-filled-the-gateways-heaps.md) | C8 | fixed |
| CRASH | [Scoring rows with large bags of keys ended nodes, also in the held-out check of an ordinary `TRAIN`](scoring-bags-ended-nodes.md) | F9 | fixed |
| CRASH | [A long value that many rows shared ended the node that sent them on](shared-long-value-ended-a-node.md) |  | fixed |
| CRASH | [A node under G1 could end before it had stopped a `GROUP BY` with large states](spare-regions-were-too-few.md) |  | fixed |
| CRASH | [One `GROUP BY` with an aggregate whose state is large from the start ended every node](states-of-aggregates-ended-nodes.md) | G18 | fixed |
| CRASH | [A task that was stopped while it sent its last pages kept their memory booked for good](stopped-task-kept-memory-booked.md) |  | fixed |
| CRASH | [The losses of uncommitted iterations filled the leading gateway's heap](uncommitted-losses-filled-the-leader.md) | C17 | fixed |
| HANG | [A few users together can hold every slot for scans or for large results](a-few-users-together-hold-up-the-rest.md) |  | **open** |
| HANG | [One `GROUP BY` left G1's heap without a free region, and the node neither answered nor ended](heap-without-free-regions-hung-the-node.md) |  | fixed |
| HANG | [`SELECT beta_cdf(1e30, 1e30, 0.5)` froze a whole node for 19 s](one-function-froze-the-node.md) | G9 | fixed |
| HANG | [One model whose source was endless for other users hung their `SHOW MODELS`](one-model-hung-everybodys-list.md) | G22 | fixed |
| HANG | [Stemming a very long word could not be stopped](stemming-a-long-word-could-not-be-stopped.md) |  | fixed |
| PROMISE | [Three kinds of job that `TRAIN` accepted then ran out of memory](accepted-jobs-ran-out-of-memory.md) | I4 | fixed |
| PROMISE | [A job that shared a node could take memory that was booked for another](blocks-beyond-a-booking-exceed-the-nodes-memory.md) |  | fixed |
| PROMISE | [Clients were charged for the scan of a job's source, and then refused](clients-paid-for-the-sources-scan.md) |  | fixed |
| PROMISE | [Small appends were refused beside a job](appends-were-refused-beside-a-job.md) |  | fixed |
| PROMISE | [A client whose statements keep filling a node's heap takes more than the clients' share from a job](collections-that-clients-cause-slow-a-job.md) |  | **open** |
| PROMISE | [A query that had ended was stopped once more while it wound itself up, and the node logged an error](ended-query-was-stopped-while-it-wound-up.md) |  | fixed |
| PROMISE | [The memory of a node with a far-off clock was not watched](far-off-clock-hid-a-nodes-memory.md) |  | fixed |
| PROMISE | [A long statement that had ended could hold its share of the gateway's memory for another half minute](forgotten-statements-held-memory-for-planning.md) |  | fixed |
| PROMISE | [A node went on after its heap had been full, if that had not yet grown to its limit](heap-that-was-full-below-its-limit-went-unnoticed.md) |  | fixed |
| PROMISE | [A burst of calls left dozens of sockets open for minutes](idle-connections-outlasted-their-burst.md) |  | fixed |
| PROMISE | [One user's kept jobs and checkpoints filled the catalog, so that nobody could write](kept-jobs-filled-the-catalog.md) | G21 | fixed |
| PROMISE | [A file of Parquet was refused because one of its lists was long, and one of its texts](long-list-beside-a-long-text-was-refused.md) |  | fixed |
| PROMISE | [A long row pattern failed as if its node had](long-row-pattern-blamed-a-node.md) |  | fixed |
| PROMISE | [Picking one row from an Iceberg table of ORC can fail for memory](lookup-of-a-wide-row-of-orc-fails.md) |  | fixed |
| PROMISE | [A node kept the memory of its largest share of a job](node-keeps-the-memory-of-its-largest-share.md) |  | fixed |
| PROMISE | [One idle statement could hold all the memory for long statements, and keep even `admin` out](one-user-held-the-memory-for-long-statements.md) | G17 | fixed |
| PROMISE | [A statement's planning was not held to the clients' share of a gateway that trains](planning-ignored-the-clients-share.md) |  | fixed |
| PROMISE | [The planning of a task was not held to the clients' share of a node that trains](planning-of-tasks-ignores-the-clients-share.md) |  | fixed |
| PROMISE | [A small node's resident memory creeps up for hours under a steady load](resident-memory-creeps-through-a-night.md) |  | **open** |
| PROMISE | [Reading stored vectors left native memory to a collector that had no reason to run](cursors-left-native-memory-to-the-collector.md) |  | fixed |
| PROMISE | [A run kept the decoded rows of its last held-out check](run-kept-the-rows-of-its-last-check.md) |  | fixed |
| PROMISE | [Measuring a node's speed forced a full collection](measuring-a-spare-forced-a-full-collection.md) |  | fixed |
| PROMISE | [The text behind the catalog `tpch` took 300 MB that no budget counted](sample-text-is-outside-the-nodes-memory.md) |  | fixed |
| PROMISE | [Padded schedules filled the catalog, so that nobody could write](schedules-filled-the-catalog.md) | G6 | fixed |
| PROMISE | [The working memory of ended threads piles up for as long as half an hour](scratch-of-ended-threads-piles-up.md) |  | fixed |
| PROMISE | [A dedicated gateway of under 1.3 GB refused to import vectors of over 1 MB](small-dedicated-gateway-refused-vectors.md) |  | fixed |
| PROMISE | [A small node of many cores refused a statement of many stages](small-node-of-many-cores-refused-many-stages.md) | O10 | fixed |
| PROMISE | [A source whose large joins had only text keys was not scanned in slices](source-joined-by-text-is-not-sliced.md) |  | fixed |
| PROMISE | [A stranger's silent connections to a node's port stopped writes and training](strangers-filled-the-ports-between-nodes.md) | G20 | fixed |
| PROMISE | [`OPTIMIZE` refused a table that held a row which would be refused as a new one](table-with-a-huge-row-could-not-be-optimized.md) |  | fixed |
| PROMISE | [A page or a row of an attached file that was too large for the node failed queries that would not have read it](unread-page-of-an-attached-file-failed-a-query.md) |  | fixed |
| PROMISE | [A node that could not start a thread ended saying that its heap was full](want-of-threads-was-blamed-on-the-heap.md) |  | fixed |
| PROMISE | [The kernels' warm-up left out transposed 8-bit operands, and its test failed now and then](warm-up-left-out-transposed-integers.md) |  | fixed |
| PROMISE | [A warning of the JVM spoilt a command's output](warning-of-the-jvm-spoilt-a-commands-output.md) |  | fixed |
| PROMISE | [Workers kept 10,000 compiled expressions, where gateways kept 1,000](workers-kept-ten-times-the-classes.md) | H15 | fixed |
| PROMISE | [The search for repeated rows grew with the square of the source](search-for-repeats-was-quadratic.md) | B204 | fixed |
| PROMISE | [A sentence in Thai or kana was one key, and not free text](text-without-spaces-was-one-key.md) |  | fixed |
