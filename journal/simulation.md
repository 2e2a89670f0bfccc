# Simulating whole clusters

Faults on real processes come a few to the minute, and cannot be replayed. We also had no thousand machines. So we
wanted the code that commits, recovers and collects to run on a fake clock, disk and network, from a seed.

    ./weft test TrainingSimulationTest -Dsimulation.schedules=10000
    ./weft test 'TrainingSimulationTest#keeps*' -Dsimulation.replay=SEED
    ./weft test GrowthTest -Dsimulation.workers=100,400,1000

## Getting threaded code into simulated time

The decisions are pure (`JobStateMachine`, `Jobs`), but a race would hide in the threads around them: grant senders, savers,
reporters, leases, heartbeats.

| Option | For | Against |
|---|---|---|
| Simulate only the pure cores | No machinery. `JobStateMachineTest` does it | The glue is rewritten for the test, and so is not tested |
| Pass a clock and an executor everywhere, as the store does | Plain Java | Every `wait`, semaphore and lock in two modules needs a seam, and stays harder to read for good |
| Virtual threads on a scheduler of ours | Untimed waits work as they are | Timed waits and monitors wake from the JDK's own threads, in real time |
| **Rewrite the classes as a test loads them** | The code under test is the code that ships | A rewriter to maintain, and the JDK's internal continuations |

We built only the last. `Rewriter` uses the JDK's class-file API to send calls such as `Thread.sleep`, and every monitor,
to stand-ins; a blocking call that it knows and has no stand-in for fails by name. All threads are continuations on one
real thread. A killed one never runs again, not even its `finally` blocks, and any may lose the processor before it takes
a lock. The system needed one new seam, `BlockExecutor`.

At first 14 of 40 seeds ran differently in a second JVM. We suspected the order of `Set.of`. It was
`Continuation.isPinned`, which we asked before each preemption and whose answer varied from run to run. Now we try to
yield and go on if that fails, and 100 of 100 seeds took the same steps in two JVMs. A seed holds for one build only.

| Real | Modelled |
|---|---|
| All of `training.job`: records, state machine, driver, committer, leases, agents, saver, reporter | The executor: the planner's own tiles, a toy update that shows any skipped or doubled iteration, links in a ring |
| Version files, manifests, history, recomputing a lost version | The feed: one number in a table's file, and a spool of it |
| The planner | SQL: clients call what the statements call |
| All of the store: groups, copies, pins, leases, collection, repair | Disks, which lose what was not synced |
| The catalog's state machine, a worker's view of it, resending | Raft: one true log, elections, stale replicas, deposed leaders that do not know. **The rejoin rule is not in it** |
| Heartbeats, the failure detector, the majority probe; messages as JSON | Sockets, joining, and the measurement of speed |

## A schedule

Four to nine nodes, three of them gateways. Clients read, train, resend `TRAIN`, stop, replace and drop one model, and
rewrite its source. For 45 s, faults of up to six kinds strike, half of them just as a version is being committed. Then
every job must end, a new one must train, its version must read back, and all garbage must go.

`Referee` judges by what the disks and the network did, not by what the system says: each file of a commit was synced on
two machines; a majority answered the committer after that; the bits are those of a run without faults; no version is
committed twice; a read is whole and no older than its start; no file in use is deleted. A job may fail only by naming a
file whose every copy we destroyed, and only if no kept version is whole. Any stack trace in a log fails the schedule.

**Seeds 0 to 9,999 all pass** (at d6f3812, in 65 minutes of processor time); the suite runs the first 40. In 261 simulated
hours they committed 866,457 versions, recomputed 3,001 lost ones, and checked 227,574 reads. 68,736 jobs finished,
10,017 were stopped, and 4,554 failed because we had destroyed every copy of something. The 83,365 faults were:

| Fault | Times | Fault | Times |
|---|---|---|---|
| Kill of any node | 4,633 | Partition at random | 4,270 |
| Kill of the leader | 4,331 | All gateways with a minority | 4,329 |
| Pause of any node, up to 100 s | 4,215 | One-way cut | 4,304 |
| Pause of the leader | 4,450 | One broken link | 4,488 |
| A new leader while the old one drives on | 4,615 | Lost, late and repeated messages | 4,457 |
| Commits decided after their sender gave up | 4,462 | Lost disk | 4,267 |
| Power loss on one node | 4,490 | Two lost disks | 4,101 |
| Power loss everywhere | 4,111 | Loss of the disks with a part of the latest version | 4,286 |
| Jump of both clocks | 4,545 | Old disk | 4,474 |
| Full disk | 4,537 | | |

| Planted bug | Caught by seed | As |
|---|---|---|
| One copy, reported as two | 0 | Promise 1 |
| Reads from the local replica, without the leader | 3 | Promise 2 |
| The collector ignores pins | 0 | Promise 2 |
| The first update after a recovery is doubled | 0 | Promise 3 |
| A commit without its conditions | 6 | Promise 3 |
| No probe of a majority | 0 | Promise 4 |
| The feed deletes a source file | 0 | Promise 5 |

The missing conditions first took 50 schedules to catch, so we added a fault that holds commits up until their sender
has given up.

**Those schedules found no bug in the system.** They found two in the referee. It took a resent transaction for a second
commit (12 of 600 schedules). And it expected a history of losses to read after all three copies of a segment had been
destroyed, where the error that it got is the right answer.

They did show two limits. Such a segment stays lost, and every later version names it. And a node's part goes to the
same pair of machines in every version, so two lost disks usually take all kept versions at once; recomputing then works
only while the model's first job can be replayed from nothing. Both have since been [eased](copy-placement.md#a-third-copy-of-a-model), though the third copy is not simulated.

### A later run found a bug

