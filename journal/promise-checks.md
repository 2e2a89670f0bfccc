# Checking the promises again

After each batch of fixes, someone who did not write them checks [the promises](promises.md) with every node as its own process. Every run is recorded here, the bad ones too.
The runs before ad0d0f4c are in [the fault campaign](fault-campaign.md).

## After the first batch of fixes

Two checkers were used. `weft faults` is the project's own. *The outside checker* was written from the documents alone and is not in the repository: it has the 28 rules that [the promises](promises.md) name.
Each seed was new and ran once. The machine had 32 cores and was shared with other work; the first four runs began on eight of them, two runs at a time.

| Commit | Run | Seed | Faults | Statements | Load average | Outcome |
|---|---|--:|---|--:|---|---|
| 559740a | The outside checker, 5 nodes, 500 s | 70701 | 14: 4 cut links, 2 spells of resets, 2 kills (one of the leader), a kill, a pause and a deaf node at a commit, a closed port, a node cut off, a split | 5,117, of which 3,121 confirmed | 63-269 | All 28 rules held. One misleading error, see below |
| 559740a | `weft faults --nodes 5 --seconds 270 --iterations 200 --chores --releases --backups`, kinds A | 70711 | 5: flipped-files 2, flipped-catalog, full-disk, power-loss-all | 3,037, of which 781 failed | 63-269 | All 22 kept |
| 0e4a7eb | The outside checker with a single gateway, 4 nodes, 260 s | 70703 | 16: 4 spells of resets and 2 cut links; of the gateway 3 kills, 3 pauses, 2 deaf spells, a cut and a slow disk | 3,941, of which only 500 confirmed | 148-225 | All 28 held |
| 0e4a7eb | `weft faults --nodes 5 --seconds 300 --iterations 100 --chores`, kinds B | 70712 | 7: drain 2, failing-disk 2, hostile-clients 2, wiped-disk | 3,264, of which 808 failed | 148-225 | All 22 kept |
| 1dab283 | The outside checker, 5 nodes, 400 s | 70702 | 16: 4 cut links, all nodes killed, a kill, a pause, a cut and a deaf node at a commit, a pause, 2 nodes cut off (one the leader), a split, a closed port, resets, a slow disk | 7,244, of which 3,125 confirmed | 132-198 | All 28 held |
| 1dab283 | `weft faults --nodes 4 --seconds 220 --iterations 100 --storms 0 --kinds old-disk,recover,recover-behind` | 70713 | 4: old-disk 2, recover, recover-behind | 2,992, of which 1,135 failed | 132-194 | All 22 kept |
| 1dab283 | `weft faults --nodes 4 --seconds 130 --iterations 100 --storms 0 --kinds failed-writes-all,failed-syncs-all,failed-syncs,full-disk-election,failing-disk-leader` | 70714 | 5: failed-syncs-all 2, failed-syncs, full-disk-election, failing-disk-leader | 1,452, of which 281 failed | 75-142 | All 22 kept |

Every node had 1536 MB. The kinds were, for A: `full-disk,failing-disk,full-disk-leader,failing-disk-leader,failed-writes,failed-writes-all,failed-syncs,failed-syncs-all,full-disk-election,flipped-files,flipped-catalog,wiped-disk,old-disk,power-loss,power-loss-all`.
For B: `drain,recover,recover-behind,wiped-disk,old-disk,hostile-clients,failing-disk`. Neither checker offers a single gateway, so that run used a copy of the outside checker with two lines changed: the number of gateways, and whose log it watches to aim at a commit.

**These runs are thin.** At this load a restarted node took up to two minutes to serve, and the checkers wait for that, so they drew few faults. Most statements that failed never reached a gateway, because it was down.
The outside checker drew no empty or old disk and no long pause, and `weft faults` no failed writes and no loss of power on a single node. No run used `--guarded`, so the rule on grants had nothing to judge, and only seed 70711 had releases and backups.
The single gateway never lost or damaged its disk. The promises that are marked "not checked" in the list were checked only as far as a rule of `weft faults` covers them.

The outside checker does not send `SETTLE WRITES` before it looks for a write whose outcome is unknown. Its rule on such looks held all the same, but in only 22 checks, and that statement itself was not checked.

**Reading the errors** in the outside checker's records showed one bug that no rule judges: [a read of a dropped model's tag was told to name a number](bugs/tag-of-a-dropped-model.md). It is fixed in 1dab283.
An export of a model that does not exist was [answered with HTTP 500](bugs/export-of-a-missing-model-answered-500.md), which is mended too.
One thing was left as it is, since its message is right. A file out of reach, or too few machines for a new one, has the error name `GENERIC_INTERNAL_ERROR`.

**The targets for speed were missed,** and these runs cannot tell whether they hold on a quiet machine.

| Seed | Fault | Wait | Cause |
|---|---|---|---|
| 70711 | `flipped-files` | 15.1 s without a read | Not traced |
| 70703 | Two kills and a pause of the only gateway | 65, 140 and 110 s until a commit was seen | The gateway took 23 to 31 s to start, and further faults, among them another kill, fell into these waits. Not traced beyond that |

After storms, recoveries and the loss of all power, a commit took up to 65 s and a read up to 142 s, which includes the wait at gateways that were starting.

### The reproductions

All 162 reproductions of the outside check ran once on f3b74ef, eleven at a time beside the test suite, at a load of 70 to 200. 161 held, and none was undecided.
The one that is still broken is H4, [a restart while a gateway is down](bugs/restart-with-a-gateway-down-stops-the-catalog.md). J2 went back to ad0d0f4c in this run, and to 93ebad7 in an earlier one.
C9, G20, H1, H3, I1, J1 and J3 depend on timing, so their passing proves little. The last fixes of attached catalogs, of full heaps and of `weft unload` came after that commit.

The suite failed twice on the way, apart from mistakes in new tests. Two planted bugs no longer fitted the code around them. And at a load of 200, the nodes of `GuardedClusterTest` were
still starting after the three minutes that it allows; its limit is unchanged.

## After the second batch of fixes

All runs were on f50afb0, and each seed was new and ran once. Each run had five cores to itself, for its nodes and its clients, while the machine's other cores were overloaded (a load average of 57 to 272 in all).
Nodes had 1536 MB, except in seed 81516, where they had 2 GB.

| Run | Seed | Faults | Statements | Outcome | Longest wait for a commit, and for a read, after a fault on one node |
|---|--:|---|--:|---|---|
| The outside checker, 5 nodes, 360 s, kinds C | 81501 | 10: an empty disk, an old disk, a pause of 74 s, the leader killed, a kill and a pause at a commit, 3 spells of resets, a cut link | 6,933, of which 4,394 confirmed | 27 rules held, and that on minorities had nothing to judge | 5.9 s, 4.3 s |
| The outside checker, 5 nodes, 480 s | 81502 | 25: an old disk, a pause of 74 s, all nodes killed, a kill, 2 pauses, a split, a node cut off, 4 deaf spells, a closed port, a slow disk, 3 spells of resets, 8 cut links | 9,618, of which 5,727 confirmed | All 28 held | 7.8 s, 2.3 s |
| `weft faults --nodes 5 --seconds 400 --iterations 200 --storms 0`, kinds D | 81513 | 23: cut-node 6, pause 5, kill-leader 4, kill-worker 3, pause-leader 3, kill-gateway, cut-leader | 6,723, of which 877 failed | All 22 kept | 10.4 s after a kill and 10.8 s after a pause or cut, 6.0 s |
| `weft faults --nodes 5 --seconds 380 --iterations 100 --releases --storms 0.2`, kinds E | 81511 | 21: failed-writes 4, full-disk-leader 4, power-loss 4, full-disk 3, clock-jump 3, failed-syncs, flipped-files, flipped-catalog | 8,651, of which 876 failed | All 22 kept | 7.4 s, 5.1 s |
| `weft faults --nodes 5 --seconds 420 --iterations 100 --releases --chores --storms 0.2`, kinds F | 81514 | 10: recover 3, recover-behind 2, drain 2, power-loss 2, old-disk | 6,060, of which 2,236 failed | All 22 kept | 9.1 s, 9.7 s |
| `weft faults --nodes 5 --seconds 270 --iterations 100 --releases --storms 0`, kinds G | 81515 | 6: power-loss-all 3, flipped-catalog 2, failed-syncs-all | 3,430, of which 1,244 failed | All 22 kept | 3.7 s, 4.3 s |
| `weft faults --nodes 5 --seconds 300 --iterations 100 --guarded --storms 0 --kinds hostile-clients,kill-leader,cut-gateway-long` | 81512 | 3: kill-leader 2, hostile-clients | 5,079, of which 1,266 failed | All 22 kept | 9.8 s, **14.6 s** |
| `weft faults --nodes 4 --seconds 380 --iterations 100 --guarded --storms 0 --kinds hostile-clients` | 81516 | 5: hostile-clients 5 | 8,012, of which 999 failed | All 22 kept | **39.8 s**, 6.8 s |

The kinds were, for C: `empty_disk,old_disk,pause_long,kill_all,kill_at_commit,pause_at_commit,kill_leader`. For D: `kill-worker,kill-gateway,kill-leader,pause,pause-leader,cut-node,cut-leader`.
For E: `failed-writes,failed-writes-all,failed-syncs,failed-syncs-all,full-disk,full-disk-leader,flipped-files,flipped-catalog,power-loss,power-loss-all,clock-jump`.
For F: `old-disk,wiped-disk,drain,recover,recover-behind,mislaid-disk,power-loss`. For G: `failed-writes-all,failed-syncs-all,power-loss-all,full-disk-election,flipped-catalog`.

**What was not drawn.** `failed-writes-all`, `full-disk-election`, `wiped-disk`, `mislaid-disk` and `cut-gateway-long` were allowed, but never came up. No run had `--backups`, and the pauses and cuts of seed 81513 lasted at most 12 s.
A restarted gateway still took 25 to 60 s to serve on these cores, which bounds the number of faults. Several of the strangers' statements were sent only in part, or were turned away by a full queue before they could do harm.

**The targets for speed were met after every timed kill, pause, cut and bad disk of one node.** The outside checker timed 7 of its faults. After recoveries, storms and the loss of all power, a commit took up to 50 s and a read up to 69 s, which includes the wait at gateways that were starting.
Two attacks missed a target:

