# The fault campaign

`weft faults` ([guarantees](../docs/guarantees.md)) first judged 517 faults on real processes: 421 on one machine and 96 in two
runs on 13 real ones. No data was lost, no bit differed, no version went backwards and no minority committed. It
found one wrong answer and one unexplained stall. It was then [extended](#the-second-extension), run again on [what was then the final code](#the-check-of-the-final-code), and
[extended once more](#the-third-extension) for [the last check](#the-last-check) of the first release. [The check of the second](#the-check-of-the-second-release) is the latest.

## Design

The workload and the rules were written from the documents, before their author had read the system's code.

- **Rounds.** One long job would need a reference run as long. Instead the same definition is trained again and again to
  version 400, and compared with one reference. That also puts `CREATE`, `DROP` and a job's start and end under faults.
- **A source that grows.** A round's query matches rows that are appended only after its job has started. A job that looked
  at its source again after a failover would train to other bits.
- **Copies are counted on the disks**, not only asked for. Each node has an ext4 image; a power loss shuts it down without a
  flush. Our first attempt could not mount it again, because `ip netns exec` keeps every mount alive in a namespace of its own.
- **Clients are never cut off**, so a gateway in a minority gets the chance to answer wrongly.
- **Storms.** Most episodes overlap two to five faults. None destroys more than one disk.

## Counts

Before [the repeat](#the-repeat): on one machine, with 5 to 7 nodes, 27,338 statements and 3,397 commits seen:

| | Faults |
|---|---|
| Processes, 96 | kill-worker 14, kill-gateway 10, kill-leader 14, pause 25, pause-leader 20, pause-long 1, slow-node 12 |
| Disks, 69 | wiped-disk 10, old-disk 8, flipped-files 15, flipped-catalog 4, full-disk 15, failing-disk 8, power-loss 8, power-loss-all 1 |
| Network, 157 | cut-node 30, cut-leader 23, cut-minority 13, cut-gateways 12, squeeze-gateways 1, one-way 18, one-link 27, flapping 22, packet-loss 11 |
| Clocks, 6 | clock-jump 6 |

| Seed | Faults | Outcome |
|---|---|---|
| 1 | 4 | All kept |
| 101, 102, 2031, 77001 | 14, 6, 65, 65 | Bug 1 in each, on builds before its fix. All but the last were stopped early; 102 also met the mount mistake above |
| 30304, 40404, 50505 | 48, 65, 17 | All kept |
| 60606, 70707 | 23, 21 | Nothing broken, but stopped for time before their last reads |

On 13 real machines: 16 power losses, 15 pauses, 9 partitions, 3 one-way partitions, 5 kills and 2 wiped disks, under 5,492
statements. Every rule held but the one of bug 2. Only three of the partitions left no majority, and they lasted 9 s, which the
rule on minorities barely judges.

## Found

1. **A starting gateway said that tables do not exist**, for a second or two: it let statements in before it had its catalogs.
   Fixed by admitting statements last. No run since has shown it.
2. **A job that crawled gave no reason.** On real machines iterations took over 30 s while `system.jobs` said `running`. Jobs now
   leave far slower nodes out and say why they crawl. A second run on real machines did not show it.
3. **A clock that was far off stalled SQL**, for 14 and 24 s: Trino's nodes authenticate each other with tokens that expire.
4. **One broken link stalled reads** while it lasted: 13 s twice.

The last two were mended by [running tasks over our own links](tasks-without-http.md). A gateway whose own clock jumps forward
still dropped running statements as abandoned, until we [counted silence in rounds](tasks-without-http.md#a-second-reading).

## Planted bugs

`testing/faults/planted/run` catches one for each of the five promises. Two were missed at first, and both misses were the faults' doing, not the rules'.

| Bug | Caught by | |
|---|---|---|
| A commit after one copy, claiming two | `TWO_COPIES` | |
| A stale read | `NEVER_BACKWARDS` | Missed with three faults that all ended within 3.3 s, before anything new was committed. It now gets six cuts |
| A doubled update | `SAME_BITS` | |
| No fencing | `NO_MINORITY_COMMIT` | Missed by `cut-gateways`: the minority lacked some block, and stalled without any fence. `squeeze-gateways` first moves the model to its side |
| A changed source row | `SOURCE_UNCHANGED` | |

So the 12 `cut-gateways` above say little about the fence, and only one `squeeze-gateways` ran against the real code
before the repeat.

## Recovery times

The longest wait in seconds, for a commit and for a read at an untouched gateway, after single faults: median / worst.

| Real machines | Times | Commit | Read |
|---|---|---|---|
| Kill | 5 | 5.6 / 7.6 | 5.6 / 8.2 |
| Power loss | 14 | 4.7 / 8.5 | 5.6 / 9.2 |
| Pause | 15 | 11.5 / 15.4 | 9.7 / **15.9** |
| Wiped disk | 2 | worst **23.7** | worst 4.4 |
| Partition, from its end | 9 | 6.0 / 17.0 | 4.1 / 18.4 |

Seven of the pauses missed the 10 s target for reads. Faults came about five seconds apart, so earlier victims were often still
starting; we did not isolate the cause.

| One machine | Times | Commit | Read |
|---|---|---|---|
| kill-worker | 4 | 3.1 / 3.8 | 0.9 / 1.4 |
| kill-leader | 4 | 7.8 / 13.7 | 3.5 / 4.3 |
| kill-gateway | 2 | worst **22.0** | worst 4.1 |
| pause | 3 | 5.1 / **94.3** | 4.9 / 5.5 |
| cut-node | 3 | 6.6 / 13.5 | 5.2 / 5.2 |
| one-way | 4 | 7.3 / 10.8 | 5.4 / 7.9 |
| flapping | 2 | worst 17.9 | worst **11.1** |
| Storms, from their end | 91 | 3.1 / 82.6 | 2.6 / 143.4 |

That machine had a load average of 50 to 350 on 24 cores, so these are upper bounds. In the minutes of the 94 s, and of a 218 s
wait for a restarted gateway, both clusters' logs show collector pauses or nodes going down that no fault had touched, and
nodes took three minutes to start.

## The repeat

Someone who wrote neither the system nor the checker listed the promises afresh from the documents, and ran the checker on the
last builds, with seven nodes and a load average of 150 to 215. Each seed was new and ran once. **Every rule held in every run.**

| Commit | Seed | Statements | Faults |
|---|---|---|---|
| d90d60d | 90117 | 1,974 | 28: kill-worker 4, flapping 3, one-way 3, squeeze-gateways 2, cut-gateways 2, failing-disk 2, packet-loss 2, and one each of cut-minority, cut-node, one-link, flipped-files, wiped-disk, pause, pause-leader, pause-long, power-loss, power-loss-all |
| 2384d4a | 81523 | 1,907 | 17: kill-gateway 3, pause-leader 3, cut-node 2, and one each of kill-all, squeeze-gateways, cut-gateways, cut-leader, cut-minority, flapping, packet-loss, pause, slow-node |
| 2384d4a | 64209 | 2,286 | 8: power-loss-all 4, cut-gateways 3, squeeze-gateways 1 |
| c0cbbd7 | 35771 | 1,622 | 21: pause-leader 5, pause 4, cut-node 4, wiped-disk 3, flipped-files 3, kill-worker 2 |

| Seconds from the faults' end: median / worst | Times | Commit | Read |
|---|---|---|---|
| Storms, 90117 | 8 | 3.2 / 5.1 | 3.4 / 6.2 |
| Storms, 81523 | 5 | 8.9 / 16.7 | 29.2 / 65.3 |
| Storms, 64209 | 2 | worst 36.2 | worst 33.5 |
| Storms, 35771 | 8 | 1.2 / 15.2 | 1.8 / 73.4 |
| All nodes killed or without power | 5 | 44.8 / 67.6 | 47.5 / 73.8 |

The long waits follow restarts, on a machine where a node took a minute or more to start. One wiped gateway took 74 s, of which
26 passed between the storm's end and its joining; we did not find out why. No fault on one node came alone,
so these runs say nothing about the targets for speed.

No rule then checked that a write whose error says "nothing was changed" really changed nothing. We looked in 14 records by hand: none
of 68 such `INSERT`s was ever read.

### A false alarm about a minority

A second run on 13 real machines broke `NO_MINORITY_COMMIT`: versions 0 to 30 appeared during a partition that was logged from
second 670.3 to 679.2. But that log held the planned times, and the record shows that the injector ran late.

- Gateway 0 was to lose power at 661.5, but answered until 666.9. Two of its later power losses came 18 and 27 s late.
- The job ran at its usual speed until version 40, at 678.9, and stood at iteration 44 from 680.0. It then blamed a node on the
  far side, and from 690.0 to 691.9 all three gateways said "Only 5 of the cluster's 13 nodes answered". No other fault explains that.
- The next commit was at 695.1.

So the cut lasted from about 679 to 692, and nothing was committed in it. The first such partition shows the same message at 617,
and no commit from 602.5 to 633.2. The third cannot be found in the record for certain, and the other six left a majority. Times
that are inferred from the cluster's own behaviour explain an alarm but prove no promise, so that run is not counted, and neither are
its recovery times. The other ten rules held. The first run's log is right to a second for the six power losses that a
gateway's refusals date.

## The repeat on real machines

A third run on 13 real machines (0692e46, seed 361563) logged the time at which each fault really took hold and ended: 15 pauses,
14 power losses, 9 partitions, 3 one-way partitions and 5 kills, under 2,813 statements. Three of the partitions held all gateways
with a minority of the nodes, for 25 to 27 s each. **All eleven rules held.**

| Seconds: median / worst | Times | Commit | Read |
|---|---|---|---|
| Kill | 5 | 5.5 / 7.8 | 5.5 / **10.1** |
| Power loss | 14 | 5.2 / 11.9 | 7.8 / **12.2** |
| Pause | 15 | 8.1 / 14.8 | 7.7 / **16.6** |
| Partition, from its end | 9 | 4.9 / 8.3 | 6.4 / **10.3** |
| One-way, from its end | 3 | 3.2 / 5.4 | 5.9 / 6.7 |

Training was always back within its targets. Reads missed their 10 s after 12 of the 34 faults on one node.

The rationing of SQL and the handling of a lost manifest changed after that build. A last run on one machine (fb14624, seed
172301, beside the whole test suite) also kept every rule, through 19 faults: cut-gateways 1, cut-leader 1, cut-node 1,
failing-disk 1, flipped-catalog 1, flipped-files 1, full-disk 1, kill-gateway 1, kill-leader 1, one-way 2, packet-loss 1, pause 2,
pause-long 1, power-loss 1, power-loss-all 2, slow-node 1.

## The second extension

A third reader, who had written neither the system nor the checker, listed the promises once more and added six rules, four kinds of
fault, backups and exports. [Guarantees](../testing/faults/README.md#how-the-other-promises-are-tested) has the list.

- **Marks.** Writers add numbers to the end of one row with `MERGE`, so each lookup shows the whole order of the updates. A counter
  would let a doubled update hide behind one whose outcome is unknown. Crowds send the very same lookup meanwhile.
- **A nightly model** is trained by a schedule, 27 iterations at a time, is stopped now and then, and must end like one that was
  trained in a single run. It needs a source of its own, since an append rightly starts the count of checks afresh.
- **A backup is a read.** What a restore shows goes into the record with the backup's start and end, so it needs no rule of its own.
- **A recovery that loses changes.** What was confirmed while the surviving gateway was down counts as unanswered, and all else binds.

Each seed ran once, on one machine with a load average of 15 to 130, while the system was being changed.

| Commit | Seed | What was special | Statements | Faults | Outcome |
|---|---|---|--:|--:|---|
| 5096d4a | 410001 | The old eleven rules | 3,798 | 63 | All kept |
| 5096d4a | 410002 | Recoveries, drains, backups | 4,855 | 13 | `FAILURES_SAY_RETRY` broken 147 times |
| 26a566c | 410003 | Backups | 13,166 | 47 | The same, 109 times |
| fbf7196 | 410004 | Short of memory | 4,611 | 27 | All kept |
| 8411bf8 | 410005 | Spills 99 MB an iteration | 3,781 | 17 | All kept |
| 8411bf8 | 410006 | Backups | 12,165 | 39 | All kept |
| 9596a17 | 410007 | Backups, third copies every second, and jobs long enough to shift their shares | 12,604 | 40 | All kept |
| 2d52bcd | 410008 | A sampled source of 2.5 million rows | 6,700 | 32 | All kept |
| a0b1420 | 410009 | Backups | 5,811 | 27 | All kept |

The broken rule was the system's fault: a starting gateway said only "still initializing". The records also showed no advice in
"cannot be reached now", a bare HTTP 500 for exports and backups at a starting gateway, and `system.nodes` taking 54 s to fail without a
majority. All four were mended in 0ec489b. Seed 410009 reports 68 s without a commit during one long pause, but that is the checker's doing: the
job ended 6 s into the pause, and the client that starts the next was waiting on the paused gateway.

All eight planted bugs are caught. Our first one for early stopping was missed, because it forgot only setbacks that this model never has at the end of a
run, and so changed nothing. Two older patches no longer fitted the code, and one of them was applied in the wrong place. `UPDATES_IN_ORDER` and `LOOKUPS_FRESH` have
failed only on doctored records.

### The operations tests

We broke the code under each test, to see whether it noticed.

| Broken | Test | |
|---|---|---|
| A drained node leaves before its files have | `DurabilityTest` | Failed |
| A recovery begins no new lineage | `RecoveryTest` | All five cases failed |
| A folder's format, and a peer's, are not checked | `StartingTest` | Both cases failed |
| A backup does not keep its files from being collected | `BackupTest` | **Passed.** `StoreMaintenanceTest` has a new case, which fails |

Nothing tested that a restore brings back users and grants, or that a drain waits for a lost file. Both are tested now, and held.
`BackupTest`'s check of "one moment" is weak: two snapshots taken in quick succession would mostly pass it. No test then signed in with a restored password; `NodeOptionsTest` now does.

We upgraded four nodes from 5096d4a to ad96468 by hand. A new node beside old ones refused to start, and named both protocols. With all nodes restarted,
tables, weights, predictions and a schedule were unchanged, a job that had been running went on to the right bits, and so did a model from the old release's backup.

## The check of the final code

Each seed was new and ran once, with `--backups`. The local runs had seven nodes on 12 busy cores. The real machines were 13 of two cores
and a client, with `--server ... --width 512 --iterations 200`, and their fault logs hold the times at which each fault really took hold and ended.
9540b5a differs from d71ed1c only by the fix below.

| Commit | Where | Seed | Statements | Faults | Outcome |
|---|---|---|--:|---|---|
| d71ed1c | One machine | 720101 | 11,279 | 46, of 21 kinds | All 17 rules kept |
| d71ed1c | 13 machines | 720102 | 6,431 | 26: 4 kills, 6 pauses, 6 power losses, 8 partitions, 2 wiped disks | 16 kept; **`RECOVERS` broken once** |
| 9540b5a | One machine, third copies every second | 720103 | 9,305 | 54, of 21 kinds | All 17 kept |
| 9540b5a | 13 machines | 720104 | 4,478 | 19: 3 kills, 4 pauses, 4 power losses, 6 partitions, 2 wiped disks | All 17 kept |

In each run on real machines one power loss took all 13 at once. Five partitions in all left no majority, for 28 to 30 s each.

**The broken rule was mended only [later](#the-third-extension).** An export was sent just as its gateway lost power, and had no answer after 180 s. A machine without power closes no
connection, and the checker's HTTP client has no timeout for reading, so it waited on a process that no longer existed. That is a flaw of the checker, which was
left as it is: the later run passed only because it did not meet the case. By reading, `weft export` would wait in the same way, and `weft backup` for up to 30 minutes.

| Seconds, at 9540b5a on 13 machines: median / worst | Times | Commit | Read |
|---|---|---|---|
| Kill | 3 | 5.3 / 6.3 | 3.0 / 3.1 |
| Power loss | 3 | 6.5 / 11.6 | 3.1 / 8.4 |
| Wiped disk | 2 | worst 9.4 | worst 3.0 |
| Pause | 4 | 6.7 / 16.1 | **11.6 / 15.0** |
| One-way | 1 | 16.7 | 5.4 |
| Partition, from its end | 5 | 2.5 / 3.9 | 2.1 / 2.9 |
| Power loss everywhere, from its end | 1 | 29.6 | 28.1 |

Reads still miss their 10 s during pauses: in two of these four, and in one of six at d71ed1c (14.7 s). The two here were [waits for a gateway that had just restarted](tasks-without-http.md#a-second-reading). On one machine
a killed leader once cost 16.8 s without a commit.

### Where the time goes when a leader is killed

We ran `weft faults --kinds pause,pause-leader,kill-leader --storms 0 --nodes 6 --seconds 420` on 12 shared cores, and set each wait beside the nodes' logs.

| Commit, seed | Load average | Leaders killed | Longest wait for a commit: within a job; between two | Pauses | Longest wait for a read in a pause |
|---|---|--:|---|--:|--:|
| c8ef25b, 901 | Not noted | 8 | 10.7 s once, otherwise 2.5 s; 17.9 s | 27 | 5.1 s |
| cddb62f, 903 | 57 to 245 | 3 | 3.6 s; 77.5 s | 30 | 5.6 s |

The catalog was not the cause: in the three kills whose logs we read, another gateway led within about 2 s. The long waits *between* jobs are the checker's: the job had ended, and the
client that starts the next was in JDBC, which retries a dead gateway until it is back. The 16.8 s above may have been the same; we did not have its record. The 10.7 s was the
driver's, which took the restarted node into the job before its kernels were compiled, and no longer does. In the second run a read at a well gateway once waited
12.2 s after a kill, under the worst of the load; we did not trace it.

### The simulation found a bug

At d71ed1c, seed 601064 of the [simulation](simulation.md) failed, alone among 600,000 to 604,999: **a job failed, naming a lost version, though nothing was lost.** A new leader
read the catalog, and spent three seconds on its majority. Meanwhile the deposed leader's attempt, which nothing had fenced yet, committed again, and the version before was
collected. The new leader then looked for that version's files. It now believes a loss only if the model's versions are still the ones that it read. The same schedule then finishes, and **seeds 600,000 to
609,999 all pass at 9540b5a**, with 835,785 commits. A seed holds for one build only, and no other test pins this case.

## The third extension

A fourth reader listed the promises afresh, and added three rules, three kinds of fault, and `--guarded`, `--gateways`, `--dedicated` and `--chores`.

- **A silent gateway.** Our local power loss had let the kernel close the node's connections, so only real machines could show the hang above. It now drops
  every packet and forgets the sockets. Two new kinds first stop each connection to a client after 150 kB, so that `weft export` and `weft backup` are part-way.
- **The checker's own HTTP client** needed a cure too. A limit on reading would have forgiven a gateway that lives and hangs. TCP keep-alive does not, so it has only that.
- **Guests** are admitted once and expelled for good, so a statement without an answer cannot blur the rule. They write as well as read, because each
  request is signed in afresh: a write can take effect though its sender never hears of it.
- **The audit of the disks was weaker than it looked.** It excused one copy for each disk destroyed since the commit, so for the idle model it said nothing
  after the second. It also counted a copy that was cut short. The last audit now excuses nothing.
- **Waits for a commit** no longer count the time in which nobody has asked for a job, so from b7d6e95 on they can be shorter than the earlier figures.

All runs were on one shared machine of 32 cores, with a load average of 6 to 240. A commit is the system's; the checker was that of the moment. Counts of faults
are the report's, which has two for each `recover-behind`.

| Commit | Seed | `weft faults` with | Statements | Faults | Outcome |
|---|---|---|--:|--:|---|
| c8ef25b | 910001 | `power-loss-in-transfer` | 7,742 | 1 | **`RECOVERS` broken**: both commands hung for 180 s |
| c8ef25b | 910011 | `outage-in-transfer` | 3,167 | 1 | **The same** |
| 1386d6e | 910003 | `power-loss-in-transfer`, `--chores` | 4,602 | 5 | All kept. The commands ended within 11 s of their start |
| 98f0629 | 910006 | `outage-in-transfer` | 2,406 | 2 | All kept. Within 37 s |
| 12425d1 | 910002 | `--gateways 5 --guarded --chores --backups`, nine kinds | 5,052 | 19 | All kept |
| 1386d6e | 910004 | `--dedicated --guarded --chores --backups` | 6,450 | 26 | **`FAILURES_SAY_RETRY` broken** 3 times |
| 98f0629 | 910005 | `--guarded`, `cut-gateway-long` | 6,320 | 10 | **`GRANTS_HOLD` broken** 3 times |
| b7d6e95 | 910007 | A model that spills and recomputes | 3,399 | 11 | **`SAME_BITS` and `NO_FORK` broken** by one export |
| b7d6e95 | 910008 | `--gateways 5 --chores --backups`, mostly disks and recoveries | 9,364 | 17 | **The same**, by three |
| c046b6d | 910009 | `--dedicated --guarded --chores --backups`, eight kinds | 928 | 0 | Never began: the checker waited for dedicated gateways to count their files |
| 36a318c | 910009 | The same, with that mended | 8,894 | 23 | All kept |

Besides the hang, which b26f852 mended, they found three bugs in the system:

1. **A changed password could still write.** A gateway that was cut off checked it against what it last knew, and the statement ran when the cut healed.
   Such a sign-in now gives no rights (82903dca).
2. **An export that broke off looked whole** to a client that accepts gzip, as our new HTTP client happens to: compression dropped the length. `weft export`
   was not affected. Nothing under `/weft/` is compressed now (634d99c), and the checker asks both ways.
3. **A dedicated gateway said only "No worker nodes available"** after a pause or in a cut (932dad0c).

The records also showed that `optimize` was not restarted after a node failed, which broke no rule. And seed 904 found [a slow scrubber](copy-placement.md).

## The last check

The system is that of bc53d3c in every run; 50bb2ea and 3bd07ec change only the checker and documents. Seeds from 920001 were new. The local runs were
up to four at a time on the shared machine, with a load average of up to 300.

| Commit | Where | Seed | `weft faults` with | Statements | Faults | Outcome |
|---|---|---|---|--:|--:|---|
| bc53d3c | **13 machines** | 920004 | `--server ... --secret-file ... --width 512 --iterations 200 --seconds 520 --chores --backups` | 8,212 | 18 | All 20 rules kept |
| bc53d3c | One | 920001 | `--chores --backups --seconds 720` | 13,161 | 49 | All kept |
| bc53d3c | One | 920002 | `--gateways 5 --guarded --chores --seconds 720` | 21,229 | 16 | **`RECOVERS` broken** by the checker's mistake; we stopped it |
| bc53d3c | One | 920003 | `--nodes 6 --dedicated --guarded --backups --seconds 720`† | 11,347 | 32 | **The same**; 19 kept |
| 50bb2ea | One | 920002 | As above | 20,008 | 45 | All kept |
| 50bb2ea | One | 920003 | As above | 16,225 | 65 | All kept |
| 50bb2ea | One | 920005 | `--nodes 4 --memory 1G --width 3300 --iterations 10 --commit-every 5 --seconds 360` | 5,266 | 26 | All kept |
| 50bb2ea | One | 904 | `--nodes 5 --seconds 420 --kinds old-disk,wiped-disk,flipped-files,drain,mislaid-disk,pause-long,power-loss,recover-behind`† | 9,744 | 19 | All kept |
| 50bb2ea | One | 910004 | As when it broke, though a new kind has since changed its draws | 9,224 | 37 | All kept |
| 50bb2ea | One | 910005 | As when it broke | 5,782 | 10 | All kept |
| 50bb2ea | One | 910008 | As when it broke† | 13,001 | 25 | All kept |
| 3bd07ec | One | 920006 | `--kinds squeeze-gateways --storms 0 --faults 4 --seconds 240` | 7,132 | 4 | All kept |
| 3bd07ec | One | 920007 | The same, with `--nodes 6 --faults 5` | 8,223 | 5 | All kept |

† With third copies every second. Nobody had noted the options of seed 904; these draw the same faults, victims and lengths as its record, as far as they went.
The plan of seed 920005 recomputes 6.8 MB and spills 87.5 MB an iteration; the checker does not measure what was done.

**The checker's mistake** was to run `weft recover` without `--encrypt`, so that it could not undo its own fault. We added the option, and changed nothing else.

**The real machines** had two cores each, encrypted, and asked for passwords; the clients had two more machines. They met 3 kills, 4 pauses, 4 power losses (one of all 13),
5 partitions and 2 wiped disks. Two partitions left no majority, for 28 s each. Twice a gateway lost power while `weft export` and `weft backup` were running
over a link of 1 Mbit/s, with about half of the export received. When it came back at once, both failed within 2 s; when it stayed silent, after 33 s.
No export was left behind. Only a local run can look at the disks, so there `TWO_COPIES` rests on what the cluster says.

| Seconds, at bc53d3c on 13 machines: median / worst | Times | Commit | Read |
|---|---|---|---|
| Kill | 3 | 5.0 / **19.5** | 4.2 / 4.3 |
| Power loss | 3 | 5.8 / 8.2 | 2.9 / 5.2 |
| Wiped disk | 2 | worst 4.5 | worst 6.0 |
| Pause | 4 | 8.7 / 10.0 | 7.5 / 9.3 |
| One gateway cut off | 2 | worst 11.3 | worst 8.4 |
| Other partitions, from their end | 3 | worst 6.7 | worst 5.6 |
| Power loss everywhere, from its end | 1 | 7.9 | 29.2 |

One kill missed its 15 s. That leader was started again at once, and won the election before it could run SQL, which a job needs for its batches; they came 16 s after the kill.
Locally, one read waited 10.8 s in a pause. And without a majority `SHOW SCHEMAS` takes 41 s to fail, where five are documented.

### A planted bug was missed

Seven of the eight planted bugs were caught on this code, but not the missing fence. `squeeze-gateways` had cut two nodes off at once, and in that cluster they held both copies
of some tiles, so the model never moved and the minority stalled by itself. Which nodes are paired is chance, so earlier squeezes may have been as empty. It now cuts
one node at a time (3bd07ec), and caught the bug in both of two runs. Seeds 920006 and 920007 put the real fence through that. The partitions on real machines were plain ones.

In two of the planted runs a paused node "exited by itself". That was a hang-up signal, sent as the shell that had started the run ended: ending a shell in mid-pause
did it again, also to a stopped `sleep`, and three runs without that kept every rule.

## With embeddings, mixed precision and published versions

Someone who wrote none of these features checked them on one busy machine. Besides `weft faults`, a script of their own trained a mixed, residual model with embeddings, AdamW and a holdout, and a hand-written
program, on three layouts, and compared both with quiet runs. That script is not in the repository.

| Run | Commit | Seed | Faults | Statements | Result |
|---|---|--:|--:|--:|---|
| The script | ea1b581 | 81001 | 12 | 4,844 | Nothing found |
| The script, with TLS | ea1b581 | 81003 | 13 | 5,638 | An import took its commit time before the majority had answered, and so looked like a minority's commit. Mended in 7b0e027, which has no test |
| `--embed --backups`, with faults of disks and power | ea1b581 | 2 | 21 | 4,628 | Every rule kept |
| `--embed --releases --guarded --chores` | ea1b581 | 81002 | 30 | 9,295 | Every rule kept |
| The script, with TLS | 1be39a0 | 81005 | 5 | 2,849 | Nothing found |
| `--embed --releases --guarded --chores` | 1be39a0 | 81004 | 6 | 2,658 | Stopped by hand before its last reads, so it has no verdict on `RECOVERS`. The other rules were kept |
| The same options and seed, with `--nodes 5 --seconds 150` | 1ae90f4 | 81004 | 13 | 5,929 | Every rule kept |

The next commit came at most 7.5 s after a kill, 15.6 s after a pause, 14.2 s after a node was cut off, and 19.3 s after a disk was wiped. The last is over the 15 s that a kill may take.

Three planted bugs were run again. Two were caught at once. `one-copy` was missed at first: a restore now checks for two copies, and that hung the run without faults before the checker had seen
a version. The patch now disables that check too, and is caught.

## The check of the second release

A reader who had written none of the code compared the brief, [guarantees](../docs/guarantees.md), [versions](../docs/versions.md) and [many users](../docs/analysts.md) with the 22 rules.
The five promises, and those of tags, publishing, restores and clones, each have a rule. Of the promises to analysts, only those about failures do: fair queues, training's share of the cores, the limits on
hostile clients and the two seconds in which a cancelled query stops rest on `SharingTest`, `LimitsTest` and `HostileClientsTest`. No rule counts the versions that `keep_jobs` keeps, or trains a clone.

What lacked was workloads, since every model had been one small standard network in float32. So the checker gained options, and no rule or default changed:

- **`--with`, `--width` for each layer, `--keys`, `--program` and `--threads`** reach two chains, the provisional update, divided lookups, a hand-written program and shared products.
- **`--layouts`** gives each round another layout, while the run without faults multiplies by zeros too. So `SAME_BITS` also judges the skipping of zeros, and each layout's messages.
- **`--imports`** starts every round from another model's weights. An import that was confirmed and then lost would leave random ones, and so other bits.
- **`--break-restores`** kills each of three nodes in turn, once a file of a restore has reached it.
- **`--joins`** reads the tables through a join of each with itself. Its first form, in the seeds up to 1050106, grouped its rows, and the tasks showed that it therefore ran on all workers and not on the gateway. The client now counts.

All runs were on one shared machine, up to three at a time on 20 cores. In the commands, `MIXED` is `--with "precision = 'mixed'"`, `PROVISIONAL` is `--with 'provisional_update = true'`,
`CHAINS` is `--threads 2 --width 256,4400,256 --batch-size 256`, and `BAGS` is `--embed --keys 32 --with 'embedding_size = 128' --with 'residual = true'`. A commit is the system's.

| Commit | Seed | `weft faults` with | Statements | Faults | Load average | Outcome |
|---|---|---|--:|--:|---|---|
| 19aa53d | 1050101 | `--nodes 6 --embed --releases --chores --backups --seconds 420` | 5,106 | 6 | 41-223 | **The checker crashed** in its last restores, on a view. The record up to there keeps every rule, but has no last count of files |
| 19aa53d | 1050102 | `--nodes 5 --threads 2 --width 256,4400,384 --batch-size 256 --iterations 60 --commit-every 5 MIXED --layouts --imports --joins --seconds 420`, kinds A | 3,721 | 14 | 41-223 | All 22 kept |
| 19aa53d | 1050103 | `--nodes 5 --program --width 256 --iterations 105 --commit-every 7 MIXED PROVISIONAL --layouts --joins --backups --seconds 420` | 4,846 | 14 | 41-223 | All kept |
| 66495dd | 1050104 | `--nodes 5 --threads 3 BAGS MIXED --with 'clip_norm = 1' --width 640 --iterations 60 --commit-every 5 --layouts --imports --joins --releases --backups --break-restores --seconds 600` | 12,152 | 33 | 44-166 | All kept |
| 66495dd | 1050105 | `--nodes 6 --threads 2 --width 384,4400,256 --batch-size 256 --iterations 63 --commit-every 3 MIXED PROVISIONAL --layouts --joins --seconds 600`, kinds B | 8,661 | 57 | 54-166 | All kept |
| 66495dd | 1050106 | `--nodes 4 CHAINS --iterations 40 --commit-every 2 MIXED --layouts --imports --seconds 600 --storms 0.7 --kinds power-loss,power-loss-all,flipped-files` | 7,549 | 30 | 54-166 | All kept, through 21 losses of power and 9 corruptions |
| b1cb820 | 1050107 | `--nodes 5 --threads 2 --guarded --program --width 640,384,256 --batch-size 256 --iterations 90 --commit-every 3 PROVISIONAL --with "optimizer = 'momentum'" --layouts --imports --joins --chores --seconds 660` | 11,366 | 36 | 44-191 | All kept |
| b1cb820 | 1050108 | `--nodes 6 --embed MIXED --releases --chores --backups --break-restores --joins --imports --iterations 200 --seconds 660`, kinds C, third copies every second | 13,801 | 37 | 34-191 | **`TWO_COPIES` broken** once, by the checker's mistake |
| b1cb820 | 1050109 | `--nodes 4 --memory 1G --width 1500,4400,1500 --iterations 12 --commit-every 3 MIXED --joins --seconds 540`, which is short of memory | 5,864 | 40 | 57-191 | All kept |
| ae2af39 | 1050110 | `--nodes 6 --dedicated CHAINS --iterations 60 --commit-every 3 MIXED PROVISIONAL --layouts --joins --seconds 270`, kinds D | 12,106 | 27 | 23-41 | All kept |
| ae2af39 | 1050108 | As above, with the checker mended | 10,243 | 28 | 28-240 | All kept |
| ae2af39 | 1050201 | `--nodes 5 CHAINS --iterations 60 --commit-every 3 MIXED PROVISIONAL --layouts --imports --joins --seconds 660` | 12,800 | 36 | 28-240 | All kept |
| ae2af39 | 1050202 | `--nodes 5 --threads 2 --guarded BAGS --width 256 --iterations 60 --commit-every 5 --layouts --joins --releases --chores --seconds 660` | 13,682 | 41 | 8-240 | All kept |

The last four ran after the release's last fixes, and the last three beside the whole test suite. In all, 399 faults under 121,897 statements showed no bug in the system.

The kinds were, for A: `power-loss,power-loss-all,flipped-files,wiped-disk,old-disk,failing-disk,kill-worker,kill-leader,pause,cut-node,packet-loss`, of which no loss of power was drawn. For B:
`flipped-files,full-disk,kill-worker,pause,pause-leader,slow-node,cut-node,cut-leader,cut-minority,squeeze-gateways,one-way,one-link,flapping,packet-loss,overload,hostile-clients`. For C:
`full-disk,failing-disk,full-disk-leader,failing-disk-leader,flipped-files,flipped-catalog,wiped-disk,mislaid-disk,drain,power-loss,power-loss-in-transfer,recover,recover-behind,pause,cut-node`. For D:
`hostile-clients,overload,pause,pause-long,cut-node,kill-worker,power-loss`.

**The checker's two mistakes.** It emptied a restored cluster with `DROP TABLE`, which fails on the view of `--releases`; the two options had never been joined. And in seed 1050108 it found a version "on 2 disks, not 3".
The cluster under test had said two copies in all 129 reads of that version. The one claim of three came from the *restored* cluster, which `--break-restores` had given a third node, and which had made a third copy of its own.
Without the restored cluster's lists of versions, the same record keeps every rule. That cluster now makes no third copies, and the rule is unchanged.

Of 121 imports, 47 overlapped a fault and 23 failed; every round still had the right bits. Nine restores met a kill. The six that lost a worker finished. The three that lost the gateway said to restore again, and what was then read kept every rule.

The simulations also ran new seeds from 1050000, and all passed: 1,000 schedules of the store at 66495dd, and 500 of each of training's two kinds at b1cb820.

**The targets for speed were missed six times** after a fault on one node. All other such waits were within them: at most 14.4 s for a commit after a kill, 12.4 s after a pause, and 11.9 s after a cut.

| Seed | Fault | Seconds without a commit | Without a read | Load average | Cause |
|---|---|--:|--:|--:|---|
| 1050102 | `wiped-disk` | **17.7** | **14.0** | 190 | Not traced |
| 1050103 | `old-disk` | **38.0** | 5.8 | 161 | Not traced |
| 1050106 | `power-loss` | **23.8** | 6.1 | 139 | No job was running. The next `TRAIN` went to the gateway that was starting, and took 25 s |
| 1050107 | `flapping` | 6.4 | **12.0** | 128 | Reads took up to 16 s, while a worker came and went for 10 s |
| 1050108, mended | `full-disk-leader` | 4.2 | **11.2** | 33, rising to 133 | All reads slowed as the test suite started |
| 1050202 | `flapping` | 7.2 | **10.2** | 219 | Not traced. The first campaign saw 11.1 s, so this is probably not only the load |

After storms and recoveries, a commit took up to 85 s and a read up to 113 s, which includes the wait at gateways that had been restarted. One of those took 165 s to be well, at a load average of 190. On quiet cores a lone gateway starts in 7.8 to 8.1 s, and in 7.1 to 7.5 s without
[the checkpoints in loops](stopping-queries.md). The one run at a load below 50, seed 1050110, waited at most 8.3 s for a commit and 4.9 s for a read.

## Not covered

- The promises that [other tests cover](../testing/faults/README.md#what-weft-faults-does-not-check).
- Losing both copies, writes to attached catalogs, and queries that fill the heap.
- A pause that a job waits out for more than 4 s, and a loss of power during `weft restore`.
- The second release on real machines with the options above, and with the planted bugs, of which only the patches were checked.
- Whether one statement reads two tables at the same moment.
- On real machines: five or dedicated gateways, recoveries, drains and damaged disks.
- `DELETES_KEPT` and `SPACE_RETURNS` have failed only on doctored records.
- A single failed sync: `failing-disk` fails every call. Logs are kept off the disk that fills.
- Faults are timed at random, not aimed at each stage of a commit.
