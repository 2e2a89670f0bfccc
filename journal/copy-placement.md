# Where copies go, and how they get there

## The problem

Every file needs two or three copies on distinct machines. A cluster of 400 nodes holds hundreds of thousands of files,
a disk fails every so often, and a one-core node must ship up to 200 MB for each model version while it trains.

## Fixed groups, not random partners

The chance that some file loses every copy when f of n nodes fail together is about 1 − (1 − C(f,r)/C(n,r))^G, for r
copies and G distinct sets of holders. These figures are computed from it for n = 400; they are not measurements.

| Placement | 2 fail | 4 fail | 8 fail |
|---|---|---|---|
| 625,000 files, 2 random copies | 99.96% | ~100% | ~100% |
| 200 fixed pairs | 0.25% | 1.5% | 6.9% |
| 625,000 files, 3 random copies | 0 | 21% | 96% |
| 133 fixed triples | 0 | 0.005% | 0.07% |

So copies go to a few fixed groups, the idea of the Copysets paper (Cidon and others, 2013). The price is that a loss is
larger when it comes, and that a lost disk is refilled from two peers rather than from all.

## A reference names a group

If a reference named machines, repairing one disk would rewrite every manifest with a file on it, under readers who hold
the old ones. A reference names a group instead, and the group's members are one small catalog entry. Repair and drain
change that entry and nothing else.

## Who forms the groups

We considered three ways and built the last.

- **The leader, as nodes join.** Nodes join one at a time, so each newcomer would have to borrow partners from a full
  group, and the first nodes would end up in most groups.
- **A hash ring.** It needs no state, but makes n groups rather than n / r, and moves data whenever a node comes or goes.
- **A pure function that every writer evaluates** (`HomeGroups`): keep the recorded groups whose members are all up,
  oldest first, and split the other nodes into new ones. A writer records its group when it first needs it. When a node
  goes down its partners fall into another group at once, with nobody to wait for; when it returns, the older group
  wins again.

When n is not a multiple of r, a leftover node could borrow partners, but with four nodes and triples one disk would then
take four times as much as another. Instead the leftover nodes join the last group in a ring, each writing to the next
ones. `HomeGroupsTest` shows that every node then receives exactly as much as it sends, with 200 pairs or 136 triples
on 400 nodes.

## Write locally, then ship

Streaming to all members at once overlaps the network with the writer. But when a peer dies half way, the bytes already
sent must come from somewhere, so it needs the local copy anyway, and a second path to use it. We kept only that path: a
file goes to the writer's disk, and `finish()` picks the group and sends from the page cache while the local sync runs.
A failure is just another attempt with another group.

Checksums are a table at the end of a copy, not interleaved, so that large buffers pass between the caller and the disk
without being copied.

Measured with real processes over loopback, each pinned to one core of a busy machine, for 200 MiB in a pair. The range
is over the last five of ten files.

| | Processor time |
|---|---|
| A plain write and sync, for comparison (one run) | 90 ms |
| The writer: checksums and the local write | 70 to 100 ms |
| The writer: sync, reading back and sending | 160 to 280 ms |
| The partner: receiving, checksums, write and sync | 210 to 310 ms |

A node that does both spends about 0.6 s on such a version, or 1% at one version a minute. The first file cost 2.4 s in
all, since the code was still being compiled. A file of 2 kB took 8 ms.

## Moving a group

A move marks holders as joining or leaving, and the group takes no new file until it is over. The hard part is files that
are written but not committed: the collector does not know of them. Waiting for all older leases to end is simple, but a
training job holds one all night, and a drain would wait as long. So the holders of a moving group report the files that
the collector did not list, and the newcomers fetch those too. A holder first makes sure that it will refuse later writes
to the group (`CopyReceiver.fence`), so its report is final.