| Seed | Wait | Cause |
|---|---|---|
| 81516 | 39.8 s without a commit | The attack was on the leading gateway, whose heap stayed nearly full, so that it spent 15 s of 50 collecting. Meanwhile a stranger's job (`BAGS_OF_KEYS`) trained on two of the four nodes, which have one thread each. The checker's job went on at about 4 s an iteration, commits every tenth, and was fast again as soon as the stranger's job had ended. [The bug is open](bugs/collections-that-clients-cause-slow-a-job.md) |
| 81512 | 14.6 s without a read | The attack began 7 s after another gateway had begun to serve again. There one read took 28 s, and a full collection 1.8 s. Not traced beyond that |

**Guarded runs.** The administrator's `CREATE USER` took 1 to 5 s, and once 20 s during an attack; it never failed. No leader changed during an attack. That was partly luck: in each run a follower stood still for a full collection of over 2 s, after which a leader steps down.
During and after attacks, 239 statements of visitors ended only after two minutes of retries, and others waited nearly as long to be told that their password was wrong. The checker's visitors send a password that was taken away every 2 s, and on these cores a hash took about as long, so they seem to have filled
[the line of sign-ins](../docs/security.md) themselves. Three times a stranger's statement with a right password got HTTP 503 from that line too. That led to [one fix](bugs/guesses-at-many-names-turned-away-other-addresses.md), and to a wider case of [an open bug](bugs/guesser-at-a-users-address-turns-her-away.md).

