# Small groups on planned triples

## The problem

[Disjoint triples](copy-placement.md) made one group hold nearly all of a node's tables, which is 300 GB when 400 nodes keep 40 TB. A review of 19a2af73, on up to 11 real nodes and with a year played through the placement rules, found what follows from that.

- One node did the whole repair of a disk, at no set rate, and then held twice as much. The new disk got nothing, and nor did added nodes.
- While a node was down its partners formed a new triple, and one file kept that for good. A year with twelve lost disks and four rolling restarts took 136 triples to 1,539, and the fullest node to 1,358 GB against a median near 380.
- Buckets were hashed to groups. 64 of them used 162 nodes of 400, and one node got four.

## How many triples

Eight of 400 disks include a given triple with a chance of 5.3 in a million. A node in k triples has 2k partners to be rebuilt from. These figures are arithmetic, for 300 GB and 32 MiB/s from each partner.

| Triples for each node | In all | Four disks at once lose files | Eight | Twenty | Repair | Lost with one triple |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 133 | 0.005% | 0.07% | 1.4% | 75 min | 300 GB |
| 2 | 267 | 0.010% | 0.14% | 2.8% | 37 min | 150 GB |
| **3** | **400** | **0.015%** | **0.21%** | **4.2%** | **25 min** | **100 GB** |
| 4 | 533 | 0.020% | 0.28% | 5.6% | 19 min | 75 GB |
| 12, as after that year | 1,539 | 0.058% | 0.81% | 15% | | |

So a new cluster is three times as likely to lose something as it was, loses a third as much when it does, and no longer gets worse. We wanted under 0.3% for eight disks at all times. Four would pass that during three repairs, each of which adds up to nine triples for a while.
Three has a further merit: there are then as many triples as nodes, so a node that joins adds one triple and changes two.

Pairs stay disjoint. Every version of a model lies on all of them, so more pairs would only lose it more often, and they hold too little for their repair to matter.

## Who knows the triples

| Option | Verdict |
|---|---|
| A ring by hash, with the triples {i, i+1, i+5} | No state, and a new node changes few. But neighbours by hash share racks, and an order that alternates racks shifts whenever a node joins. Not built |
| Derive them from the groups, as pairs are | A stray cannot be told from a planned triple, which is the old fault. Not built |
| **One record, revised by a pure local search** (`TriplePlan`) | Built. 400 nodes from nothing take 93 ms. Writers revise it for themselves until the leader has, and nothing is found or deleted by it, so a stale plan costs only a later move |

A cluster that has groups but no plan seats their triples first, so an upgrade moves nothing where those were disjoint. There is no migration: an old record reads as an open group, and its next file seals it.

## When a group is sealed

A fixed 4 GB would make 10,000 groups of 40 TB, and one group of a cluster that holds 3 GB, which could then never be balanced. So the limit is a 32nd of what the holder has. By arithmetic that alone leaves 32 further groups on a node each time it grows by a factor of e,
so a sealed group opens again once it is under half the limit. The same rule refills groups that merging or deleting has thinned.

The leader could seal, but it counts only committed files, and a load commits at its end. So the holders say in their receipts that a group is full, and the writer seals it.
A holder refuses a file whose group has changed since it was chosen. With files larger than the limit every write would then undo all others under way, so a seal alone lets those in.

## What each part gains

`GroupBalancerTest` plays the year with the real rules and counted bytes. It is harder than the review's: one restart in a hundred outlasts the grace.

| At the year's end, and in brackets at its worst | Groups | Fullest over the mean | Eight disks lose files |
|---|--:|--:|--:|
| Planned triples alone | 481 | 1.39 (1.41) | 0.25% |
| With sealing | 7,363 | 1.15 (1.16) | 0.46% |
| With the balancer | 448 | 1.08 (1.36) | 0.21% (0.22%) |
| **With both** | 6,684 | **1.05 (1.11)** | **0.21% (0.24%)** |

