# Serving whenever the nodes that the catalog needs are up

## The problem

An outside test of bcc05fe3 stopped the catalog in four ways while most gateways and most witnesses were well: [a leader cut off from the witnesses](bugs/leader-without-witnesses-kept-the-lead.md), [a panel of dead workers](bugs/leader-seated-dead-workers.md), and [two](bugs/returning-gateway-waited-for-a-dead-one.md) [restarts](bugs/five-gateways-stopped-at-the-leaders-restart.md) beside dead nodes.
All four had passed 70,000 schedules of [the simulation](witnesses.md#the-simulation). Its cuts were between sides, so every gateway of a side reached the same nodes. Its keeper knew who lived. And it demanded service only after a heal, and after one fixed order of deaths and a restart.

## The rule of liveness

`Outages` adds cuts between two particular nodes, workers that the leader takes for dead although they answer, and failed disks, to any kind of schedule. Afterwards it piles up to eight faults on a well cluster, three times over: those, and deaths, starts and restarts.
After each, `Manual` looks for a set of nodes that are up, have sound disks and reach each other, and that the manual calls enough. If there is one, a read and the commit of a new change must follow, and must follow again six seconds later. `Manual` only counts nodes, and calls none of the product's rules for quorums or restarts.

| Rule of bcc05fe3, put back as a plant | Schedules that stop against the manual |
|---|--:|
| The leader stays without its witnesses | 304 of 2,000 |
| The keeper asks only the old panel | 5 of 2,000 |
| A restart hears all of the core | 32 of 2,000 |
| A running majority without a leader vouches for nobody | 5 of 2,000 |
| A core names no witness | 6 of 2,000 |

Those figures are from before five gateways lost their core.

**Our first faults did not find the dead panel** in 1,500 schedules. It needs a death of most workers and a start of some with nothing between, which is now one fault. `Manual` was wrong three times. It overlooked a new panel that only the leader had logged yet (2 of 20,000). It let five gateways go on without both of two witnesses, which the manual does not (17 of 1,500).
And it took "restart gateways one at a time" only for the gateways of its set. In 1 of 20,000 two restarted together beside a cut, and one waited for entries that it had seen at the other. That stop was real, and outside the promise.

## A leader without its witnesses

| Option | Verdict |
|---|---|
| Step down whenever a quorum is out of reach | If the witnesses are dead for everyone, that ends the jobs' drivers for nothing, and elections go on failing until they return. Not built |
| Pass the calls to witnesses through a follower | Would serve even where no gateway reaches a quorum by itself. But the leader also takes those workers for dead, and drives jobs on them. Not built |
| Ratis's own handover | By reading, it waits until the successor's match index is the leader's last, and `CommitGate` keeps that back |
| **Ask the others whether they reach a quorum, and have one that does stand at once** | Built |

**Safety** needs no new argument: the successor holds an ordinary election, which any gateway may do at any time. The probe promises nothing. At first every leader probed all the time, but starved witnesses could then have moved a lead that still served. The leader probes once more after the successor's yes, or it would hand over whenever witnesses came back for everyone.
A majority that reaches its witnesses shares a gateway with the leader's own majority, so the leader can always ask one of it. A gateway that is cut off may still stand later, and costs an election. It then stands aside for six seconds.

## Naming a panel

The keeper asks the gateways and the seats of both panels just before it logs the new one, and goes on only if they make a quorum. That only leaves out namings that were allowed, so it cannot cost safety. Outside the piled-up faults the model names panels without asking, as if every answer were stale.

## A restart beside dead nodes

The old rule had one voucher, and a promise from the witnesses alone. Where a quorum can do without witnesses, it made up for that by hearing the whole core. The new rule is one sentence: **the restarted gateway hears running nodes of which every quorum needs one, and they all promise a later term.**
A *voucher* is a gateway that has caught up, and has been vouched for by a leader. A witness counts if it is current. For each panel that counts in the newest log, `Panel.isGuardedBy` accepts one of these.

| Panel | Nodes that promise | Why no quorum avoids them |
|---|---|---|
| Three or more | Most seats | As before. The gateways are not asked to promise |
| Up to two | Most gateways | Every quorum has most gateways |
| Two | Both seats | Every quorum has a seat, or the node at a vacant one with all gateways |
| One or two | Two gateways and a seat | A quorum that lacks a seat lacks at most one gateway |
| One or two, with a core | A gateway of the core, and a seat of the core | A quorum has all the core's gateways, or all its seats |

As before, at least one voucher is needed, most gateways must answer, and the restarted one must not be empty. The last is waived if the vouchers are a majority, as it always was for a working majority with its leader.

**The argument.** Call those nodes the guards, and let the restart be over two seconds old, so that no earlier vote of ours still counts.

1. *Terms.* Every leader that our earlier life helped was elected by a quorum, which has a guard. So the highest term among the guards, T, is at least that leader's. We ask for the promise of T + 1, and vote only in later terms.
2. *Lost acknowledgements.* Only a leader of a term up to T can hold one. After its promise no guard acknowledges or records anything of such a leader. A gateway takes the promise as a request for a vote, in turn with its writes, and reports its log afterwards.
3. *Confirmed changes.* So whatever such a leader has confirmed, or ever will, was on a guard when that promised. If the guard is a gateway, the bound covers it. If it is a witness, we wait unless the bound reaches what it has seen.
4. *Panels that we have not heard of.* The entry that names one needs a quorum of a panel that we do know, so by 3 it is in the newest log, or we wait. Each known panel is guarded by itself, since an absent leader may lack the later one.
5. *Clones.* The guards have heard of our incarnation by then, and every quorum has one of them.

The promises are on the guards' disks. A guard that forgets one is a further node that forgets, and must itself rejoin by this rule or another, which hears of that term. The term to promise is chosen once, so a restart that fails again and again deposes one leader at most.

**Writing out point 2 showed [a loss in the old rule](bugs/voucher-helped-a-leader-that-counted-lost-acknowledgements.md).** Our first idea for the returning gateway was the report's: drop the demand for the whole core if the gateway is outside it. That is sound for one old disk, and not for two among five. We never ran it.
Our first idea for five gateways was to wait until the running three had raised their terms by failed elections. It needs no new call, but helps only a majority. We also first let the gateways promise under a binding panel. That was needless, and changed the course of two pinned seeds, so large clusters now restart as they did.

**A core names its witness.** With one of two workers dead, the core used to bind its gateways for good, since only both seats could stand in for one. Now the core holds the living witness too: what is confirmed without one of its gateways has reached that witness, and only that witness can vouch for a restart.
The quorum that this adds is most gateways, lacking at most one, and one of two seats. A pair without a core always allowed that, so all that quorums share is unchanged. The core's only use is the last row above, which asks that very seat.

**Five gateways name no core any more.** In 1 of 3,000 schedules four of five were up and lacked a member of the core, whose witness had died. Two vouchers and a seat now do what the core did, and without one the quorums are those that always held until one was named.
What is lost is a restart of two at once, among three of five beside one witness. Stored cores are honoured until the keeper dismisses them.

### A log that cannot win

A bound covers the longest log that answers, and [its holder may be unable to win](bugs/restart-waited-for-a-gateway-that-could-not-be-elected.md). After eight seconds without a leader, the restarted gateway tries the rule above on fewer answers, without the longest logs.
That is a run in which those gateways were cut off from it, so the argument is the same. It never leaves out a leader, nor goes below a commit of which anyone knows. The wait keeps the higher bound wherever that can win.

### A word at an orderly stop

Three gateways without witnesses have no guards but both others. [No rule covers a crash](bugs/restart-with-a-gateway-down-stops-the-catalog.md). But a gateway B that has closed knows all that it has promised, and if just one other runs, it tells that one, C, its term and its last entry (`Farewell`).
C keeps that in memory. B's next life takes it for its bound, if B's log or C's reaches that entry. It is then a Raft voter that remembers, whatever its disk does.

The word is true unless some life of B has taken part since. Such a life must have asked C: without witnesses a restart among three hears both others, or the keeper of a word, and there is one keeper. C gives the word only while the life that said it is the last but one that it knows at that address.
Witnesses or other voters could let a life rejoin without C. But naming them needs C while B is away, so the word holds only while C's panels and voters are those of the farewell, in the same lineage. A panel bears its leader's term, and a restart by witnesses ends that term, so an empty one that comes later differs.
The old objection was that a majority of the others no longer hears of every life. That guards against an earlier life which still runs, and this one has ended. Lives before it were superseded as usual, and a later clone gets no word, so it must be heard by both.
C's own restart forgets the word, which costs only time. A resume of C could revive it, and resumes without witnesses are unsafe already.

| Rule left out | Lost a change |
|---|--:|
| Only the next life gets the word | 9 of 200 schedules |
| Only one gateway is told | 1 of 1,600 |

## What cannot be promised

In each case two runs are the same to the nodes that are up. In one they lack a confirmed change, which in the last two cases happens within [the assumptions](../docs/guarantees.md#what-weft-assumes). They are [a known issue](bugs/some-stops-cannot-be-told-from-a-loss.md).

1. **A gateway restarts with most witnesses, while another is down.** C is cut off, A and B confirm a change with V and W, and A dies. B, V and W are put back to old disks, and C reaches them. Or they only restarted, and there was no change.
   This is the only one that rests on a choice: bcc05fe3 keeps that change (`AbsentGatewayTest.witnessesThatArePutBackWithAGatewayDoNotVouchForIt`), although the assumptions as written would excuse its loss. To serve would give that protection up.
2. **Three gateways are left with one witness, and two more nodes go at once.** Let a gateway B restart just as the other worker V goes, so that A, B and W are left. Or let A and W go just as C returns, so that B, C and V are left.
   If both served, the second could confirm a change, and B be put back to just before it. That is the first to A, B and W. So one of the two must stop. We serve the first if a core was named, and the second if not. With one worker the same holds for A, B, W against B, C.
3. **A new panel is in the log, and most of its seats are dead.** Let the old panel be a to e, and the new one a, d and e. The nodes a, b and c have recorded the entry, and d and e are dead. In the other run all gateways were copied at that moment, and a, b and c were cut off.
   Then d and e returned, the new panel was committed and confirmed more, d and e died, and the gateways went back to the copies. Three workers witnessed throughout, so nothing may be lost. It does not help that the leader knows that it has committed nothing, since a resumed one knows the same.
   So a catalog that bcc05fe3 has stopped in this way cannot go on by itself. The same state still arises if most new seats die in the milliseconds between their answer and their record. Had they died a moment later, they would have been the witnesses, and the manual would allow the stop.

## The runs

These 75,000 schedules ran on the rules as they stand. None lost, forked or misread anything, or stopped without the referee's excuse. No rule on losses was changed, and every earlier control still fails. Three searches begin at a later seed, since new messages give a seed another course. For that reason 34676 no longer comes to a stop, and 8705 has taken its place among the recoveries.

| Kind of schedule | Plain | With `Outages` |
|---|--:|--:|
| A minority of the gateways forgets | 15,000 | 20,000 |
| Three gateways that often stop in order | 6,000 | 6,000 |
| Two of five forget, beside two workers | 2,500 | 2,500 |
| One of five forgets, beside a sixth vote | 2,500 | 2,500 |
| Most are on old disks, beside two workers | 2,500 | 2,500 |
| Witnesses are put back too | 2,500 | 2,500 |
| Most forget, under a binding panel | | 2,000 |
| Most forget, as seats are replaced in turn | | 2,000 |
| Most forget, with one witness of an even panel | | 2,000 |
| Racks, slow disks and recoveries | 2,000 | |

The outside reproductions A301 to A304, O306, Q9 and H4 hold. After the leader's cut, a well gateway read and committed again in 6 and 7 s.

The model's probes take no time, and it has no heartbeats, no change of voters and no clones. `AbsentGatewayTest`, `LostWitnessesTest` and `ClonedGatewayTest` run the wiring on Ratis.

## Tried by someone who did not write it

### The arguments, against the code

| Argument | Verdict |
|---|---|
| `Panel.isGuardedBy` | **Right for fixed voters, and wrong while one of five is replaced.** A quorum without a seat could then lack two of the old voters. [Mended](bugs/newcomers-vote-let-a-quorum-avoid-the-guards.md), and `GuardsTest` counts the rule out. Our first guess was a change from five voters to four, but votes are only ever swapped |
| `honoursCore` | **Holds.** It asks all of the same two sets of which a guard needs any, so that is true also where two seats share an address, and for a stored core of five gateways |
| `decideByWitnesses` | **Holds.** A voucher counts only with the promised term, and its log is read after it. A promise may be used again by other guards, since it has already stopped every earlier leader |
| `withoutTheLongest` | **The rule holds, and its wiring did not.** It could be given answers from before the promise, against point 2. [Mended](bugs/restart-left-out-logs-by-stale-answers.md) |
| `Farewell` | **Holds,** also with clones and other voters. An original that stops after its clone has rejoined may still say its word, but its next life is then the second after it. Other voters need the keeper, which hears of all lives from whoever changes them back. A recovery behind the keeper's back could revive a word, but the manual demands that absent gateways are stopped |
| No core among five gateways | **Holds.** Every quorum without a core was allowed before one was named, and no guard relies on one that the log does not have |
| The jury's margin | **Holds within the assumptions, and is a real price.** With four workers and one failed disk, bcc05fe3 outlasted a juror that is put back with the gateway, and this does not. Only the number of witnesses shows which case holds |
| The first stop | **Right,** as a choice |
| The second | **Right.** It shows that one of the two must stop, and not which |
| The third | **Right** for a catalog that is in that state, as long as all gateways may be resumed at once |

**A lead that is left, by reading alone.** A drained gateway that still runs can be in a core, and so vouch with one seat while its log has both sets of voters. All three new voters may have gone on without both, since they need no core.
The other two then remember, so a loss takes old disks under two of them in turn, behind a cut. The rule of bcc05fe3 reads the same. We did not try it, and `GuardsTest` leaves that pairing out. To close it, a gateway's answer must tell the new voters from the old.

### Real processes

Each node had a network of its own. A client at each gateway created schemas and listed them, and each list had to have all that was confirmed or seen before it began. **None lacked one.** These ran on e047c204, on four busy cores, and each case ran once.

| Gateways and workers | Changes and lists | Served again, and after how long | Rightly waited |
|---|--:|---|---|
| 3 and 0 | 370 and 369 | Beside a dead or paused gateway: an orderly restart of the leader, and two on old disks, 7 to 9 s after the start | An old disk with a stale word, and one whose word was at a keeper that lagged |
| 3 and 2 | 637 and 641 | A leader that could not call its witnesses, 6 s. An old disk beside one gateway and one witness, 11 s | An old disk beside a gateway and a witness that lagged, also once the other witness answered |
| 5 and 1 | 378 and 376 | The leader on an old disk beside two dead gateways, 7 s. Two old disks beside a leader that was cut off, 11 s | An old disk beside two gateways that lagged |

After the two mends, the cases with five gateways went the same way, with 380 changes. And among three, an original that stopped in order after its clone had confirmed more rightly waited at its next start, with 156.
A farewell leaves no line in the log, so where a gateway waited we cannot show that its word had been said.

**No handover was needless.** The lead stayed when the leader was cut from one witness, when both were paused for 8 s, and when they could not call the leader. Six cuts of the leader of 1 to 6 s each moved it twice.

**With passwords,** the waiting page spoke TLS with the cluster's certificate, named no node on five paths, took a statement of 900 kB, and answered beside a stalled client. `weft sql` printed its reason, and the gateway served once the others were back.

We did not try five gateways with two workers, failed disks, or a change of voters on real processes. The outside checker's run is [with the others](promise-checks.md#after-the-cures-for-the-catalogs-needless-stops), and the changed tests are judged in [another entry](testing.md#the-catalogs-changed-fault-tests-read-by-someone-who-did-not-change-them).