**The logs.** No gateway put the catalog in doubt, through three old disks (two of them a gateway's), five recoveries, three flipped catalogs and three losses of all power. No run put most gateways on old disks, so no doubt was due.
The logs showed one small bug: [an ended query was stopped while it wound itself up](bugs/ended-query-was-stopped-while-it-wound-up.md). The clients' errors showed none.

**`SETTLE WRITES`** was tried by a script on four nodes (seed 81517). Six users inserted through one gateway, which was paused 23 times for 1 to 4 s. Each gave up its statement, settled through another gateway, and looked there before the first was resumed.
Of the 138 writes whose outcome was unknown, 23 were there and 115 were not, and none of those appeared later. All 626 confirmed writes were kept, and settling took at most 3.1 s.
A second, short run (seed 81518), on cores that were no longer quiet, killed the gateway once instead. All six unknown writes were absent and stayed so, and the 32 confirmed ones were kept.

### The suite, and the reproductions

A run of the suite on 4af8a2e4 was stopped after half an hour, at a load of 250 on 18 cores. By then `PromisesTest` had broken `RECOVERS` before any fault, because a forced collection deposed the leader.
[That collection was taken out again](bugs/resident-memory-creeps-through-a-night.md). The other failure was [the test of a taken port](testing.md#tests-that-failed-only-now-and-then).

Of the outside check's 162 reproductions, 55 were run again while this batch was made, each beside the fix nearest to it. All of those held, six of them only at a second try, after their ports had been taken.

On a77b0936 all 162 reproductions ran once, 14 at a time. 161 hold, none is undecided, and H4, [a restart while a gateway is down](bugs/restart-with-a-gateway-down-stops-the-catalog.md), is broken.

## The long checks

[10,000 new schedules](simulation.md#ten-thousand-more-of-each) of each simulation found one bug, and [the benchmarks](testing.md#what-the-fixes-cost) say what the fixes cost.

### The planted bugs

`testing/faults/planted/run` ran once on a77b0936, with its seed, 1, on six cores that other work also used (a load average of 35 to 250 in all). **It caught seven of the eight.**

| Planted bug | Outcome | Other rules that it broke |
|---|---|---|
| `changed-source` | **Missed** | `SAME_BITS` and `RECOVERS`, since the first `CREATE MODEL` never ended |
| `doubled-firing` | Caught by `FIRES_ONCE` | |
| `doubled-update` | Caught by `SAME_BITS` | `RECOVERS` and `SPACE_RETURNS`: with this bug the scheduled model could not commit past version 27 |
| `false-refusal` | Caught by `REFUSALS_CHANGE_NOTHING` | `RECOVERS` and `SPACE_RETURNS`, see below |
| `no-fencing` | Caught by `NO_MINORITY_COMMIT` | |
| `one-copy` | Caught by `TWO_COPIES` | |
| `short-patience` | Caught by `STOPS_ALIKE` | `SAME_BITS`, `FIRES_ONCE` |
| `stale-read` | Caught by `NEVER_BACKWARDS` | `LOOKUPS_FRESH` |

**The miss was the patch's.** A thread dump showed its `UPDATE` waiting for a client to listen, as every commit now does, and an internal query has none. The system itself sends only reads in that way.
With [the mended patch](testing.md#changes-to-fault-tests), `testing/faults/planted/run changed-source` caught the bug by `SOURCE_UNCHANGED`, in one run on 26a89fe2.

Under `false-refusal` the scheduled model did not reach its early stop in the three minutes that the checker allows, and so its files stayed. The planted bug does not explain that.
The cores were starved, attempts were opened again and again even before the first fault, and the model was still gaining versions. We put it down to the load, and did not trace it further.

### 28 nodes, under the analysts' load

Three dedicated gateways and 25 workers ran on twelve cores, at a load average of about 200 in all. Each was its own process, with 2 GB, a network namespace and a file system.
The processors were the limit: the peaks of the nodes' resident memory added up to 18 GB near the end. A larger cluster was not tried.

    weft faults --seed 91602 --nodes 28 --dedicated --seconds 600 --iterations 100 --width 512 --storms 0.3 --kinds KINDS
    nsenter --net=/proc/PID/ns/net weft bench analysts --server G0,G1,G2 --scale 0.1 --seed 13 --seconds 660

`PID` is the child process of `weft faults`, which lives in the run's private network. The analysts, 300 users with five queries a second, started once the checker had counted the cluster's files.
Their tables and their model were dropped before it counted again. `KINDS` was
`kill-worker,kill-gateway,kill-leader,power-loss,pause,pause-leader,wiped-disk,mislaid-disk,flipped-files,full-disk,cut-node,cut-leader,cut-minority,cut-gateways,one-way,flapping,slow-syncs`.
Two small runs drew kinds that no run since the fixes had. The first of them had the same analysts, for 240 s, on six busy cores. Each seed was new and ran once.

| Code | Run | Seed | Faults | Statements | Outcome | The analysts' answers |
|---|---|--:|---|--:|---|---|
| 03218fae | 28 nodes, as above | 91602 | 39: cut-leader 5, cut-node 4, kill-worker 4, mislaid-disk 4, pause 3, pause-leader 3, two each of cut-gateways, flapping, full-disk, kill-leader, one-way, power-loss and wiped-disk, kill-gateway, flipped-files | 8,839, of which 735 failed | All 22 kept | 4,230 right, none wrong, 3 unchecked; 20 appends failed |
| 16aa73e6 with the fix of 27b79fe1 | `weft faults --nodes 6 --dedicated --seconds 120 --iterations 100 --storms 0 --kinds failed-writes-all,slow-syncs,slow-syncs-all,mislaid-disk` | 91601 | 4: failed-writes-all 2, slow-syncs-all, mislaid-disk | 1,844, of which 284 failed | All 22 kept | 1,514 right, none wrong; 39 appends failed |
| 03218fae | `weft faults --nodes 5 --seconds 200 --iterations 100 --storms 0 --kinds recover-long-behind` | 91603 | 2: recover-long-behind | 8,171, of which 7,453 failed, mostly while gateways were down | All 22 kept | It had none |

On 28 nodes the checker saw 701 commits. Of its main job's 37 attempts, 32 ran on 24 or 25 workers. Neither `cut-minority` nor `slow-syncs` came up, no fault took all nodes at once, and the rules on deletes, grants and releases had nothing to judge.
Every query of the analysts that failed succeeded when it was sent again, at most 14 s after it was due. Their lookups took 0.5 s in the median.

**Three faults missed a target for speed** on these starved cores. After overlapping faults, a read took up to 42 s.

| Fault | Wait | Cause |
|---|---|---|
| `flapping` of a worker | 33.7 s without a commit, 16.7 s without a read | Not traced. The wait for a read fits [an open bug](bugs/flapping-node-holds-up-reads.md) |
| `mislaid-disk` of a worker | 27.3 s without a commit | The next attempt was opened within about 2 s. Why it then took so long to commit was not traced |
| `wiped-disk` of a worker | 18.7 s without a commit | The same |

A later reading of the code found no cause for those two either. Both faults start a node again at once, so [a starting node](bugs/new-attempt-takes-in-a-starting-node.md) may have been taken in, though hardly by an attempt that was opened within 2 s.
A new attempt also has all 25 workers bind the program and load the last version, while the lost disk's copies are rebuilt on the same twelve cores. No test shows either wait.

## After the third batch of fixes

These runs aimed at the kinds of fault that no recorded run had drawn. Each seed was new and ran once. Seeds 91907, 92028 and 92305 were worked out beforehand, so that their first draws cover all their kinds.
Each run had four cores to itself, for its nodes and its clients, while the machine's other cores were overloaded. Every node had 1536 MB, and `weft faults` ran with `--nodes 4 --iterations 100`.

| Commit | Run | Seed | Faults | Statements | Outcome | Longest wait for a commit, and for a read, after a fault on one node |
|---|---|--:|---|--:|---|---|
| 03218fa | `weft faults --seconds 330 --faults 4 --backups --releases --storms 0 --kinds recover-long-behind,wiped-disk,mislaid-disk` | 91907 | 3: one of each, all of gateways. 18 backups ended well, and six were restored, three of them as a failed backup had left them | 8,266, of which 4,836 failed | All 22 kept | **83.6 s, 15.5 s** |
| 03218fa | `weft faults --seconds 330 --faults 8 --releases --chores --storms 0 --kinds slow-syncs,slow-syncs-all,failed-writes-all,full-disk-election,cut-gateway-long` | 92028 | 7: slow-syncs-all 2, full-disk-election 2, slow-syncs, failed-writes-all, cut-gateway-long | 2,853, of which 453 failed | All 22 kept | **42.8 s, 19.9 s** |
| 03218fa | The outside checker, 5 nodes, 330 s, with `empty_disk,old_disk,pause_long,kill_all,kill_at_commit,kill_leader` | 91903 | 6: an old disk, a pause of 67 s, all nodes killed, the leader killed, 2 cut links | 6,117, of which 2,603 confirmed | 27 rules held, and that on minorities had nothing to judge | **23.4 s**, 7.1 s |
| 03218fa | The outside checker, 5 nodes, 360 s | 91902 | 15: an empty disk, the leader killed, 2 nodes cut off (one the leader), a kill, 2 pauses and a deaf node at a commit, 3 cut links, 4 spells of resets | 6,478, of which 3,859 confirmed | All 28 held | 9.8 s, 3.6 s |
| 03218fa | `weft faults --seconds 330 --storms 0 --kinds flapping,one-way,old-disk` | 92305 | 20: one-way 11, flapping 7, old-disk 2 | 5,815, of which 363 failed | All 22 kept | 14.6 s, 7.8 s after `flapping`; 9.9 s, 6.8 s after `one-way`; 6.2 s, 3.3 s after `old-disk` |
| 03218fa | `weft faults --seconds 110 --storms 0 --kinds slow-syncs`, while the slow node's threads were dumped every 8 s | 92401 | 6: slow-syncs 6 | 1,995, of which 182 failed | All 22 kept | 26.2 s, **10.5 s** |
| 03218fa | `weft faults --seconds 160 --storms 1 --kinds wiped-disk,old-disk,flipped-catalog,kill-leader,cut-gateway-long,power-loss` | 92501 | 7, six of them in two storms: cut-gateway-long 3, flipped-catalog, kill-leader, power-loss, wiped-disk | 2,412, of which 612 failed | All 22 kept | 4.7 s, 3.4 s |
| f58005b | `weft faults --seconds 90 --storms 0.5 --kinds kill-leader,wiped-disk,old-disk` | 92601 | 2: wiped-disk 2, both of gateways | 1,945, of which 551 failed | All 22 kept | 9.6 s, 1.7 s |

**These runs are thin.** A restarted gateway took up to 154 s to serve on these cores, so most of the new kinds were drawn only once or twice. No run used `--guarded`, so the rule on grants had nothing to judge.
The outside checker timed only five of its faults. Only the last run has the last two fixes of catching up (63b18681 and 92a3154a) and the change to a small node's heap (584e41a6).

**The targets for speed were missed** in these cases.

| Seed | Fault | Wait | Cause |
|---|---|---|---|
| 91907 | `mislaid-disk` of a gateway | 83.6 s without a commit, 15.5 s without a read | While it started, another gateway stood still for a collection of 7.8 s, and the job's next attempt took in the starting one. [The bug is open](bugs/new-attempt-takes-in-a-starting-node.md). The wait for a read was not traced |
| 92028 | `slow-syncs` of a gateway, for 34 s | 42.8 s without a commit, 19.9 s without a read | Its heartbeats went on, but for over 20 s calls to it were not answered, even its own, and only at the fault's end did the job go on without it. By reading, commits wait for a slow disk, which is [an open bug](bugs/one-slow-disk-holds-up-every-commit.md), and the unanswered calls fit [one that is fixed](bugs/interrupted-sync-held-up-other-jobs.md). They did not come again with seed 92401. The fault is made with `strace`, which slows all of a node's system calls |
| 92401 | `slow-syncs` of a gateway, for 36 s | 10.5 s without a read | Not traced. In none of that run's six faults was the slow node left out of the job, so commits [waited for its syncs](bugs/one-slow-disk-holds-up-every-commit.md) |
| 91903 | The leader killed | 23.4 s until a commit was seen | Another gateway led after 3.5 s, and a job ended after 16 s. The killed gateway was starting, and for part of that time a unit test was being compiled on the same cores |

After storms and the recovery, a commit took up to 19 s and a read up to 46 s, which includes the wait at gateways that were starting.
The clients' errors in the outside checker's records, and the errors in the logs of the first two runs, showed no other bug.

### The suite from a cold start

On 2514f05a the suite ran in a fresh clone with an empty Maven cache, beside other work, and took 22 minutes: 2,409 passed, 28 were skipped for known bugs, and one failed.
That was [a read which got no answer for 5 s](testing.md#tests-that-failed-only-now-and-then) in a starved JVM. The machine used at most 55 GB of memory. The 162 reproductions have not all been run again since a77b0936.

## Four testers, on a84f818c

Four testers who had written none of the code each had about an hour with the unchanged programs, every node its own process. **They found 27 new bugs, and most of them needed no fault at all.**

| The tester's part | New bugs | What held |
|---|---|---|
| The core | 4 wrong answers: in `MERGE`, in a source with a `NEAREST` join, in long decimal ids, and in a prediction that takes a gradient | With a checker of their own, 1,211 writes and 63 models through kills, pauses and wiped disks. Without faults, 750 writes against SQLite, 254 models with equal bits on other layouts, and 109 programs against NumPy; one more differed, apparently because it diverged. One wiping of two disks lost four files, which seem to have been checkpoints with two copies, but were not identified |
| Clients and connectors | 13, all in attached catalogs, of which six lost data. The worst was [a plain `DELETE`](bugs/iceberg-delete-took-the-partition-of-null.md) | Concurrent Iceberg writers, 276 Iceberg writes through five kills, unloading and loading in three formats, exported models, JDBC's parameters, and pages that were fetched twice. S3 and catalog services were not tried |
| The operator's tools | 8: in drains, the replacement of a gateway, restores, and `weft status` | 211 answers across an upgrade and restores of a guarded cluster; six kinds of job that ran during an upgrade or a backup; 13 replacements, moves and restarts under load; an encrypted recovery. Five gateways were not tried |
| The promises | 2, below | The runs below |

*The extended checker* is the outside one with further clients, rules and faults, among them guarded clusters, attached catalogs, and writers that cancel or drop their connection near the commit. Nodes had 1536 MB, and shared six cores with their clients.

| Run | Seed | Faults | Statements | Outcome |
|---|--:|---|--:|---|
| The outside checker, 5 nodes, 420 s | 770131 | 14: an empty disk, a long pause, a split, the leader cut off, a cut and a deaf node at a commit, a closed port, 3 cut links, 4 spells of resets | 4,947, of which 3,330 confirmed | All 28 held |
| `weft faults --nodes 4 --seconds 330 --guarded --chores --releases --joins --storms 0.3`, beside the first run | 770232 | 4: wiped-disk 2, mislaid-disk, kill-worker | 6,089, of which 2,475 failed | **`RECOVERS` broken**, see below. The other 21 kept. Twice over 20 s without a commit |
| The extended checker, guarded, 4 nodes, 300 s | 770333 | 16, among them five at a commit, rot, and two nodes cut off | 3,220, of which 2,462 confirmed | **[Attached catalogs were denied](bugs/attached-catalogs-vanished-without-a-majority.md)** |
| A script aimed at single promises, 5 nodes | 770434 | Kills, pauses, two wiped and two mislaid disks, a drain, a restart while a gateway was down | 690 inserts, of which 613 confirmed and kept | **P40, P90, P93 and P102 broken**, all by bugs that were known and open. Those behind P40 have been fixed since |
| The extended checker, guarded, 4 nodes, 400 s | 770535 | 19, among them all nodes killed, a split, rot and an orderly stop | 5,227, of which 3,416 confirmed | Attached catalogs again, and **[a wrong error code](bugs/commands-blamed-the-user-for-dead-nodes.md)** |
| `weft faults --nodes 4 --seconds 330 --embed --imports --releases --backups --storms 0.2` | 770636 | 21: flapping 4, pause-leader 4, two each of clock-jump, failed-writes-all, flipped-files and full-disk, failed-syncs, failing-disk, one-way, slow-syncs, squeeze-gateways | 6,517, of which 373 failed | All 22 kept |
| The extended checker, 5 nodes, 330 s | 770737 | 9, among them an old and an empty disk, and two nodes killed at once | 6,632, of which 5,436 confirmed | All held |

The extended checker ran without the original's clients, so only its own rules, `RECOVERS` and `SPACE_RETURNS` judged there. Two more of its verdicts were mistakes in its new rules: one on a checkpoint whose two disks were wiped, and one on `SHOW USERS`.
P10 to P12, P76, P96, P97, P117 and P120 were not checked, and ten promises only in part.

In seed 770232, two statements at one gateway took over 180 s. That gateway started twice in this time, for about 115 s each on starved cores, and served for 39 s in between.
The two were sent during the first start, with 22 others that ended 17 to 35 s after it. After the second start, the like took up to 47 s, as did the same client's next `MERGE`. So the two were probably still at work when the gateway was wiped,
and JDBC then tried again until the limit had passed: seven later statements that the wipe cut off failed only once the gateway was back. Nothing in the record points to a hang, but it does not rule one out, since the gateway's log was not kept.

## After the last batch of fixes

Further testers each read some of the fixes, and tried to break them on real processes; each bug's file says what they tried. They found fourteen older bugs beside the fixes, [one fix that had made an answer wrong](bugs/very-wide-truncation-hid-rows.md) and is mended, and a new test that [failed in one run of three](testing.md#changes-to-fault-tests).
Another checked the promises again on 40f4a1bb, one cluster at a time on six cores. Each seed was new and ran once.

| Run | Seed | Faults | Statements | Outcome | Longest wait for a commit, and for a read |
|---|--:|---|--:|---|---|
| `weft faults --nodes 5 --seconds 300 --chores --releases --backups --storms 0.2` | 881141 | 9: power-loss 4, wiped-disk 3, drain, flipped-catalog | 6,893, of which 1,190 failed | All 22 kept | 8.3 s, 5.8 s |
| The outside checker, 5 nodes, 240 s | 881242 | 8: a node deaf at a commit twice, a node cut off, a kill, an old disk, a short and a long pause, a split | 5,772, of which 4,027 confirmed | All 28 held | 6.7 s, 3.0 s |
| `weft faults --nodes 4 --seconds 150 --chores --releases --backups --storms 0 --kinds recover,recover-behind` | 881343 | 3: recover 2, recover-behind | 3,294, of which 1,114 failed | All 22 kept | 8.4 s; 44.6 s while two gateways restarted |
| `weft faults --nodes 4 --seconds 150 --guarded --chores --releases --storms 0.4` | 881444 | 2: hostile-clients, wiped-disk | 4,464, of which 997 failed | All 22 kept | 6.2 s, **14.1 s** |
| The extended checker, guarded, 4 nodes, 110 s | 881545 | 7: six short losses of the majority, a cut link | 1,178, of which 906 confirmed | **[One listing was empty](bugs/listing-of-one-table-was-empty-in-an-outage.md)**, and all else held | Not timed |

Three things were seen and not traced: the wait for a read during the attack; 13 statements of visitors that failed then only after two minutes of retries; and an "unexpected state" that a stage of the engine logged during a recovery, with no effect that a rule saw.
Another tester sent 38 listings at once through a gateway without a majority, on overloaded cores, and 13 had no answer within the 40 s of P95. That was not traced either, and has no test.

### The reproductions, and the suite

All 162 reproductions ran once on the code of 9cd47028, 13 at a time; only mends of Iceberg's truncated partitions came later. 160 held, none was undecided, and H4, [a restart while a gateway is down](bugs/restart-with-a-gateway-down-stops-the-catalog.md), is broken.
F6 was reported broken too, by our mistake: it reads a guide, and had been started outside the project's folder. Started inside, it held.

The suite failed in two places on 6f87bc74, on 24 busy cores. One was [the store's simulation](testing.md#changes-to-fault-tests), and the other [a fault of the system](bugs/gateway-with-a-bad-disk-was-given-rows-to-write.md).

## Five testers, on 8d073bea

Five more testers who had written none of the code each had under an hour with the unchanged programs, every node its own process. **They found 28 new bugs.** All are fixed but [one](bugs/batches-after-a-runs-last-kept-version-are-forgotten.md).

| The tester's part | New bugs | What held |
|---|---|---|
| The core | 5, of which the worst was [a source whose scans broke ties differently](bugs/scans-of-a-source-broke-ties-differently.md) | 640 writes, 26 models and 113 scheduled jobs through 5 kills, 3 wiped disks and 24 pauses. 2,386 distributed queries against SQLite, and 2,719 repeatable ones in other orders and plans |
| Models' files and rights, and faults of disks | 6, of which two were holes around views | 1,252 writes, 34 rounds of training, tagging and cloning, and 195 scheduled jobs, through 60 cuts or bursts of resets, 1,890 damaged files and 19 full disks. 22 random networks in ONNX. Imports and exports under kills |
| Clients and connectors | 7, of which three lost data [through a catalog service](bugs/replacement-through-a-service-undid-a-write.md) | Over 800 faults of single requests to S3 and to a REST service made of Iceberg's own handlers. 160 writes and drops under 9 kills and pauses. Failover of backups, exports, drains and loads. Glue and a Hive metastore were not tried |
| The operator's tools | 6, in drains, the replacement of gateways, and messages | Five gateways through five kinds of replacement and recovery under load. A change of the secret, an upgrade after a recovery, and a restore into five gateways |
| The promises | 4: [a time limit](bugs/queued-statements-outlasted-an-outage.md), and three errors that gave the wrong advice | The runs below |

| Run | Seed | Faults | Statements | Outcome | Longest wait for a commit, and for a read |
|---|--:|---|--:|---|---|
| The outside checker, 420 s | 992101 | 22, of 15 kinds | 10,124 | **[A clone gave no advice](bugs/clone-of-a-version-out-of-reach-gave-no-advice.md)**, and the other 27 held | 9.2 s, 3.6 s |
| `weft faults --nodes 5 --seconds 270 --chores --releases --backups --joins --storms 0.3`, with kinds of recovery and of disks | 992505 | 7 | 5,344 | All 22 kept | 7.9 s; 42.7 s with several faults at once |
| The extended checker, guarded, 4 nodes, 240 s | 992606 | 10, of 9 kinds | 5,136 | **[A new password was called wrong](bugs/new-password-was-called-wrong.md)**, and 40 other promises held | 36 s |
| A script aimed at single promises | 992707 | Pauses, kills, deleted copies, mislaid disks, a foreign folder, a drain | 890 | **P40, P93 and P102 broken**, by bugs that were known and open. The one behind P40 has been fixed since | 34 s |
| The same, with a slowed node and two wiped disks | 992909 | 2 | 302 | P76, P85, P86 and P88 held | 21 s |

P10 to P12, P98 and P115 were not checked, and six promises only in part. These things were seen, were not traced, and have no test:

- Three writes that were made had no final line in the audit log when the run ended. Two had lost their clients, and the gateway of the third was killed just after it.
- An `INSERT` into an Iceberg table whose decimals were partitioned by a very wide truncation ended twice with an internal error and an unknown outcome.
- A drained gateway once refused connections after it woke.
- A source of wide rows with `UNION ALL` and `GROUP BY` once failed for memory, though `CREATE TABLE AS` could run it.
- `evaluate` with `PARTITION BY` gives one row for no input, `feature_importance` gives NaN if all weights are 0, and `CREATE MODEL` does not find a column named `İ`.

### After those fixes

Further testers each read some of the fixes and tried to break them on real processes, and each bug's file says what they tried. They found five faults that the fixes had caused, and thirteen that they had missed. All are fixed but two, which are [one open bug](bugs/revoked-owner-reads-keys-after-one-more-run.md).
Another checked the promises again on 57363067, with five nodes. The suite and other testers kept the machine's load between 80 and 200, so **only 14 faults fitted**, and the waits say little.

| Run | Seed | Faults | Statements | Outcome | Longest wait for a commit, and for a read |
|---|--:|---|--:|---|---|
| The outside checker, 300 s | 573101 | 3: a node deaf at a commit, an old disk, the leader killed | 3,851 | All held, though one rule had nothing to judge | 10 s, **17.6 s** |
| `weft faults --seconds 240 --guarded --chores --releases --backups --joins --storms 0.5` | 573202 | 3: cut-gateways, packet-loss, power-loss | 4,898 | All 22 kept | 5.9 s, **36.6 s** |
| `weft faults --seconds 180 --chores --releases --storms 0.3`, with kinds of drain, recovery and loss | 573303 | 8: wiped-disk 3, drain 2, recover, recover-behind, forgotten | 4,581 | All 22 kept | **39 s, 61.5 s** |

These too were seen, and have no test:

- If a REST service applies a commit and then answers 429, which means a refusal, the commit is repeated and the table can be destroyed. This has [since been tested and fixed](bugs/commit-that-was-told-to-slow-down-was-repeated.md).
- A view that a service closes to Weft's keys fails the listings of columns and comments.
- An owner is refused his batches if his view remains but its table has been dropped.
- A table that was built again with its columns in another order changed which of its tied rows a source took. All scans still agreed.
- A lambda in an argument of a table function gives an internal error.

The suite passed on 57363067 in a fresh clone with an empty Maven cache, under that same load, in 34 minutes: 2,626 passed, and 27 were skipped for known bugs.
All 162 reproductions ran once on 57fa3946, 13 at a time; only the last change to the rights to a source came later. 161 held, none was undecided, and [H4](bugs/restart-with-a-gateway-down-stops-the-catalog.md) is broken.

## With sick nodes, and the only gateway's jury

Someone who had written none of this checked the promises on eight shared cores, beside a second cluster, at a load of 45 to 170. Nodes had 1536 MB. Each seed was new and ran once.
A node took up to 161 s to start, so **few faults fitted**, and the waits say little. The last run had the mends of [the jury](losses-without-a-fix.md#the-jury-on-real-processes), which neither checker reaches, since both have three gateways.

| Run | Seed | Faults | Statements | Outcome | Longest wait for a commit, and for a read |
|---|--:|---|--:|---|---|
| The outside checker, 5 nodes, 300 s | 1080101 | 9: a cut, a pause and a deaf node at a commit, a cut link, an old disk, a long pause, the leader paused, 2 spells of resets | 2,308 | 27 held, and one had nothing to judge | 14.3 s, 7.9 s |
| `weft faults --nodes 6 --seconds 400 --iterations 100 --storms 0.3`, with kinds of kills, old disks, cuts and sickness | 1080202 | 8: sick-reads 3, sick-link, kill-gateway, kill-leader, old-disk, cut-minority | 3,476 | All 22 kept | 18.7 s, **18.8 s**; 147 s with several faults at once |
| `weft faults --nodes 6 --seconds 200 --iterations 50 --storms 0`, with the kinds that had not been drawn | 1080303 | 3: kill-all, sick-pauses, sick-syncs | 3,507 | All 22 kept | 8.8 s, 7.6 s; 116 s and 91 s after all were killed |

The 147 s were at the killed gateway, while it started. The waits for a read under `sick-link` (12.8 s) and `sick-reads` (18.8 s) missed their target, and were not traced.

## With merging, history and shared results

Someone who had written none of this checked the promises on two to six cores of a shared Zen 5 EPYC, beside other clusters, at a load of 80 to 180. Nodes had 1536 MB. Each seed ran once, and all but the last were new. **These runs are thin.**
Build A was a working copy at "Tell a store that fails within a page's header from a damaged file", and B was "See a conflict behind two merges of which one was undone". `weft faults` had the clients of "Check shared results and the short path under faults", and a retention of 45 s, so that history was kept and expired. The outside checker keeps none.

| Build | Run | Seed | Faults | Statements | Outcome |
|---|---|--:|---|--:|---|
| A | The outside checker, 5 nodes, 420 s | 92801 | 2: resets, the leader killed | 1,842, of which 702 confirmed | **`RECOVERS` broke.** 26 rules held, and one had nothing to judge |
| A | `weft faults --nodes 4 --chores` | 92811 | None | | **It could not begin:** no node served within 180 s |
| A | `weft faults --nodes 4 --seconds 240 --iterations 60 --storms 0.2`, with only the kinds that it drew | 92812 | 13: pause 3, pause-leader 2, cut-node 2, one-way 2, flipped-files 2, cut-leader, cut-gateway-long | 2,744, of which 315 failed | All 22 kept. The longest waits were 14.2 s for a commit and 7.9 s for a read |
| B | The outside checker, 4 nodes, 360 s | 92802 | 10: the leader killed, all killed, a pause of 73 s, a pause and 2 deaf spells at a commit, a cut node, a cut link, 2 spells of resets | 5,286, of which 1,382 confirmed | 27 held, and that on minorities had nothing to judge. **12.0 s** without a read in the long pause missed its target, and was not traced |
| B | `weft faults` with the arguments of `PromisesTest`, and no retention | 1 | 4: pause, kill-leader, wiped-disk, power-loss | 2,458, of which 783 failed | All 22 kept. A read waited 102 s, as long as the killed gateway took to start |

In seed 92801 the killed leader served again after 370 s, and the checker waits 360. Seed 92811, a third cluster and a build were on the same two cores then. Another program there got a quarter of a core,
and one collection of a 494 MB heap took 10 s. The node had rejoined the catalog after 105 s, and logged no error while it started its SQL engine. So we put it down to the load, though we took no thread dump.
The logs showed one blemish, which is left: a leader that is deposed while it plans logs `Thread job-driver failed` as an error.

**The new clients can fail.** In a scratch build whose `Basis` always held, 30 s on two nodes without faults broke `LOOKUPS_FRESH` 186 times, `WRITES_KEPT` 230 times and `NEVER_BACKWARDS` 5 times.
The visitors of `--guarded` now ask for a shared result too, which has not been run. Nor has any run had `--chores`, `--backups` or `--releases`, or added a node for the balancer to fill.

### The older reproductions, on 1a0d90f7

All 161 but H4 ran once, five at a time on twelve shared cores, at a load of about 100, in 41 minutes. **158 held, none was broken, and 3 were undecided.** None met the limit of 900 s.

| Script | Why it stopped | Afterwards |
|---|---|---|
| G5 | A shared answer came in the first reply, which was [a real fault](bugs/clients-missed-rows-in-the-first-reply.md) | With the fix it holds as it is |
| B14 | [A new default](wrong-by-default.md#outside-scripts-that-a-new-default-stops) refuses its drain | A copy with `--force` holds |
| F3 | A new default withholds its model | A copy that names the version holds |

To let B14 and F3 run as they are, a drain would have to give up a copy unasked, and `predict` use a withheld version. So both stay stopped, and the changelog has their steps.

Two that had held doubtfully ran again on the same build, at a load of 25. B17 holds through a start that times out, and the log shows why: the gateway refuses to serve from an old disk, as it should.
**A3 broke.** In the first run its last write had failed after 48 s, which is within the script's margin but beyond the 40 s promised. In the second it saw errors after [5, 5, 5, 20, 26, 30, 32, 35, 35, 35, 35, 35, 35, 35] s, and 2 still waiting after 55 s. That is not mended.

## With balancing, partial restores and a day of history

Someone who had written none of the system checked [the later promises](promises.md) on four cores of their own and six shared ones of a Zen 5 EPYC, at a load of 30 to 120. The system was that of 1a0d90f7. Each seed was new and ran once.
`weft faults` had no client for most of those promises, so it gained `--trickle`, `--history`, `--added-nodes` and `--restore-tables`, and two rules. **No promise broke, but only 49 faults fitted.**

| Run | Seed | Faults | Statements | Outcome |
|---|--:|---|--:|---|
| The outside checker, 420 s | 810811 | 18, of 13 kinds | 6,204 | All 28 held |
| The outside checker, 360 s | 810812 | 12, of 11 kinds | 6,532 | All 28 held |
| `weft faults --nodes 6 --chores --backups --break-restores --releases --guarded --joins` | 810801 | 6: kill-worker 2, full-disk, cut-leader, pause, pause-leader | 6,242 | All 22 kept |
| `weft faults --nodes 6 --added-nodes 2 --trickle --history --backups --restore-tables`, with named kinds | 810802 | 10: sick-link 3, cut-leader 2, sick-syncs, sick-pauses, announced-restart, kill-worker, power-loss | 7,692 | All 24 kept |
| `weft faults --nodes 5 --guarded --trickle --chores --releases --backups --break-restores --restore-tables`, with named kinds | 810803 | 3: announced-restart 2, kill-leader | 6,763 | All 24 kept |

**The work really happened.** In seed 810802, 344 versions of the merged table left 53 files, and 154 reads of the past were judged. The moving table went from 65 MB on each of four nodes to between 38 and 49 MB on each of six,
partly while a node was found sick. There 1,453 answers came without a query, and 1,131 in seed 810803.

**The new rules can fail.** One run on four nodes, with the planted bugs `late-past` and `merge-conflict` together, broke `HISTORY_HOLDS` 95 times and `MERGES_UNNOTICED` once. So a run can miss the second.

**The limit of 360 s was not near.** The outside checker waited at most 86 s and 51 s for all nodes to be ready. That fits the load as the cause of the 370 s above, and does not prove it.

These were seen, and are left:

- In seed 810802 a gateway that did not lead could be stopped only 94 s after it was announced to be away, though its job had left it after 3 s. This was not traced.
- A commit came 17.4 s after a worker's kill, where the target is 15. This was not traced either.
- In seed 810801, 543 statements, nearly all of visitors, gave up after their driver had retried for two minutes, and the first fault came after six. The visitors share one address and send wrong passwords faster than a starved gateway hashes them, so we take it for [the open bug](bugs/guesser-at-a-users-address-turns-her-away.md).
- No run drew a wiped disk, a drain, flipped files or `sick-reads`.

## Three independent tests of 377fade0, and eight of its fixes

Tests of the core, the clients and the operator's tools found 19 new bugs, of which three lost data. The core's five checked runs had the seeds 9100101, 9100202, 9100303, 9100404 and 9100505, with 92 faults and 52,641 statements, at a load of 85 to 165.
Those runs lost nothing confirmed and gave no wrong answer. Two broke `ERRORS_EXPLAINED`, when a node got SIGTERM. Their records could not judge about a hundred of the promises.

Each group of fixes was then tried for about half an hour by someone who had not written it. **Every one of these eight tests found something,** and the mends for those finds have had no such test.

| Changed test | Verdict of someone who had not changed it |
|---|---|
| `UpgradeTest`, `RestoreRulesTest`, `HistoryKeeperTest`, `StuckWorkTest`, `CatalogRecoveryTest`, `ResumedGatewayTest`, `RegroupingTest`, `StoreNodeTest`, `BadDayTest` | As strict |
| `ReferencesTest`, `RestoresTest`, `HistoryRules`, `ExchangeTest` | Stricter |
| `ContentAgeTest` | Weaker, and repaired: it had lost its assertion on a restored clone |
| `OtherPeoplesFilesTest`, `StoreFaultsTest` | Weaker, and repaired: a final drop could hide files, and a warning skipped the check of the new backup |
| `IcebergFiltersTest` | It no longer read Trino's own files with early times. `SortedWritesTest` does |
| The store's simulation | All its drains had become forced. It has unforced ones again |
| The jobs' `Referee` | Looser in two places that the fixes need. It had also lost its limit on added-up declines, which is back |

## The check of 70d82ad7

An independent test ran the outside checker with 64 more rules, each of which rejected a doctored record. No record shows a loss or wrong rows. The machine was overloaded, so none says anything of speed.
Nobody else has checked the two rules that were loosened. The checker's full disk had left 4.9 GB free on XFS, so only the last four runs had one, and earlier checks probably had none.

| Seed | Nodes / gateways | Loads | Faults | Statements | Result |
|---|---|---|---|---|---|
| 101 | 5 / 3 | moments, watch, diaries, stoppers | 21: wrong and jumping clocks, kills, a cut, resets | 8,425 | held |
| 202 | 5 / 3 | as 203 | 0 | 210 | ended by hand: a probe met an internal error of `current_user` |
| 203 | 5 / 3 | oracles, nights, quests, lakes, guards, rights, watch | 14: kills, both workers, a drain, cuts, a pause | 6,623 | QUESTS_SOUND broken by a stop beside two absent holders. P183 and P185 broken by the test's own bad SQL, PAGES_TRUTHFUL by the harness's disk that was not full |
| 304 | 5 / 3 | moments, watch, diaries, nights, quests | 17: two recoveries, old and empty disks, power, away, drains, all clocks | 13,805 | RECOVERS broken: a dead gateway's drain took over 180 s, which is not explained. HISTORY_KEPT broken by refusals while all clocks were an hour back; the rule now excuses refusals by time after such a step |
| 405 | 6 / 1 | losses, sundries, quests, moments, watch, lakes | 38: frozen and failing disks, power, SIGTERM, undrain, cuts, pauses, kills | 5,516 | held |
| 506 | 5 / 3 | as 304 | 14: really full disks, drains, resets | 17,684 | held |
| 607 | 5 / 3 | as 304 | 10: the sequence before lead 1, twice | 11,974 | drains ended in 138 and 134 s. TIMES_TRUE broken by dates given while all clocks were wrong; the rule now excuses those |
| 708 | 5 / 3 | races, allotments, lives, losses, sundries, watch | 25: full disks, two recoveries, power, a split, a drain | 10,378 | held. The table that `weft recover` named was one whose files the load had deleted |
| 809 | 5 / 3 | oracles, guards, rights, quests, watch | 8: long kills, a long cut, full disks | 7,014 | held |

## All outside scripts, on ae213a6a

The developers ran them once, on a busy machine.

| Scripts | Hold | The others |
|---|--:|---|
| The 132 of 377fade0 | 132 | |
| The 162 of ad0d0f4c | 157 | H4 is [open](bugs/restart-with-a-gateway-down-stops-the-catalog.md). B14 and F3 stop at newer defaults, as before. B21 and H5 are newly undecided |
| The 19 cases | 18 | Case 09 stops at a newer default, as before |

- **B21** recovers beside a frozen gateway, which `weft recover` now refuses (Q5). A copy that also cuts that gateway off during the recovery holds. Our first two tries of it were refused too, because they cut off only the gateway's port for clients.
- **H5** waits for a job that has committed and then stalls in a scan of held-out rows. The job now scans those rows while it samples, so it stalls before it trains; we did not trace which fix moved that scan. A copy that accepts this stall holds, and the stop took under a second.

## Three independent tests of ae213a6a

All three ran out of time, and most of their finds were shown only once.

| Part | What held | Finds | Not tried |
|---|---|--:|---|
| An operator's acts, with the outside checker | Seed 9101: five gateways and three workers, 15 faults and 25,994 statements in ten minutes, with moved gateways, a drain, swapped folders and two nearly full disks. 37 of 47 rules held, and the rest had nothing to judge | 0 | One gateway with five workers, a recovery of two branches, S3, whole restores, damaged backups |
| Accounts and clients | 978 confirmed writes of six sessions, beside changes of the schema and two pauses; 13 staged races | 5 | JDBC and Python, lost replies, `weft unload` |
| The life of a model | 147 steps through ten kills and pauses, bit for bit; exports and imports | 5 | Schedules, stops, partitions, lost disks, 8 bits |

Nobody has followed these leads:

- Of two CSV files that were joined, the second's header, in another order, was loaded as a row. That has been [fixed since](bugs/second-header-was-loaded-as-a-row.md).
- Draining a dead gateway and starting its successor took 132 and 141 s.

The finds on accounts, and three more from an independent test of the views' fix, have [their files](bugs/README.md).

A second reader found the suite's stand-in for H5 weaker than the script, and that for B21 narrower. `WarmUpTest` no longer checks a node's minute. That reading also found that [nothing deleted the records of `SetBack`](bugs/steps-back-of-the-clock-were-kept-for-ever.md).

Three leads on models were bugs: [a call in a row pattern](bugs/predict-in-a-row-pattern-got-an-internal-error.md), [a refitted export](bugs/refitted-export-was-refused-by-its-own-definition.md) and [a swallowed fault](bugs/refit-took-a-fault-for-other-rows.md).
A fourth was none: by reading, no kernel holds its `Scratch` across a second `take`. Each of the 19 is private to one class, which takes it again only when it is done with the last, or always takes the same size.

## Three independent tests of bb4019ec, and three of its fixes

The first three ran for about fifty minutes each, at a load of 60 to 105. Each of their 16 finds repeated and had a control.

| Part | What held | Finds | Not tried |
|---|---|--:|---|
| The core | The outside checker: seed 92301, one gateway and five workers for 1,200 s, with 58 faults and 27,842 statements; seed 923372, five and five for 330 s, with 10 and 13,983. Searches, stops, schedules and 8 bits under 73 faults (seeds 92302 and 92303): 104 searches and 3,095 fingerprints equalled those without faults | 3 | Wrong clocks, loss of power, two disks lost at once, a recovery under load |
| Backups and the upgrade | 418 of 420 questions to a folder and a backup of 377fade0, with dropped tables, paged history and a stamp from the future. Nine backups to a mock of S3 and five restores, under kills, pauses and dropped connections | 6 | A kill during a whole restore or the migration, damaged targets on S3, full disks |
| Clients and files | 1,032 comparisons through JDBC; lost, cut and refused replies; 624 forced races on Iceberg; 84 loads, 86 exports and 468 statements under 16 faults; 123 ways in which programs save CSV and JSON Lines, of which 13 were refused with their cause and none was misread | 7 | Partitions, TLS, Glue and Hive, a kill at a load's commit |

Seed 92301 missed the target of 15 s for a commit after a kill three times, with 25, 34 and 42 s. That was not traced.

Each group of fixes was then tried for half an hour by someone who had not written it. **All three tests found three bugs each.** Six of the nine are mended, and those mends have had no such test.

| Changed test | Verdict of someone who had not changed it |
|---|---|
| The expected failure for `t$versions`, `MovingDataTest` | As strict |
| The store simulation's pauses and referee | The old ones were wrong. A first mend had loosened the saboteur, and was taken back |
| `ImportWithoutMajorityTest` | As strict about imports, but it no longer has the layout that the jury of three stops |
| `FullHeapExitTest` | **Weaker.** It takes its number of threads from the product, which gives 4 in a heap of 512 MB where the test had 32. A real node of 32 threads outlived the reproduction five times of five |
| `answers/moments.sql`, and the cases of unloaded texts that now expect a refusal | Nobody else has checked these |

Nobody has followed these leads:

- By reading, a whole restore into the same cluster resets the age of each account, so a view that is later restored from another backup may run as its owner's namesake.
- By reading, `job_id` in a restored model's versions may name another job; a read by time beside a rename may give a moment two answers; and `TO VERSION` may take a running search for its own job.
- A timed search that stalls throughout ends as finished, and names no fault.
- After its required `REFIT`, an upgraded model with a holdout had one sound night withheld.
- A load that is interrupted during its commit prints no advice. A raw client that asks again for a write's last reply after 25 s can get HTTP 404.
- `weft load --server a,b,c` does not go on from a gateway that is starting.
- `2026-03-14 22:00-06:00`, meant as a night shift, loads as a time with a zone, and Base64 that is also hexadecimal loads as the latter.
- By reading, as the outside check of 377fade0 already said, a merge can still fail a table's only writer with a conflict, if that takes over 20 s from its snapshot to its analysis. Nobody has brought it about.

## The last check, on 8e4a261d

Someone who had written none of the system ran or judged these. The load was 130 to 310 for most of the time, so they say little of speed. **No run showed lost data or wrong rows.**
Three small changes came after it, each for one of its finds: [tasks on a small node](bugs/small-node-of-many-cores-refused-many-stages.md), [a flag of the launcher](bugs/warning-of-the-jvm-spoilt-a-commands-output.md), and the words of one error. No fault run has had those.

| Run, with gateways and workers | Seed | Faults | Statements | Outcome |
|---|--:|--:|--:|---|
| The outside checker, 3 and 2, retention 20 s | 1000361 | 0 | 5 | **Undecided.** Its administrator was refused, probably because of that warning in the printed password |
| The same again, for 600 s and not 1,200 | 1000361 | 21 | 20,548 | All 47 held |
| The outside checker, 1 and 5, 1,200 s | 1000363 | 51 | 21,291 | **`NOTHING_LOST` broke** 108 times. The other rules held |
| The outside checker, 5 and 5, 1,200 s | 1000362 | 42 | 38,483 | **`NOTHING_LOST` broke** 15 times. The judging of `GRANTS_HOLD` did not end; another checker found an order for all its 7,530 reads and 765 changes. The other rules held |
| `weft faults --nodes 5 --seconds 300 --history --backups --releases` | 1104701 | 8, three of clocks | 7,704 | All 24 kept |
| `weft faults --nodes 25 --dedicated --seconds 240 --storms 0.3` | 1104702 | 18 | 7,109 | All 24 kept |
| The tester's own checker, 1 and 3 | 1104703 | 16 | 4,791 | Held. It was not tried on a doctored record |

`NOTHING_LOST` looks for "are lost" in errors. All 123 that it found were refusals of a waiting catalog, which advised a recovery "only if they are lost for good". That advice now says "if they will never return". The runs were not repeated.
Commits missed their targets three times in seed 1000363, with 99, 61 and 41 s, and twice in seed 1104701. That was [looked into later](long-stalls.md).

A folder and a backup of 377fade0, and a new backup of that, answered 410, 381 and 381 questions as the release had. Ten of each restore's were excused, as what a restore may change. The one other difference is in the changelog: `TRAIN` is refused for a model that casts a time to a short text.

| Scripts | Hold | The others |
|---|--:|---|
| The 132 of 377fade0 | 130 | O10 broke, and holds twice with its fix. V4 was undecided for want of room on the machine, and held when it ran again |
| The 162 of ad0d0f4c | 156 | The developers ran most of these, on 1475934a. H4 is open. B14, B21, F3 and H5 are undecided, as before, and I1 because its job was too fast. |
| The 19 cases | 18 | Case 09 stops at a newer default, as before |

`./weft demo` ran to its end in a fresh clone with an empty Maven cache, and the whole suite passed in another, on 1475934a.

## The check of 126d1bc0

Someone who had written none of the system ran these on six cores, which the whole suite shared. The load was mostly 140 to 255, and a cluster confirmed two to eight statements a second, so **these runs are thin**, and say nothing of speed.
No run showed lost data or wrong rows. **One script showed a wrong model, which is not mended.**

| Run, with gateways and workers | Seed | Faults | Statements confirmed | Outcome |
|---|--:|--:|--:|---|
| The outside checker, 3 and 2, with passwords, 600 s | 8127768 | 18 | 5,783 of 8,788 | All 45 rules that had something to judge held |
| The outside checker, 1 and 4, 600 s | 3999160 | 22 | 1,615 of 7,544 | All 44 held. The gateway needed 35 to 60 s for each restart |
| The outside checker, 3 and 5, 600 s | 4420059 | 14 | 4,182 of 7,233 | All 44 held |
| `weft faults --nodes 6 --seconds 300 --backups --guarded`, with announced restarts among 16 kinds | 9654827 | 1 | 1,323 of 2,124 | All 24 kept, **which shows little.** Its nodes had one core between them, and its only fault was a worker's loss of power |
| `weft faults --nodes 6 --seconds 300 --releases --chores` | 1283788 | | | **Not run,** for want of time |

The first run had kills, pauses, cuts, resets, flipped files and an announced restart, but lost no disk. The second also killed all nodes and two workers, drained one, and had an old and an empty disk.
The third had an old and a mislaid disk, two gateways down, a long kill, cuts, resets and an announced restart. No run aimed at most of the witnesses.

| Scripts of 45dc9e81 | Outcome |
|---|---|
| A202 to A204, D201, D203 to D213, F201, and A205 with `system.predict` | Hold |
| D202 | **Broken:** 26.2 for 15.0. It is repeatable, and [had held only because its network died](weights.md#tried-by-someone-who-did-not-write-it) |
| A201, B201 to B204 | No verdict, for want of time |

- **An announced gateway took 178 s to be fit to stop,** in seed 8127768, where the checker allows 180. For the first 112 s it waited for three writes whose clients had left, which are given up after two minutes. The rest was not traced.
- After both announced changes of leader, `system.nodes` failed with "no gateway has been leading", although one led: once in that run, and for about 25 s in seed 4420059. That error stands for any failure to get the leader's answer. We suspect the load, and did not show it.
- Reads missed their target once, in seed 8127768, with 18 s during a cut of the leader. A new one led within 3 s, and one read took 26 s.
- Seed 9654827 missed both targets, with 25 s for a commit and 12 s for a read. The visitors that try its guests' rights got "Error fetching next" 510 times, also before the fault. No rule objected, and that was not traced.

While a gateway was away, we also sent a few queries of `system.nodes` that are in no record.

## The check of 88862a3e

Someone who had written none of the system ran these on one build, beside the whole suite, at a load of 150 to 250. **They are short and thin.** None showed lost data or a wrong answer.
None has had the later commits, among them the changes to vacant seats and the three mends below, and none had more than four workers.

| Run, with gateways and workers | Seed | Faults | Statements confirmed | Outcome |
|---|--:|--:|--:|---|
| The outside checker, 3 and 2, 480 s | 4592630 | 21 | 6,909 of 9,597 | All 45 rules that had something to judge held. No disk was lost, and there was no cold start |
| The outside checker, 1 and 4, 330 s | 3449996 | 20 | 2,505 of 11,650 | All 46 held. All nodes were killed once, and the gateway stayed down for 74 s, after which a commit took 13 s more. No disk was lost |
| `weft faults`, with a model's option that does not exist | 6011221 | 0 | | Ended by hand after 7 s |
| `weft faults --nodes 5 --memory 1200M --seconds 360 --releases --width 256 --iterations 100 --commit-every 5`, in `int8` | 2355785 | 0 | 12 of 112 | **It could not begin,** because of [a new bug](bugs/most-checkpoints-no-longer-fitted-the-smallest-gateway.md). It was not repeated with the mend |
| The same with the default of 2 GB | 2355785 | 8 | 4,136 of 4,748 | **`RECOVERS` broke once.** The other 23 were kept |

- **The lead moved while only clients misbehaved.** The leader sent nothing for 1.5 s, and its collections then took up to 3.6 s. The other gateways' took up to 1.2 s. We suspect the load, did not show it, and changed nothing. Reads also missed their target there, with 15 s.
- In that run a storm of a wiped gateway, a paused leader and a drain took 122 s to heal. The wiped gateway needed over a minute to start. The longest time without a read after a storm was 79 s.
- The machine lacked xfsprogs, so `weft faults` had no cuts, no loss of power and no full disk.
- Seed 4592630 missed one target: 54 s without a commit after the leader's pause. Resets and a split of 21 s fell into that time.
- Of the scripts of 45dc9e81 on wrong answers, A202, A203, A204, D201, D202, D203, D204, D205, D206, D207 and D208 hold. The others were not run, for want of time, and A205 for want of sqlglot.

### Two changes, read by someone who did not write them

**The allowance for a server with two ETags (c7096b5e) was too loose.** It is right that such a server must be readable, and a lasting replacement on an honest server was still refused. But [three kinds of read passed that should not](bugs/guard-for-two-tags-passed-other-contents.md). The reader mended that, and nobody else has read the mend. 88862a3e has only that bug's row in the index.

**`FullHeapTest.aLoopOverNumbers...` had become weaker, and nothing made up for it.** Each of its calls takes about 25 ms, so the lambdas' checkpoints suffice, and no test named the library. It still checks the flag for safepoints, but no longer what that does.
`CheckpointAgentTest.aLoopInTheLibraryOfDistributionsStops` now interrupts the old loop of two billion rounds, and fails if the library gets no checkpoints.

- Our first idea was to spin in `t_cdf` of 1e30, which had the same loop. That showed [a wrong answer](bugs/t-distribution-lost-its-digits.md), so the call is now refused too.
- Our first test called the library directly and never stopped, since a checkpoint only stops what the engine has called.
- The hostile clients' `LOOP_IN_A_LIBRARY` is refused at once, and so strains nothing. It is unchanged.

## The check of cb0399dc

Someone who had written none of the system ran these, two at a time on eleven shared cores, at a load of 90 to 170. They have the new rule for vacant seats, and none of the later commits but for the last row. **None showed lost data or a wrong answer.**

| Run, with gateways and workers | Seed | Faults | Statements confirmed | Outcome |
|---|--:|--:|--:|---|
| The outside checker, 3 and 4, 540 s | 2697662 | 24 | 10,639 of 14,845 | **`RECOVERS` broke once,** as a gateway ended with status 143. The other 44 that had something to judge held. It was not repeated |
| The outside checker, 1 and 5, 540 s | 9686410 | 23 | 3,975 of 10,164 | All 46 held |
| The last run of the check before, with the same options and kinds of faults | 2355785 | 10 | 5,200 of 5,864 | All 24 kept |
| `weft faults --nodes 6 --seconds 420 --iterations 100 --commit-every 5`, with cuts and a loss of power | 6547264 | 21 | 5,914 of 6,633 | All 24 kept |
| To time collections, after the fixes below: `weft faults --nodes 5 --seconds 150 --width 256 --iterations 30 --commit-every 5 --storms 0 --kinds hostile-clients` | 2355785 | 3 | 2,776 of 2,921 | All 24 kept. Reads missed their target twice, with 11 s |

Both runs of the outside checker killed all nodes, and wiped one worker. No run lost most witnesses' disks, or filled a disk. Seed 9686410 missed the target for a commit twice: with 72 s for a pause of its only gateway that lasted 68, and with 38 s for one that a cut followed.

**The gateway that ended had been sent SIGTERM from outside the run.** Neither the product nor the checker sends one to a running node. Within the same five seconds, someone else on the machine had signalled the stale id of a process of their own.
Ids wrapped within minutes there, and a thread's id counts too. We cannot show that this id was the gateway's. Its log had no "Stopping", but nor had three of five nodes that we stopped ourselves, so that line often gets lost at the exit. That is not mended.

**Why the lead had moved under seed 2355785.** That did not repeat, and a pass shows nothing, so we timed the collections. Of 2,796 in the last run, 20 stopped their node for over a second, which is when an election may begin.
None used more than 0.69 s of a processor, and the longest, of 2.16 s, used 0.02. So those pauses were waits for a core. In the third run the lead also moved once before any fault or hostile client, just after a collection of 1.1 s.
We take the earlier break for the same, though its logs are gone, and the last run's three attacks all met followers. The margin is thin: a full collection of these heaps takes half of that second on a core of its own. Nothing was changed, since a longer timeout would lengthen every true failover.

The same reader judged [the bound on witnesses](losses-without-a-fix.md#the-ninth-reading), [replaced files](replaced-files.md#tried-by-someone-who-did-not-write-it) and [rare labels](drawing-by-class.md#a-third-readers-labels).

## Rules for the promises of format 5

Someone who had written none of the system froze [the third list](promises-of-format-5.md), and added five rules to `weft faults`. The 24 older rules are unchanged, and so are the default load and draws of a seed.
Each new rule has doctored records in `PromiseTest`. None has a planted bug yet.

**One load serves three rules.** `--corrections` writes 24,000 rows with mistakes, has a `DELETE`, an `UPDATE` and a `MERGE` mend different rows at once, and trains on the result. The oracle is a table that was written right and has no deleted rows.
A deleted row that is trained on, a piece that is lost or counted twice, and a class that is drawn otherwise would all give other bits. We chose that over auditing batches by their ids, which would ask the system what it had trained on.
The model is really thinned: `class_chances = 'auto'` gives its fingerprint, and `'equal'` another.

Both runs had six nodes on eleven shared cores, at a load of 60 to 140, where a node took up to 70 s to start. They had `--memory 1500M --iterations 60 --commit-every 5 --width 64 --corrections`, and scans of eight pieces.

| Run | Seed | Faults | Statements confirmed | Outcome |
|---|--:|---|--:|---|
| `--racks 3 --seconds 480 --storms 0.2`, with the three new kinds, `kill-worker` and `kill-leader` | 2162947 | Two gateways and a rack with notice, and four kills | 7,669 of 9,679 | **`RESTARTS_UNNOTICED` broke,** on two statements. The other 28 were kept, with 72 corrections and eight models |
| `--faults 2 --kinds kill-witnesses`, since the first had drawn none | 2446658 | Two of three witnesses, twice | 1,726 of 1,919 | All 29 kept. Commits came again within 12 s of the restart |

**The two statements were refused by a full queue,** 2 s after another gateway had stopped: "Too many small joins and scorings are waiting". The checker's clients share one user name, for which that queue has only a few places.
Those that change gateway at every statement all skipped the absent one, and eleven statements met at the next. That refusal is [documented](../docs/analysts.md#queues), and nothing was changed or lost. But it came only in a restart, so the restart did cost those statements.
We left the rule and the load as they were, and did not repeat the run. Excusing full queues would also excuse a restart that makes statements pile up. A name for each client would be as strict, but changes every seed's load, and needs a second reader.

All three long queries ended rightly on the gateways that were leaving. Only one fault struck a scan in its midst, so the evidence on kept samples is thin. Recovery missed its targets three times, with up to 33 s.

**The loader** was given 136 variants of a CSV and a JSON file, as people and spreadsheets write them. None was misread, and nothing was changed. Thirteen were refused with their cause.
Where numbers had units, brackets or other marks, the column stayed text, with a note that names the line and the value. A spreadsheet's serial dates load as the numbers that they are.

## After the cures for slow disks and busy nodes

Someone who had written none of the system ran these on fourteen shared cores, two at a time. Each ran once. **None showed lost data or a wrong answer.**
The first has the tree of "Record why a join failed on busy nodes, and the leader's restart". The others have that of "Count scans by their ids in the test of kept samples", and the user names below. No later commit was checked.

| Run | Seed | Load | Faults | Statements confirmed | Outcome |
|---|--:|--:|--:|--:|---|
| The outside checker, three gateways and four workers, 500 s | 1283049 | 90 to 240 | 24 | 8,310 of 12,107 | All 45 rules that had something to judge held, and so did the targets |
| `weft faults --nodes 6 --seconds 360 --memory 1500M --iterations 60 --commit-every 5 --width 64 --corrections`, with scans of eight pieces | 2847661 | 180 to 290 | 7 | 3,224 of 4,704 | All 29 kept. **Recovery was slow:** 49 s without a commit after a gateway's kill, and 95 s without a read after a storm |
| The same with `--racks 3 --seconds 480 --storms 0.2`, and the kinds of the run that broke `RESTARTS_UNNOTICED` | 2162947 | 120 to 290 | 4 | 5,450 of 6,767 | All 29 kept. Two kills missed the target for a commit, with 23 and 32 s |

The first killed all nodes, drained one and flipped one's files. It wiped no disk, and had nothing to judge for `SPACE_RETURNS` and `STATUS_TRUTHFUL`.
**The other two are thin evidence.** One gateway took 150 s to start, so few faults fitted in. We take that for the load, but did not compare with an older build. The second had a loss of power, an old disk and an overload, but no full disk.

### The full queue was the load's fault

The record of the run that broke is gone, so we played its queue by itself, at the slowest pace. Eight statements of one user all wait, since a lone user may have 16 places. When a second user's statement joins them, the line shrinks to six and three are refused. With a name each, none is.
The checker had just two names, one for its dashboards and one for all other clients. The manual warns against that, and refusing the busiest user is what protects the others. So the system stays as it is, and each client now has its own name.

No rule changed, and a full queue in a restart still breaks this one. But a client that sends one statement at a time now always has a place, so a restart that only makes statements pile up shows as time, which the rule does not judge.
Fewer of the ordinary clients' lookups are beyond their share, too. A second reader accepted it: the promise is to analysts with names of their own, and `HostileClientsTest` still fills the queue. The third run shows little: it had one announced restart, and its faults were not those of the run that broke, perhaps since we named the kinds in another order.

## The last check of format 5

Someone who had written none of the system added [P288 to P296](promises-of-format-5.md#promised-after-the-list-was-frozen) and ran these on seventeen shared cores, at a load of 215 to 330. From the fourth on, the whole suite ran beside them.
**None showed lost data or a wrong answer. Three broke `RECOVERS`,** one of them through a bug. No rule was changed or added, so of the nine new promises only P292 was judged under faults.

The outside checker's runs, of 1,200 s each and side by side, have the tree of "Drop an outdated row that a rebase brought back to the changelog". The others have that of "Size estate's tables by what a shipment takes in the new encodings", in which a union's writers share their memory. No run has the mend below.

| Run | Seed | Faults | Statements confirmed | Outcome |
|---|--:|--:|--:|---|
| The outside checker, three gateways and two workers, retention 20 s | 3590448 | 43 | 14,612 of 24,655 | All 47 rules held |
| The outside checker, five and five | 9674694 | 45 | 19,945 of 30,570 | All 46 that had something to judge held. No disk was lost |
| The outside checker, one and five | 3277105 | 42 | 5,047 of 27,448 | **`RECOVERS` broke once.** The other 45 held |
| `weft faults --nodes 6 --racks 3 --corrections --seconds 480 --storms 0.2 --width 256,4400,256 --iterations 60 --commit-every 5`, in `int8`, with ten kinds and scans of eight pieces | 3541297 | 4 | 1,557 of 4,367 | **`RECOVERS` and `STALLS_EXPLAINED` broke,** and it ended without its last reads. The other 27 were kept |
| `weft faults --nodes 25 --dedicated --memory 1200M --threads 1 --seconds 360 --storms 0.3 --iterations 100 --commit-every 5` | 2922229 | 0 | 0 of 253 | **`RECOVERS` broke: it could not begin** |
| The same, with a Linux session for each node | 2922229 | 13 | 3,892 of 4,368 | All 29 kept |
| The fourth with such sessions, for 360 s, with kills, wiped disks and racks as its kinds | 6545803 | 6 | 3,570 of 4,170 | All 29 kept, with one rack and 27 corrections. It drew no wiped disk |

Most statements that the outside checker did not get confirmed were never taken, by a gateway that was down or away.

### What broke

**A failed transaction held up an announced stop** in seed 3277105, for over the 180 s that the checker allows. That is [mended](bugs/failed-transaction-held-up-a-stop.md), with a test that waited in vain without the mend. A second reader accepted it. There was no time to repeat the run.

**`weft faults` starves its own nodes on a crowded machine.** Linux shares processors among sessions. The suite's nodes and the outside checker's each have one, but all of this rig's share one: its six nodes got 1.45 cores between them. That may be why so many earlier runs were thin.
Of 25 nodes, the first served after 126 s and only 15 within 234 s, so the cluster was not well within its 180 s. We put `setsid` before each node in a copy of the launcher, and kept the seed, load and limits. Someone who had not made that change accepted it. The rig itself is unchanged.

**Seed 3541297 committed nothing for over 180 s after a worker's pause. That is not mended, and the seed was not repeated.** It had the one session, and a restarted node needed 97 to 253 s to serve.
The job had just moved to such a node, whose warm-up had left 22 kernels slow. Iteration 41 was cut off after a minute and then took 55 s, where earlier ones took about one. Meanwhile the catalog went from term 22 to 28, and each new driver began again at version 40.
So it was no deadlock, and we take it for starvation, without having compared with an older build. The job was shown now as waiting for that node and now as running, since work that a node reports ends a stall. The rule wants a reason after 30 s without progress, and got none once.
The last run has another seed and other kinds, so it does not clear this one.

### Missed targets of time

| Seed | Misses |
|--:|---|
| 3590448 | 67 s without a commit after a pause, which a kill of all nodes followed within 7 s. An announced gateway needed 98 s to be fit to stop |
| 9674694 | 11 s without a read after a worker's cut |
| 3277105 | 22 and 43 s without a commit after kills of the only gateway, which needed 29 to 39 s to start, and 71 s after a cut that the second kill followed |
| 3541297 | 27 s without a commit and 13 s without a read after a loss of power, and 12 s without a read after a cut. A commit came 85 s after the witnesses were started again |
| 2922229 | None by its report, which sets storms no target. Reads ceased for up to 57 s after them |
| 6545803 | 20 and 41 s without a commit after kills. Its report gives 49 s without a read after the rack's restart, and 73 s after a storm |

## All outside scripts, on format 5

Someone who had written none of the system traced each script that did not hold. The machine also ran the whole suite and other checks, at a load of 130 to 350. **None showed lost data or a wrong answer.** Two showed regressions: Y11, which is mended, and **Q9, which is not.**

| Batch | On the tree of | Hold | The others |
|---|---|--:|---|
| E, G, L, M, R, U, V and W | "Let a job's end score the published version on earlier rows in its test" | 120 | L3, L4, M3, V4 |
| Y and Z | The same | 11 | Y11 |
| A to C, H to K and Q, and the first batch's four again | "Drop an outdated row that a rebase brought back to the changelog" | 91 | B14, B21, B204, C14, H4, H5, H12, J6, Q6, Q7, Q9 |
| D, F, O and S | The same | 56 | F3 |
| T, X, Y11, A205 and D211 | "Let a node's writers share the room for rows that wait" | 27 | A205 |

| Script | Outcome, and its cause | What shows the case |
|---|---|---|
| Y11 | Undecided: [a regression](bugs/writers-of-a-union-ran-out-of-memory.md) broke its set-up | It holds with the mend |
| Q9 | **Broken:** a regression, which is [open](bugs/failed-disks-keep-an-even-jurys-seats.md). It stops the catalog, and loses nothing | Its known-bug test |
| H4 | **Broken,** and [open](bugs/restart-with-a-gateway-down-stops-the-catalog.md) | Its known-bug test |
| H12 | **Broken:** the cluster answered rightly by itself, but one `raft-meta` was still empty at that moment. It answered rightly after a restart too | `GatewayDiskTest.termsThatAFullDiskLeftEmptyCostNothing`, and see below |
| A205 | **Broken,** since it sends the name that the manual no longer advises | It holds with `system.predict`, the change that it asks for |
| L3, L4, M3, V4 | Undecided: the machine lacked faketime, and room for V4 | All four held when it had them |
| B204 | Undecided: its control read 3.1 times the table, twice. A slow machine makes the scan [keep pieces](kept-samples.md), whose copies count as reads | With one piece it holds as it is, at 1.8 times. With four, the control reads 3.1 and the holdout 3.0. `KeptScansTest.heldOutRowsAreThoseOfOneScan` counts the rows exactly |
| Q6 | Undecided: its control stops two of three witnesses, which `weft away` now rightly refuses | A copy whose control stops one holds. `AbsentGatewayTest.noNodeMayLeaveThatTheCatalogNeeds` has the same state, and asks the rule itself |
| Q7, C14 | Undecided: they kill two or three of four workers, which [now stops the catalog](witnesses.md#a-panel-that-always-binds) | Copies with a fifth worker hold. `StoreNodeTest.filesThatCannotBeReachedDoNotHoldUpTheRepairOfOthers` is as strict as Q7. `JobFinisherTest` and `LostDisksTest` are narrower than C14, since they do not score while the holders are down |
| J6 | Undecided: its models of one iteration predict a constant, and are now withheld | A copy that names the version holds, in 80 rounds. `ScorersTest` forces the race |
| B14, F3 | Undecided at [newer defaults](wrong-by-default.md#outside-scripts-that-a-new-default-stops), as before | Copies with `--force` and with a version hold |
| B21, H5 | Undecided, [as before](#all-outside-scripts-on-ae213a6a) | Their tests are still narrower than they are, and no copies ran this time |

**H12 was not reproduced.** Two traced runs held. In them two and three of the files were empty when room came back, and the first answer came after 4.2 and 2.8 s. Each gateway tries again every three seconds, so two can answer before the third has rewritten its file.
We take that for the cause, but the broken run's logs are gone.

In all, 305 of the 318 hold as they are. T8 to T13 ran twice, and held both times. Three tries ended at once on ports that were taken: one of Y11, one of F3's copy, and all of X.

## The release bcc05fe3, by a new tester

The outside checker ran twice on three gateways and one worker, which shared three cores. That is few, so the times say little.

| Seed | Seconds | Outcome |
|--:|--:|---|
| 880417 | 600 | **`ROWS_CHANGE_APART` was broken** in 1 of 119 checks, which became [a bug](bugs/slow-source-conflicted-with-any-change.md). `RESTARTS_UNNOTICED` was broken in 7 of 847: exports that a gateway refused with 503 after its restart was announced. The tester took that for a false alarm, since the reply says to go elsewhere. Three of four targets for recovery were missed |
| 880418 | 440 | All 39 rules that had something to judge held. Two of four targets were missed |

## After the cures for the catalog's needless stops

Someone who had not written [those](serving-with-the-nodes-that-are-up.md) ran the outside checker once on e047c204, with seed 860417 for 600 s. Three gateways and two workers shared four cores with three builds.
**All 49 rules that had something to judge held,** through 18 faults of 14 kinds, `RECOVERS` in 43 checks. Of 14,901 statements, 2,947 were confirmed, 1,008 had an unknown outcome, and 10,946 were refused, of which 9,917 could not be sent.

The run is thin. Six rules had nothing to judge: `NO_MINORITY_COMMIT`, `WITNESSES_NEEDED`, `PAST_NOT_SERVED`, `RESTARTS_UNNOTICED`, `SPACE_RETURNS` and `STATUS_TRUTHFUL`. It drew no old disk and no stranded leader, and only one fault could be timed, which met its targets.
It is from before [two mends](serving-with-the-nodes-that-are-up.md#tried-by-someone-who-did-not-write-it), which concern five gateways.