Sealing alone spreads each repair, and so leaves more triples behind. Three further seeds with both end at 1.05 to 1.06, and are at worst 1.11 and 0.25%. The balancer copies 11 TB in the year, or 28 GB for each node.

After 24 nodes are doubled the fullest has 1.05 to 1.06 times the mean, for 0.98 times the copying that an even spread needs at the least. Three nodes doubled need 1.28 times that, and one node added to 24 needs 1.55 times, since two triples change as well.
`GroupUpkeepTest` shows repair and doubling with 24 whole store nodes. On 400 nodes, 64 buckets now use 192 nodes once each, 256 put at most two on a node, and 1,024 at most eight.

**A new disk is not the newcomer of choice any more.** Alone it would take 2.5 hours over 300 GB. The groups go to twelve nodes, and the balancer brings them back to the new disk afterwards. That copies them twice, but the second time nothing is missing.

**The pace is the sources'.** Twelve newcomers at 32 MB/s each would draw 64 MB/s from each partner. The leader adds up what each source would be asked for, and slows the newcomers to match. The first floor, 32 MB/s, came from the [cost of a copy on one machine](copy-placement.md#write-locally-then-ship), about 5% of one core. [Real links cost more](eight-bits-on-real-machines.md#repair-and-balancing-beside-a-job), so it is now 16.

**On real processes,** three nodes with 331 MB in 37 groups were doubled. 51 s later the fullest had 1.04 times the mean, and a scan gave the same checksum, with more processor time on the new nodes than on the old.
An earlier run stopped at 1.59. Its 261 MB were in only eight groups, since its files had up to 48 MB, and files that are finished at the same moment share a group. A job's speed during a repair or a move has not been measured.

## What the groups cost

Measured with 400 store nodes in one process and 6,800 groups, as processor time on a busy Zen 5 EPYC.

| | |
|---|---|
| The groups' records, which every node follows | 1.9 MB. A heartbeat carries only changes, and so now does a worker's refresh |
| A round of maintenance, with all 400 nodes' sweeps and the messages' JSON | 0.36 s, and 0.45 s while groups move |
| A write of three empty copies, on all three nodes | 0.6 to 0.9 ms, and 4.9 ms if it opens a group and so searches them all |

Three things were a product of groups and nodes: the search for a group's finders, the search for another rack, and the list of doubted groups in each order. An order now lists the groups that a node may give up, out of those it has reported, and it keeps all others.

A node kept two sets of objects for its copies, at 112 bytes for each copy in each. `FilesByGroup` takes 40 to 60, and a sweep passes over the groups in which neither the list nor the disk has changed.

## The simulation

Its groups now fill after 500 bytes, so they are sealed, reopened and balanced throughout. 3,000 schedules with retention passed, from seed 31,000,000, with 11,374 moves for balance. Without retention one failed: [a move ended on stale reports](bugs/move-ended-on-stale-reports.md).
After that fix 1,700 passed without retention, from the same seed, with 29,279 merges, 20,883 backups and 10,630 moves for balance.

One seed in 10,000 used to spoil every copy that stayed just as a move ended. Any change of the store gives a seed other faults, so a kind of schedule now lies in wait for that moment, about eight times in each.
It found [one loss](bugs/writes-passed-over-the-one-node-with-its-disk.md) in an older rule.

A file may rely on a kept copy only if each holder's was destroyed during a move. That used to count a holder that had no copy yet, and to last until the group was whole and at rest.
Now a strike counts only if it hit a sound copy, and only until that holder has the file again or another move begins. The ledger looks after each transaction, and not only every few seconds, by when a finder may have joined.

## Tried as an operator

A folder of 19a2af73 was opened, given three racks, loaded and doubled to six real nodes, beside appends and reads whose sums were computed elsewhere. While groups moved, the leader was killed, and other nodes were paused, wiped, drained and killed.
No answer was wrong, and the moves came to rest at 1.00 times the mean. A disk with 74 MB of room was given 60.

