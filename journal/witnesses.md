# Witnesses: workers vote beside the gateways

The first sections describe the design as it was first built. [The last](#a-panel-that-always-binds) says what changed when the panel came to bind always. Panels of two, four and six [came later](losses-without-a-fix.md#the-four-fixes).

## The problem

Two bugs had been written off, each with a proof that the gateways alone cannot mend it. [One that is resumed from a snapshot of its
memory](bugs/gateway-resumed-from-memory-forgets-commits.md) could undo a confirmed change, and [with one of three down, restarting a
second](bugs/restart-with-a-gateway-down-stops-the-catalog.md) stopped the catalog. Both come from one fact: two majorities of three
share one gateway, and that one may have forgotten. Both proofs ended with "only a witness of every commit would tell".

## The rule

A *quorum* is all the gateways, or a majority of them and a majority of a *panel* of up to five workers. Every commit, election and
read needs one. A witness keeps what a Raft voter keeps, without the log: a term, and the name of the last entry that it was shown.
It refuses a leader of an earlier term, and a candidate whose log lacks that entry.

Any two quorums then share a witness, or a majority of the gateways. If only a minority of the gateways forget, someone in both
remembers, which is all that Raft's proof asks. So "absent" needs no detector and no clock: any entry that some gateway has not yet
acknowledged waits for that gateway or for the panel, whichever is first. The 10 ms before the panel is asked only save calls.

- **The panel is an entry of the log,** and counts from the moment that it is appended, together with the one before it until it is
  known to be committed. A candidate with an old panel meets, in that panel's quorum, someone who has the change.
- **A witness that has lost its file has no seat.** A seat names a random token in the file.
- **A restart** needs a majority that includes one gateway which has kept running, and a majority of the panel that has too, or has been caught up since. Every confirmed change
  is in that gateway's log or known to the panel. The witnesses promise a later term first, since an absent leader may still count the
  acknowledgement that the restarted gateway has forgotten. Under a panel of three the quorums alone would make any restart safe. We
  still ask for the running gateway and a disk that is not empty, so that two old disks of three are as harmless as they were.
- **A resumed leader breaks another premise of Raft,** that a term and an index name one entry. It writes new entries under indices
  that it has forgotten, and Ratis's followers acknowledge them as resends. So each entry has a nonce. A follower refuses a twin from
  the leader that wrote both, and cuts its own for a later leader. A vote counts only if the candidate holds the voter's very entry, or
  has a later term. A leader that is shown an entry of its own term which it lacks drops its unconfirmed entries, and rejoins.
- **A resumed leader may also hold an entry and not know that it has confirmed it.** So a read waits for all that a follower or a
  witness has synced in that term.

## What we chose not to have

**With fewer than three workers, no rule both binds and survives a gateway and a worker.** Take gateways A, B, C and workers V, W. To
survive any such pair, {A, B, V} and {B, C, W} must both be quorums, and they share only B. That is a trade-off, and no proof that nothing could be done: a single seat could bind, and
the catalog would then stop whenever a gateway and that worker fail together. We chose to survive, since those failures are ordinary and a resume
is an operator's act. So while fewer than three workers are up, the panel is one worker, whose objection counts and whose silence does not.

That alone would make the restart unsafe: A and B could commit without C and the witness, and B's old disk would then pass. So once
only a bare majority is left, it commits a *core*: only these gateways may go on without the witness. A member of the core can then vouch
for the other's restart. That takes a fraction of a second after a gateway's death, and about a second after a pause.

**With three or more, a gateway and most of the panel lost at once stop the catalog,** until one returns or `weft recover` dismisses
the panel. The others cannot tell that from a resumed gateway. This is new, and is the price. At first they could all go one after another,
since the panel shrank to one seat and to none. [That let the loss back in](losses-without-a-fix.md), so now only drains take it below three. Seats are spread so that no rack with a minority of the gateways has most of
them, if there are other racks. A cut that takes one gateway and two of a panel of three stalls both sides until it ends.

**The only gateway has no panel.** That was a choice too, which [a jury has since replaced](losses-without-a-fix.md#what-we-built-after-it) where it has five workers. A binding panel would put a second sync and a call into every commit and
read, and make it need workers. Its workers now also remember the entry that they were last shown, so a resumed one is stopped
afterwards even if it has counted past them. For that, and for old disks under most gateways, `Timeline` and `Onlooker` stay.

## Options

| Option | Verdict |
|---|---|
| The leader tells a worker of each revision before it answers, and a new leader hears the workers | A wrong leader would be elected first, and write over the absent gateway's log. The stop could then end only in `weft recover`. With witnesses as voters it ends when that gateway returns |
| Wait for witnesses above Ratis, before the client is answered | The collector, the workers' copies and the jobs all act on what is applied, and each would need a guard |
| Hold a follower's reply in the transport until the witnesses have answered | Ratis sends that follower nothing meanwhile, not even heartbeats |
| **Move Ratis's next index at once, and its match index later** | Built. What Ratis commits is confirmed, and nothing above it has changed |
| Workers as full Raft voters | Each would keep the whole log, and a majority of six shares one member too |
| A majority of all workers | 501 syncs for a commit among 1,000 |
| Leases, by which a leader promises not to commit without a follower for some seconds | Would help gateways alone, but every follower's death would stall commits for longer than an election, and safety would rest on clocks |
| A core with no witness at all | Would let gateways alone restart with one down. But if one of the core died just as the third returned, two sound gateways would stop, which today they do not. Not built |

Only the one in bold was built, so the others have no figures.

## The simulation

`WitnessSimulationTest` runs the product's `Quorum`, `Panel`, `Witnessed`, `History`, `Loyalty`, `RejoinRule` and `VoterGate` over a
model of Raft, with one, three or five gateways and up to nine workers. Messages are lost, late and reordered. Gateways crash, pause,
are cut off, are resumed from earlier snapshots, and get old and empty disks. Witnesses stop, drain, lose their files and are added.
Each commit is compared with all that was ever confirmed, and each read with what was confirmed before it began. Then the faults end,
and the cluster must serve: whole, without a gateway and a worker, and after another restart.

The model has no images, no change of voters, no incarnations and no unsynced entries. It is a search, and no proof.
`AbsentGatewayTest`, `ResumedGatewayTest` and `ReplicaTest` run the wiring on Ratis. No test resumes a real process.

**Our first scheduler was too kind.** It struck at random moments, passed 6,000 schedules, and caught only 8 of 16 planted faults in
1,500 each. The second gives the network to one bare majority after another, lets their common member forget, and ends each phase just
after something has happened. It found two faults within 2,000 schedules:

- **A real loss.** A candidate dropped its unconfirmed entries if most gateways had forked from it. Among five, a resumed leader had
  put its false branch on three, and the one sound holder of the confirmed branch dropped it. Now a candidate keeps all that any
  witness has seen, unless most name one entry of another branch.
- **A wrong claim.** We had said that a resume is safe while the panel binds. It is not if the absent gateway has missed a time at which
  it did not. The assumption below says so.

**The model missed a loss that a second reader found on real processes.** A gateway and two witnesses were put back to old disks together,
as by a rack's snapshot, and the witnesses vouched for the gateway. We had written that down as an assumption, but before witnesses the same
gateway would have waited. Now a witness that has started counts for a restart only once a leader has caught it up.

The same reader found, by reading, an order among five gateways and one witness in which a leader of the core counted an acknowledgement
that a restarted member had forgotten. Now all of the core must answer at a restart. So a search of this size leaves faults unfound.

With the first two mended, 70,000 schedules lost, forked and misread nothing. They held 126,000 resumes, of which 32,000 were of a leader. In 70
the catalog stayed stopped after the faults. Each had two branches of a resumed leader, and also witnesses that were split or had lost a disk,
or a second gateway that had forgotten. (In one, seed 57273, a few witnesses had merely seen more than the rest. The referee does not excuse
that, so a run that long fails on it.) That needs `weft recover`, which takes the longest log, and that may be the unconfirmed one.
The counts below are from before the last rule, by which a forked voter counts once the witnesses have overruled it.

| Rule left out | Schedules of 5,000 that lose, fork or misread |
|---|---|
| Commits need a quorum | 687 |
| Entries have nonces | 638 |
| Elections need a quorum | 321 |
| A voucher is in the core | 42 |
| Reads need a quorum | 39 |
| The old panel counts until the new one is committed | 21 |
| A read waits for what may have been confirmed | 15 |
| A restart hears the witnesses | 10 |
| A forked voter does not count | 7 |
| A witness without its file has no seat | 6 |
| A leader names the entry that it replaces at a witness | 5 |
| Only the core goes on without a single witness | 5 |
| A witness promises a term | 4 |
| The new panel counts before it is committed | 2 |
| A forked candidate drops its entries | None, but 4 never serve again |
| It keeps what was witnessed | 1 of 30,000, and so has a test of its own |
| A restarted witness vouches for nobody | 48 of 1,500 in which witnesses get old disks |
| The witnesses promise a term at a restart | None of 65,000, so the test writes that order out |

### Racks, bad disks, recoveries and the jury

The model later gained racks, slow and failed disks under the seats, and `weft recover` with the product's `Survivors`. A recovery may lose only what no running gateway has, and every stop must end with one.
Runs of 70,000 found [two needless stops](bugs/two-branches-stopped-the-catalog-though-one-was-committed.md) and [a loss in our first fix of recoveries](bugs/recovery-can-take-an-unconfirmed-branch.md).
With those mended, 70,000 of the old kind passed, of which 95 needed the operator, and so did 70,000 of the new. The referee still excuses such a stop by the old rule of thumb, and not by a proof that serving could lose a change.
`JurySimulationTest` is a smaller model, in which a round takes no time and at most two workers' disks fail. It passed 70,000 schedules.

## The second reader

Someone who had not written this checked the arguments, and tried the build. They agreed that gateways alone cannot do better. They did not agree
for one or two workers, or for the only gateway with a worker: a binding seat would close both, at the price of a stop whenever a gateway and that
worker fail, or with one gateway, that worker. We chose against it, and it stands as an assumption: a machine that is resumed lies about its past.

Before the two faults above were mended, their checks of the promises held, with seeds 380142 (18 faults, 5,786 statements) and 380141 (11 faults,
3,232 statements). After that, `weft faults --seed 2` kept every rule through four cuts of a minority and a kill of all nodes, and did meet the new stop.

They also found a stall. With a gateway down, a follower and the only worker died together, and the leader named an empty panel that could never
commit. That kept the restarted follower from asking the witness. The leader now makes sure of a quorum first, which narrows this and does not close it.

One fault in the wiring showed in `GatewayFailureTest`, once. The leader still remembered what a removed gateway had acknowledged when that became a
voter again, took its first answer for lost entries, and restarted its appender. Ratis drops the appender of a newcomer instead, so it was sent nothing more.
A new appender now begins with nothing acknowledged.

## What is assumed

1. Only a minority of the gateways have forgotten at one time. One that is resumed or put back counts until it has caught up.
2. For a resume: every gateway has heard of a panel of three or five, and no smaller one has been named since. Otherwise a resume is
   caught only if a witness that saw the change answers.
3. A witness is not resumed while a gateway has forgotten, or put back while a gateway is resumed. It may lose its disk.
4. A resume ends the process that it replaces. We know of no order that needs this, but the simulation never runs both.

Two more assumptions have been mended away: [that a resume takes over 100 ms](bugs/read-missed-a-change-just-after-a-resume.md), and
[that no clone rejoins by a single witness](bugs/single-witness-helped-a-gateway-and-its-clone.md).

## Measured

**These figures are poor.** Three gateways and three workers ran in one process, on one disk, on a machine with a load average near 100 on 32
cores. Each is the median of 400 calls on the leader, in ms, one for each run. Runs of 19a2af73 and of this design took turns.

| | 19a2af73 | With witnesses |
|---|---|---|
| A commit, all gateways present | 11.7, 5.1, 6.8 | 6.6, 11.4 |
| A commit, one absent | 7.2, 5.1, 4.6 | 9.3, 12.3 |
| A read, all present | 0.29, 0.40, 0.47 | 0.37, 0.62 |
| A read, one absent | 0.37, 0.59, 0.23 | 1.3, 1.7 |
| A read beside 16 writers, all present | 2.8, 1.2, 3.5 | 2.5, 3.6 |

With a gateway absent, a commit takes about twice as long, since the witnesses sync after the majority has. With all present the noise is larger
than any difference. There must be one, since a commit and a read now wait for the slower follower, and not for the faster. Gateways alone do not.

At first a read waited for all that any follower had synced. Beside 16 writers it then took 4.5 and 9.7 ms, against 0.7. For one release followers reported only
what they had synced 100 ms ago. We took that back, since it could give a wrong answer.

## A panel that always binds

**The problem.** All gateways together were a quorum, so witnesses saw nothing while all were up. [Most gateways on old disks, or resumed,](bugs/most-gateways-served-from-their-past.md) could therefore serve from their past.
The defence was `Hearing`, which waits for half of *all* workers at a cold start, and still misses a change that few of them had saved.

| Option | Verdict |
|---|---|
| An even number of plain Raft voters, with workers among them | In a small model of 20,000 schedules, a cold start of old gateways beside one dead worker lost changes in 1,082, and two resumed gateways of five in 986. Each voting worker holds the whole catalog, and may have to lead. Not built |
| A jury for every commit, on top of the panel | Two mechanisms and two syncs for one purpose. Not built |
| **Drop the quorum of all gateways where the panel binds** | Built. The same small model lost nothing |

Every new quorum was a quorum before, so nothing that was safe became unsafe. And any two now share a witness, so the gateways may all forget. They then stop, and do not heal: a witness has an entry's name, and not its content.

- **Wiped seats.** Three new disks under a panel of three would stop it for good. So a seat is now called by its address, and a node there without the token answers *vacant*. If all gateways agree, and every seat agrees or is vacant, nobody is left who could object. A vacant seat does not count towards a majority, since the dead seat beside it may be the one that knows. A seat whose disk fails is merely silent.
- **`Hearing` stays** for a start that no binding panel vouches for: few workers, wiped seats, or disks from before the panel. Otherwise a start waits five seconds for stragglers, and then only for most seats. Retired witnesses keep their files, so a disk that names an older panel meets someone who has seen that panel's end.
- **Four of six.** Beside five gateways a single seat now stands in for the fourth gateway: three go on only with it. Two such quorums share two members, so one may be resumed. The seat must outlast its worker's death, or the panel would shrink to none and let three go on.
- **Seats leave sick and announced workers,** since each commit now waits for them. We first let that shrink a panel of five to three, which outlasts fewer deaths than five with two slow members. Now they leave only for a spare.
- **Deleted:** the 10 ms of grace in `CommitGate` and `Poll`, and the jury's exception for racks. A read asks gateways and witnesses at once.

**The price** is that the catalog stops when most witnesses are lost at once: two of three or four workers, or three of five seats. `weft away` and drains refuse that by the same `Quorum`.

**The simulation** first stopped for good in 21 of 400 schedules. That was the model's fault: it allowed one call to each worker, so a wiped worker's old seat starved its new one. Its first runs with most gateways forgetting also forked at index 0, since the model's empty disks found a new cluster, which the product's do not.
That kind of schedule now gives most gateways only copies that name a binding panel, and lets one worker lose its disk. The referee excuses a stop there only if no gateway has all that the witnesses saw, or logs have forked, and then demands that `weft recover` ends it.

| Kind of schedule | Schedules | Resumes | Old disks | Lost, forked or misread | Needed `weft recover` |
|---|--:|--:|--:|--:|--:|
| A minority of the gateways forgets | 70,000 | 189,368 | 280,197 | 0 | 69 |
| Most or all forget, under a binding panel | 70,000 | 1,000,434 | 553,117 | 0 | 23,221 |
| One of five forgets, beside a sixth vote | 70,000 | 310,689 | 163,097 | 0 | 170 |
| Racks, slow disks and recoveries | 20,000 | 47,055 | 76,435 | 0 | 13 |

The last column leaves out the recoveries after all workers were lost. The jury's model ran only its usual 300 schedules of each kind. The cost in speed is [below](#what-it-costs-beside-training).

**A new stop.** The first 70,000 ordinary schedules lost nothing, but four stayed stopped (seeds 5486, 34676, 37963 and 39535). In each a resumed leader had made two branches, the holders of the false one had dropped it, and witnesses still named its end. All gateways together used to settle that.
Now it looks just like gateways that have all forgotten a confirmed change, so the stop is right. The referee had excused a split only between gateways. It now excuses this one too, if a gateway still has all that was confirmed, and demands that a recovery ends it.

Under a binding panel, 12,000 schedules no longer showed that a forked voter must not count. Beside a sixth vote 224 did, so the rule stays. Four seeds that had once reached rare states no longer do, and those states are now written out in tests.

### What someone else tried

**Real processes.** Clusters of 3+3 and 1+4 were made by 45dc9e81, killed under writes, and started by the new release without one worker. Then most witnesses were killed, and came back empty. A witness died, and among three gateways one of those was wiped with it.
All gateways were put back to their folders from before the upgrade beside a dead witness, then emptied, and then given their newer disks. Last, most witnesses were killed and `weft recover` was run. A cluster of 3+5 went the same way without the upgrade. None of the 292, 200 and 323 confirmed changes was lost, and each stop named its cause and ended with it.
`weft found` refused a running cluster, one empty gateway of three, and empty gateways beside old workers. [Two messages misled](bugs/gateways-on-old-disks-were-advised-only-to-recover.md).

**Reading** found that *vacant* says too little: the node at that place may have witnessed later entries under another token. [The sixth reading](losses-without-a-fix.md#the-sixth-reading) has that case.
A gateway that is stopped at its start still refuses connections, and gives its reason only in its log.

**The replaced tests** are as strict as before, under the new rule. The two that demanded service without witnesses now demand the stop, its reason and three ways to end it, and restarts in turn without one witness. The removal that needs a majority of the nodes moved to a cluster without a jury.
The four seeds that became written-out states now test `Quorum.counts` and `Survivors` alone, which is narrower, but no seed reaches those states any more. One new test started ten nodes in a range of eight ports, and so failed beside its neighbour. The ranges now have ten.

**The referee's new excuse** is right for its four schedules. In each, enough witnesses name a lost entry, or are vacant, that it might have been confirmed. So these are stops that 45dc9e81 ended by itself, and the ordinary schedules do not pass by its rules.
But the excuse was too wide: one retired worker that had seen a false branch would have excused any stop. It now holds only if the witnesses deny the newest log its quorum, also where most gateways have forgotten, and the four seeds are a test.
Our first try asked whether *any* log had a quorum, and failed one schedule of 10,000 (seed 7309). That log's gateway was rejoining, and rightly waited for a newer one. The rule as it stands passes 20,000.

### What it costs beside training

**Three runs of each build show no cost that stands out from the noise,** so reads still ask the witnesses. The builds differ in much else, so this is not the panel's cost by itself.
All nodes shared one machine and one disk, with no network between them. The cluster was `weft local start --nodes 8 --gateways 3 --cores-per-node 2 --memory 6G`, on Zen 3 (family 25).
The builds took turns. Times are in ms, one for each run.

**Commits and reads.** A job trained 11 layers of 1,024 with SGD and batches of 2,048. From its fifth iteration on, one client on other cores sent `COMMENT ON TABLE t IS 'n'` 400 times,
and then `SELECT x FROM t WHERE x = n` 400 times, to the first gateway. It timed whole statements over HTTP, on a cluster that had just started. [A run of `desk`](recipe.md#the-main-job-on-the-mended-recipe) had eight other cores meanwhile.

| | 45dc9e81 | b360e2c9 |
|---|---|---|
| A commit, median | 40.7, 46.6, 48.3 | 45.9, 48.4, 41.3 |
| A commit, p99 | 99.3, 90.3, 85.5 | 93.5, 98.0, 82.4 |
| A commit, slowest | 318, 388, 339 | 345, 357, 357 |
| A read, median | 22.6, 18.5, 21.9 | 18.2, 22.1, 21.2 |
| A read, p99 | 51.4, 46.3, 45.5 | 42.2, 47.7, 46.6 |
| A read, slowest | 186, 198, 150 | 232, 243, 202 |

No statement failed, every read was right, the last comment was the one stored, and the job advanced throughout. The slowest read was slower on the new build in all three turns.

**An earlier try** with another client gave figures only for 3dd7eff2, in two runs. Commits had medians of 27 and 40 and a p99 of 48 and 72. Reads had medians of 13 and 14 and a p99 of 28 and 27.
Its third run, and all three of 45dc9e81, ended when a POST got a reply that was not JSON. That client kept neither the status nor the body. The later one would have printed both, and would have asked again
after a 429, 502, 503 or 504, as Trino's clients do. It got no such reply in six runs, so **we do not know what that reply was.**

**Lookups and appends** are from `weft bench analysts --train --scale 0.1 --seconds 30 --warm-up 10 --rate 15 --seed 9`, on a cluster of the same shape.

| | 45dc9e81 | 3dd7eff2 |
|---|---|---|
| Lookups beside training, median | 33, 26, 28 | 25, 25, 26 |
| Their p99, with a burst of 100 | 301, 292, 348 | 251, 252, 286 |
| Their p99, without the burst | 99, 146, 363 | 93, 73, 81 |
| Appends without training, median | 181, 134, 171 | 147, 138, 141 |
| Of 30 appends beside training, one a second, the number never answered in time | 19, 14, 17 | 15, 16, 14 |

**So about half of the appends beside training went unanswered, on both builds.** [Admission had refused them](long-stalls.md).

## The last run of the simulation, and the module's size

These ran on the rules as they stand, after vacant seats had begun to save, from seed 0. None lost, forked or misread anything, or stopped without the referee's excuse.

| Kind of schedule | Schedules | Resumes | Old disks | Reads | Needed the operator | On three cores |
|---|--:|--:|--:|--:|--:|--:|
| A minority of the gateways forgets | 70,000 | 189,330 | 278,909 | 19,342,357 | 109 | 470 s |
| Most are resumed or put back, under a binding panel | 70,000 | 1,009,098 | 551,890 | 12,294,107 | 23,091 | 526 s |

**`cluster` was not to grow, and has.** Without imports, comments and blank lines it had 10,830 lines in 45dc9e81, and has 11,220. The command that founds a cluster added 279 lines of all kinds, even panels and pairs 126, and vacant seats that save 73.
We looked for what the binding panel had made needless, by a search for methods and constants that the product names only once, and by reading the rules for quorums and restarts. We found nothing.

| Candidate | Why it stays |
|---|---|
| `Hearing`, and `ColdStart` that calls for it | Only they notice disks that are older than the panel, and a pair of jurors needs them |
| A panel's core, and rejoining by witnesses | Panels of one or two do not bind, and a gateway may restart beside an absent one. The simulation's controls fail without them |
| The `Jury` beside the `Panel` | Ratis commits alone on the only gateway, with no follower's reply to hold back. One mechanism for both would be a new protocol, and no deletion |