At c35f956, seeds 0 to 199 passed. A run of seeds 10,000 to 13,999 was cut off after 400 s on eight busy cores, so we do not
know how many it finished. **Seed 11557 failed**: a job never ended. Lost disks had taken every copy of a version's manifest,
but the driver's gateway had it cached and so judged the version whole. The nodes could not load it, and the job opened
attempt after attempt. `DamageProbe` now asks for a copy of the manifest too. With that, seeds 11,500 to 11,699 pass; but the added
calls change what each seed does, so `DamageProbeTest` pins the case itself. [Another run](fault-campaign.md#the-simulation-found-a-bug) found a second bug.

## One simulator for the store and for training

The [store's simulation](collection.md#how-it-is-tested) came first, with a scheduler of virtual threads and a disk of its own. It now runs on the scheduler above, and both use one disk and one encoding of calls.
Their faults, workloads, seeds and referees are as they were. The store keeps its own model of the catalog and of membership, because that is as slow and stale as their contracts allow, which the real ones seldom are.

We compared the two arrangements on the same product code:

- **Training:** over its 80 schedules every count of events is the same, and each of the seven planted bugs is caught by the same seed at the same moment.
- **The store:** a seed gives another schedule after its first kill. The old scheduler unwound a killed thread, which could draw random numbers on its way out, whereas now it never runs again. With those draws
  taken from another source, the old scheduler gives exactly the new counts of faults, writes and reads over the 60 schedules.

| Safeguard removed from the store | Schedules | Failed before | Fail now |
|---|--:|--:|--:|
| Syncing a copy | 300 | 300 | 300 |
| Syncing the directory | 300 | 300 | 300 |
| Sparing leases that began after the collector's snapshot | 300 | 206 | 205 |
| Waiting for every node with pins | 300 | 149 | 150 |
| Checking chunks on a read | 300 | 135 | 132 |
| Reporting a guarded pin after it is closed | 300 | 9 | 7 |
| Moving uncommitted files with their group | 300 | 8 | 10 |
| Refusing a pin older than the collector's last question | 300 | 1 | 0 |
| The same | 3,000 | 9 | 7 |

The last is too rare for the suite's 60 schedules, so `SnapshotPinsTest` now arranges it.

## A thousand nodes

`Growth` runs the same code with three dedicated gateways and a 12-layer model of 15 million parameters a worker, whose
tiles have shapes but no values. Iterations take 8 s and every fourth is committed. Then a worker is killed. At each
size the job took one attempt until the kill, and one more after it. Processor time is real thread time, on a busy
machine; it includes JSON and planning, but not sockets, Raft, Trino or garbage collection.

| The leading gateway | 100 workers | 400 | 1,000 |
|---|---|---|---|
| Calls a second, while training | 233 | 909 | 2,263 |
| Bytes a second | 72 kB | 283 kB | 711 kB |
| Connections, if none ever expires | 364 | 1,470 | 3,700 |
| Heap | 0.8 MB | 1.8 MB | 4.2 MB |
| Share of a core: idle | 0.3% | 0.8% | 1.7% |
| while training | 5% | 6% | 14% |
| from `TRAIN` to the first commit, 49 s | 6% | 6% | 14% |
| from a kill to the next commit, 37 s | 3% | 4% | 11% |
| in its busiest second of training | 48% | 49% | 69% |

| The busiest worker | 100 workers | 400 | 1,000 |
|---|---|---|---|
| Calls a second, while training | 4.4 | 4.4 | 4.4 |
| Connections, without the executor's links: while training | 9 | 9 | 9 |
| after a kill, if it holds the manifest | 43 | 148 | 346 |
| Heap, the mean of all | 0.5 MB | 1.2 MB | 2.2 MB |

Heap is what a collection frees once a node is killed, and is rough: another run gave a worker 0.7 MB at 400. While
training, the gateway also searches for a better layout from time to time.
For sockets we have one real figure: 1,000 heartbeats a
second took a tenth of a core ([calls-and-heartbeats.md](calls-and-heartbeats.md)). At that price for every call, a gateway of
1,000 would use about 36% of a core. That is an estimate.

**Calls, connections and memory grow no faster than the cluster. Bytes do, at three moments**, when each node is sent a
list of all nodes:

| | 100 workers | 400 | 1,000 |
|---|---|---|---|
| All join within 5 s: from the leading gateway | 2.2 MB | 32 MB | 194 MB |
| An attempt opens: assignments from the driver | 0.6 MB | 5.6 MB | 31 MB |
| It loads a version: from a holder of the manifest, in all | 0.3 MB | 3.0 MB | 17 MB |

The last two were 28 MB and 15 MB at 400 until we compressed them. Beyond a thousand nodes they would need a tree.
We also mended three things that we saw while reading for this:

- Any deleted key, such as a retired copy group, made every worker fetch all members and groups again. Replies now list
  recent deletions (`DeltaIndex`), and no longer scan the list for each heartbeat.
- A store's refresh began from nothing although the worker held the same keys.
- A node that had joined was marked down if fetching the members took it 4.5 s.

## What reading found

We also read the rejoin rule, the read barrier, collection against pins and commits, the commit path and the feed,
looking for a way to break each. The first four held. Three sources could give other batches after a failure:

- **`approx_distinct`** was allowed. Its sketch turns from exact to dense sooner or later according to how the rows were
  split: the same 252 values count as 254 in one sketch, and as 252 when two are merged. It is now refused.
- **`histogram`** lists its keys as they arrived, and `map_values` shows that. They are now sorted.
- **Vectors of `REAL`** were hashed by their raw bits, so the order of rows depended on which zero or NaN a `GROUP BY` kept.

Reading also found that a worker which ran on through a lossy `weft recover` could write files that were then collected.
[Lineages](recovering-the-catalog.md) close that.

## A second look at the referee's corrections

Someone who had not written them checked the two corrections above. **Both leave the test as strict.**

- The referee is told of a transaction only if the catalog's snapshot changed. Every decision, even a refusal, makes a new
  snapshot, and a remembered answer does not. So each decision is still judged once, against its first proposer; and a
  transaction that was wrongly applied twice would be judged twice, and fail.
- A segment of losses is skipped only if it is in `destroyed`, which no file enters while the system's own deletions leave it
  on fewer than two machines; such a deletion of a committed file fails promise 1 at once. The segment's stated range
  must still fit the others exactly. Nothing checks what error a read of that segment gives.

## A change to the test of planted bugs

The fix for seed 11557 shifted the schedules, and the missing fence was then first caught breaking promise 1, where the test
expected promise 3. The test now searches the same seeds for a schedule in which each bug breaks its own promise. A second
reader found that as strict: a bug that is never caught, or is caught only for another reason, still fails it. The seeds given
above for the planted bugs are from before this.

## New schedules after the fixes of jobs

Each seed ran once in each of training's two kinds. The aim was 10,000 schedules, and there was time for 3,700.

| Code | Seeds | Schedules | Failed |
|---|---|--:|---|
| 60638276 | 3000000 to 3000749 | 1,500 | One, seed 3000660 with tags: a stopped job gave up the judging of its result too early |
| The same, with the correction below | 3001000 to 3001999 | 2,000 | None |
| 848529c6 | 3003000 to 3003099 | 200 | None |

**That failure was the simulator's.** A `ProgressWatch` is a scoped value, which all strands of a schedule share. Since [writers of files tell their watch of progress](bugs/stop-gave-up-a-slow-save.md),
a save on one node could stamp a gateway's watch with its own node's clock, and the gateway then saw a standstill. `Taps` now keeps each strand's watch apart, and the seed passes. The referee, the faults and the seeds are unchanged.
A second reader [found it as strict](testing.md#changes-to-fault-tests).

## Ten thousand more of each

Each seed was new and ran once, in batches. Training's seeds ran in both of its kinds.

    mvn compile surefire:test -pl testing/simulation -am -Dtest='TrainingSimulationTest#keeps*' -Dsimulation.seed=FIRST -Dsimulation.schedules=500
    mvn compile surefire:test -pl testing/simulation -am -Dtest='StoreSimulationTest#loses*' -Dsimulation.seed=FIRST -Dsimulation.schedules=1000

| Simulation | Code | Seeds | Schedules | Failed |
|---|---|---|--:|---|
| Training | a77b0936 | 5100000 to 5101999 | 4,000 | One, seed 5100797 with tags |
| | 16aa73e6 with the fix below | 5102000 to 5104999 | 6,000 | None |
| The store | a77b0936 | 9100000 to 9103999 | 4,000 | None |
| | 16aa73e6 with the fix below | 9104000 to 9109999 | 6,000 | None |

**That failure was the system's:** [a pause of the leader made a stopped job end unpublished](bugs/paused-leader-withheld-a-stopped-job.md). It is fixed in 27b79fe1, and the seed passes with that fix. The simulation is unchanged.
Training's schedules had about 83,000 faults and 802,000 committed versions. The store's had 249,415 faults, 509,034 committed writes and 3,990,699 verified reads.

After the last changes to the store, 10,000 more of its schedules ran on c4f6eefd, from seed 9300000, with 255,455 faults, 475,765 committed writes and 3,687,095 verified reads.
**One failed,** seed 9306685: [both copies that a drain had just checked went bad](bugs/drain-trusts-copies-that-went-bad-after-their-check.md). No check can rule that out, so it is an open bug, and that seed still fails.

## Ten thousand in hard times

On bb4019ec, seeds 12000000 to 12009999 ran in the store's kind with nearly full disks and long outages, `losesNothingThroughNearlyFullDisksAndLongOutages`.
They had 210,833 faults, 253,104 nearly full disks, 6,954 long outages, 569,176 committed writes and 4,795,350 verified reads. **9,998 passed, and both failures were the simulation's.**

| Seed | What failed | Why | Mended by |
|---|---|---|---|
| 12001416 | A restored table named a file with no copy | A node had opened two leases for its pins at once, and the spare had ended. The referee took the pin for lapsed, and so let the saboteur destroy the last of the file's two copies | A pin counts while any of those leases is there, so more is owed than before |
| 12003043 | Garbage stayed on one node | A short pause replaced a long one, but the threads that had met the long one slept on, past the final check. Given another 900 s, the node deleted it | No pause shortens another |

Our first guess for 12001416 was a commit that came late. The seed then passed, but only because the other mend had shifted its schedule, so we tried each mend by itself. With the referee's alone the schedule is the same until the saboteur spares that copy.
With both mends the suite's seeds pass, and so do 1,000 new ones of this kind from seed 12100000. The whole 10,000 have not been run again, and nobody else has checked the mends.