Odd clusters with counted bytes all came to rest too, but showed three things.

- **An upgrade could double a node's bytes.** The search may break up an old group's triple, as it always does on six nodes. The group was then a stray, and went to the lightest triple however large it was: an even cluster ended at 2.0 times the mean.
  A stray above a quarter of the mean now stays where it is, rather than make any node fuller than its holders. Those clusters stay at 1.0, and copy nothing.
- **Racks that are named in a rolling restart** first make one node a rack of its own, which is owed a copy of everything. On 24 nodes that copied 5.7 times all their bytes, against 0.16 times if all are named at once. The warning of `weft status` now says how to do it.
- **Small disks hold their partners back.** If a third of 24 added nodes have little room, the fullest of the 48 stays at up to 2.0 times the mean, since every node has three seats whatever its disk.

## Not done

- A group is never split, so one from data format 1 or 2 is repaired by one node, and is usually too large to move for balance. Groups are never joined either: they empty, or are filled again.
- Memory still grows with the files: by about 100 bytes for each copy on its node, and by about as much for each file on the leader.
- The balancer evens bytes, not the share of a disk that is used, nor each table's bytes.
- A pair that an outage made stays until its versions are dropped.
- A model's third copy is still written anew. Raising its pair to three copies would copy every version in the pair, and those of other models.

## What 30,000 schedules found

On 35b31995, `./weft test StoreSimulationTest -Dsimulation.schedules=2000 -Dsimulation.seed=31000000` failed two of 10,000 schedules. We traced each by printing every change of the file's group and copies.

**Seed 31001094 was a loss:** [a write relied on a node whose mislaid disk had held nothing](bugs/writes-relied-on-a-node-whose-mislaid-disk-held-nothing.md).

**In seed 31001083 the saboteur broke its own rule.** We first suspected a move, but the group never moved, and the store deleted no copy.

| At | |
|--:|---|
| 40.9 s | A node is paused while the snapshot for its pin is on its way |
| 43.2 s | One disk of a pair is lost, and the leader with it. The new leader changes no group before it is cut off, at 54.1 s |
| 45.6 s | The catalog stops naming the file |
| 60.2 s | The saboteur believes that nobody needs the file, and kills the pair's other disk |
| 86.9 s | The node wakes and gets its pin, so the ledger counts the file as owed |

Both copies failed before one was repaired, which [no promise covers](../docs/guarantees.md#what-weft-assumes). The saboteur now also spares the last copy of what such a snapshot names, and notes its strikes on those files like any others. `StoreSaboteurTest` arranges the moment.
What the store owes is unchanged. A write whose receipts are on their way to a paused node could raise the same false alarm, but has not.

| Safeguard removed, in 60 schedules without retention | Failed before | Fail now |
|---|--:|--:|
| Waiting for every node with pins | 17 | 17 |
| Reporting a guarded pin after it is closed | 2 | 2 |
| Moving uncommitted files with their group | 6 | 6 |
| Ending a move only once nothing is missing | 4 | 4 |

**New seeds lost no file.** 8,000 schedules from 46,000,000 passed before any of these changes. 12,000 from 47,000,000 and above ran with the fix for writes and the old saboteur. In two of them [a restore gave up on a few dead disks](bugs/restore-gave-up-on-a-few-dead-disks.md).
With that fixed, both pass, and so do 300 schedules of `BackupSimulationTest` from 48,000,000. Each of these faults showed only once in several thousand schedules, so rarer ones may be left.

**Someone else traced seed 31001083 again, and agrees** that the saboteur destroyed both disks before any repair. By reading, they found its replacement as strict. They also showed two limits of the fix for writes.
It does not help if the eldest node is itself on an empty folder, which is the open bug. And if the eldest's disk then fails, a write is refused although four machines are sound, with an error that names no remedy.