**A wrong guess.** Every holder must acknowledge a write, so we first took the report of any one old holder as complete.
The simulation lost files in 9 of its first 1,500 schedules. In the ones we looked into, a holder had come back with an
old disk or a flipped bit, and we concluded that it had reported less than it had once acknowledged, while the holder
with the last good copy was silent. Now a silent holder stays in the group until it answers, or until every lease from
before the move has ended and the collector's own list is complete. With that one change all 10,000 schedules pass.
The leases of a job's spools [do not count](bugs/running-job-held-up-the-drain-of-a-dead-node.md) while another holder answers, since a spool can be drawn again. Nor do they in [a group without files](bugs/empty-group-held-up-the-drain-of-two-dead-nodes.md).

**Having a copy is not having a good one.** A move used to end once those who stay *listed* every file. One schedule rotted both staying
copies of a file, unnoticed, while the third holder drained, and the only good copy was deleted. Now they read their copies of the
group again before a leaver may go (`Scrubber.audit`); a bad one counts as missing, and is fetched from the leaver. That reads the
group once more on each, which is as much as a newcomer writes. Trusting the newcomer's reading instead would leave one copy
verified, and none when three copies shrink to two.

A node that came back after its group had moved on used to delete its copies at once, even if the group had lost its own meanwhile. Only after a recovery were such
strays spared. Now they always are, until the group's holders have been audited and lack nothing; if they lack something, the node joins the group again as a leaver.
That removed the special case. 2,500 schedules of the simulation pass, and leave no stray.

Faster scrubbing would only have narrowed the gap. At 2 MB/s a pass over 100 GB takes 14 hours, by arithmetic, so two copies of one chunk must rot,
or one rot and a disk fail, within about that time. We kept the rate, since it takes little from training. But 4 TB would have taken 23 days, so the rate now rises to read a disk in about a week.

That arithmetic takes rot to strike one copy at a time. `weft faults` (seed 904, at 65a62f2) flipped bits in 40 files of one disk, and 12 s later wiped its partner's. The first bad copy
was found within two seconds, but the scrubber went on at its own pace, and nine files lost both copies. So now one bad copy has the whole disk read at once: with the same seed at aec3563, all 40 were found within one second, and every rule held through 20 faults. Rot that nothing has yet
found, with the partner's disk lost, is still two lost copies.

## A third copy of a model

Fixed pairs make a loss rare, but total: every kept version of a model has a part on the same two disks.

| Option | Verdict |
|---|---|
| Other pairs for every other version | Doubles the pairs, and so the chance of losing the latest. A finished model would fall back to a version that nobody chose |
| Three copies of every commit | Doubles what a node sends for each |
| Three copies of a job's last commit | Misses jobs that fail, imports, and the night before the last commit |
| **Write the latest version again, in triples, in the background** | Built: `ThirdCopyService`. By the figures above, losing it to four failed disks of 400 goes from 1.5% to 0.005% |

A reference names its group, so the files get new names, and the version's record a new manifest, as when a lost version is computed again. That costs three
writes where one would do, but needed nothing new in the store.

**When.** The first rule went by jobs: five minutes after the last one, or half an hour after the oldest that had no safe version. Three patterns escaped it for ever: with
`keep_versions = 1` a job was never copied; the catalog remembers 200 ended jobs, so jobs less than nine seconds apart never made up half an hour; and a
version that was dropped while it was copied was taken back only if its job still ran. Now `ThirdCopyPolicy` goes by versions and a monotonic clock alone, and the version is held in the catalog
while it is copied. The wait is a hundred times the last copying, between five minutes and half an hour. So up to 18 s of copying costs a job 1% at most, even if it stood still meanwhile.
Restarting every gateway begins the wait afresh.

A lost segment of the loss history used to be named by every later version, which would have failed every later backup. It is now marked as lost when an attempt opens.

## Not done

Disjoint triples did not last a year, and gave way to [small groups on planned triples](small-groups.md). Placement ignores how full a disk is until it refuses a file.
