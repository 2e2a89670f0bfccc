# The two losses that are left, and why we think that no fix exists

[The second reading](#the-second-reading) accepts this argument only in part. [A later section](#what-is-left-now) has what still stands, and [the proof for large clusters](#seven-workers-or-more) completes it.

Any loss can be prevented by confirming nothing. So a *fix* here is a change that prevents the loss and keeps these three things, which release 19a2af73 documents:

- **Serving.** A cluster of three gateways serves while any one gateway and any one worker are down or cut off, also after another has been paused. With five nodes, that is the majority's side of a cut.
- **One gateway** is a permitted cluster, whose catalog has one copy, on that gateway's disk.
- **Replacing.** A node whose disk was replaced rejoins with no operator, and writes go on.

## A gateway that is resumed from a snapshot of its memory

[Witnesses](witnesses.md) fix this among several gateways, if three workers have been up since all gateways last were. Here are two cases of [the rest](bugs/gateway-resumed-from-memory-forgets-commits.md).

**Three gateways A, B, C, and at most two workers V, W.** Take these runs, leaving out the workers that do not exist.

1. C and W are cut off. B's machine is snapshotted. A, B and V confirm a change, as *serving* demands. A and V are cut off, B is resumed from the snapshot, and C and W reach it again.
2. The same, but B is only paused from the snapshot on, and nothing is confirmed.

B, C and W are the same in every bit in both runs, and so are their clocks. In the second, *serving* demands that they answer. So they answer in the first, without the change. No protocol escapes this, since it assumes none.
With three workers it fails, because the two sides then share a worker.

The first reader of this argument objected that a binding seat closes the gap. It does, by giving up *serving*: A, B and V confirm nothing in the first run. The usual cluster of five nodes would then stop on both sides of every second cut
that takes a gateway and a worker, and after every second such pair of deaths. So would any other rule, in some run in which nobody has forgotten anything. A sign from the hypervisor is outside the argument, but a machine need not give one.

**One gateway.** The snapshot holds the only copy of the catalog, so resuming it takes every copy of the later changes away. A witness keeps only an entry's name, so even a binding one could keep the gateway from answering, and not bring the changes back. To prevent it, another machine must sync each entry before it is confirmed,
and that machine is what we call a second gateway.

## Old disks that all return at once

[The bug's file](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md) has the argument, and its second reading. Until the old disks return, the history is that of disks that were replaced in turn, in which *replacing* demands that writes go on. After they return, no running node has the bytes.
A disk that is merely not mounted is told from a replaced one wherever the machine keeps a record outside the folder. A new container with an empty folder keeps none, and is the same in every bit in both cases.

## The second reading

Someone who had not written the above checked it by reading, and ran nothing. **It is rejected in part: two cases of the resumed gateway have a fix that keeps all three premises.**

**The premises are documented, and only partly tested.** Lines are those of 19a2af73.

| Premise | Documents | Tests |
|---|---|---|
| Serving | `cluster.md` 4 and 25, `limits.md` 26 and `guarantees.md` 62 ask the catalog only for most gateways, whatever the workers do | `GatewayFailureTest` 78, without workers. `TrainingPromisesTest` 107 loses a gateway and a worker, but of eight nodes. None was found that demands it with one or two workers. The outside checker has five nodes, but asks only for recovery once a fault has ended |
| One gateway | `cluster.md` 3, 40 and 59 | `CatalogRecoveryTest` 427 and 541, `DamagedCatalogTest` 39 |
| Replacing | `cluster.md` 17 and 30, `storage.md` 21 | `StoreNodeTest` 703, and the outside checker's empty disks |

**What holds.**

- *Three gateways and at most two workers.* The two runs cannot be told apart. The [earlier objection](witnesses.md#the-second-reader) is true, but a binding seat would stop clusters that obey the documents after two ordinary failures, to protect an act that `cluster.md` 10 forbids. I do not count that as a fix.
- *Old disks that return at once.* The write must be taken, and then all its copies are removed. A record of mounts in the catalog would catch more new containers, so those are the same only in what the machine keeps. Nothing catches disks that were really swapped.
- *The only gateway's later changes* go with their only copy. That follows from the premise, which is the operator's choice of one copy.

**What does not.**

1. *Three workers or more, of which fewer than three are up.* The bug includes this, and the proof does not. `PanelKeeper` chooses among living workers, so one death among three leaves a single seat that does not bind. To keep three seats while three workers are members would prevent the loss, and still serve without any one gateway and any one worker.
2. *The only gateway, with three workers or more.* Until a worker stops it, a resumed gateway answers from its old catalog and confirms writes on top of it. Those are wrong answers and further losses. A binding panel would refuse both, survive any one worker, and leave the catalog its one copy. It costs a call for each read and a sync for each commit, and a cost is no proof. Here the earlier objection stands.

Both fixes stop the catalog in some runs in which the release serves: with two of three seats down, and in the first case a gateway too. But a binding panel does that already, so the release's whole promise cannot be the premise. A premise that workers may die in turn might excuse the first case, though not the second. That would be a new argument, to be checked in its turn.

**The other 18 open bugs** are no loss and no wrong answer, going by each one's known issue, and by the whole file for the four that come nearest. [A stop during a long check](bugs/stop-during-a-long-check-drops-iterations.md) drops only iterations that were never committed, and can be computed again. The rest refuse, stall, or take time or memory.

## What we built after it

We took the finding, and built both fixes.

**Three seats bind for as long as three workers are members.** A dead worker keeps its seat unless a living one can take it. The price is a stop when a gateway and two of three workers are down, which is half of the cluster.
One case of `AbsentGatewayTest` had demanded the old shrinking. It now removes the first dead worker, and a new case demands the stop and its end.

**The only gateway has a jury of five workers.** Each read and commit waits until three have testified, as they already did twice a second, and have saved what they were shown. So the judging and the recovery are the old ones.
We did not reuse the panel, since Ratis commits alone without any follower's reply to hold back, and a panel whose disks are replaced together would stop for good. Empty and full disks do not vouch, but once all five places have answered, nobody is left to object.
The jury cannot bring the changes back. It keeps the gateway from answering without them.

**With one gateway and at most four workers there is no fix,** by the first argument above. The release serves with any two nodes lost at once, given most gateways, and a reproduction of an older bug demands that with four workers. Two such sides share only the gateway.

A third reader, who had written none of this, accepted that argument and the first fix. They found four faults in our first jury, by reading: an empty disk voted, a restarted juror forgot the entry that it had seen, a failed save counted, and jurors that all moved
to new addresses could never rejoin. All four are mended. The jury is not in the simulation.

### The jury on real processes

A fourth reader ran one dedicated gateway with five or six workers, and compared a table with the inserts that had been confirmed. None was lost or doubled, and no refused one was made. The steps were: two workers killed; three killed, paused or wiped;
an old copy of the gateway while the three that knew better were paused, from which it never answered; all nodes restarted with the workers at new ports; drains down to four; two kinds of recovery; and a cluster of 19a2af73.
One gateway cannot grow to three: the newcomers wait and say why. Three faults showed, and are mended, with tests in `ResumedGatewayTest`.

- **A recovery did not end the stop** if the gateway had been restarted. It takes every member for alive in its first seconds, and so seated the same dead workers again. A jury is now named only once it has answered.
- **Each commit erased the reason for the stop,** and the only gateway commits whenever a change is sent again. Clients then got no reason, and `weft recover` acts only while there is one.
- **Workers that were well were named as absent,** by a round that its caller's deadline had cut short.

The error still begins with "no majority of the gateways answers", before it names the workers. A gateway that starts while its jury is silent refuses connections, and says why only in its log.

## The third reading

The rule is now that a cost in speed or availability is no reason to leave a loss. Only the three premises are.

| Loss | Verdict |
|---|---|
| A resumed gateway beside too few workers | The two runs above are still the same in every bit. No fix |
| An absent gateway has missed a time with fewer than three workers | That time is the case above |
| The only gateway's later changes | They go with their only copy. No fix |
| A gateway and a witness are resumed together | Among three workers, two sides that must both serve share just such a pair, so there is no fix. Among more, larger quorums of witnesses would keep the three premises. They would break a fourth promise, that two gateways serve unless most witnesses are lost. Not built |
| Most gateways are resumed | A panel that binds even while all gateways answer would stop them, and would keep the three premises. It would break a fifth promise, that running gateways which are all present need no worker, since to them a resume is a pause. The control of Q6 demands that. Not built. The first worker that has seen more stops them |
| A resume within 100 ms, and a clone beside one witness | These were costs and oversights, and are [both](bugs/read-missed-a-change-just-after-a-resume.md) [mended](bugs/single-witness-helped-a-gateway-and-its-clone.md) |
| Old disks under most gateways | [Mended](bugs/gateways-served-before-their-workers-came.md) for changes that most workers have saved. If only one has, and it is down, the run is the same as a plain restart with one worker down. We take *serving* to demand that start, unless that worker is the only one |
| All gateways empty, and no worker speaks | That is a first start, in every bit. Only a step by which operators found a cluster would tell them apart, and every documented start lacks one |
| A recovery from a catalog older than the kept files | Nobody knows which old copies exist, so only keeping every file for ever would do, and disks are finite. What is missing had been dropped or replaced by a confirmed change, reads of it fail, and [the operator is asked first](bugs/recovery-from-an-old-disk-names-deleted-files.md). A draining node hands over the copies that it finds (`StoreNodeTest`), and one that has left keeps its own for a day |

Nobody else has checked this table yet.

A gateway that is refused for a missing mount votes while it catches up, as any empty one does, and no longer. Its own disk then counts as an old one (`RefusedGatewayTest`).

## The fourth reading

These were arguments for someone else to check, and [the fifth reading](#the-fifth-reading) does.

**A jury of three** keeps the premises beside the only gateway and three workers, so that case has a fix. It would stop the catalog when two of the three are down.

**Larger quorums.** Serving lets a quorum of *n* seats miss one. Two such quorums share *n* - 2 seats, so they outlast *n* - 3 resumed witnesses, and no rule outlasts more. That is none of three, and two of five. Four of five would thus be a fix, which stops the catalog when a gateway and two witnesses are down, as in one rack.

**Gateways that start together.** Take three gateways and workers V and W. In one run W is down, a change is confirmed, all stop, the gateways are put back, and they start with W. In the other, all stop when the copies were made, and the same nodes start. The runs are the same to those nodes.
A start that tolerates one dead worker serves in both, and so loses the change. P94 demands a start with no worker, where the same pair of runs needs no worker to have been down. So P94 and the defence against old disks under all gateways exclude each other.

**A restart among gateways alone.** A and B must commit when C is cut off, by *serving*, and C hears nothing of it. So a B that was put back beside that C is the same as a sound B beside a C that was cut off while nothing happened. No fix covers that run.
C could vouch for B only if A and B had been unable to commit without C. Then, if C dies just as A returns, two sound gateways stop, against *serving*. A promise that lapses after some seconds escapes this, but rests on the clocks' rates, and covers only a restart that is quicker.

## The fifth reading

By someone who had written none of the above. The two fixes were built, and the two arguments only read.

### A jury of three

**It is in the product, for just three workers.** `JurySimulationTest` gained a kind of schedule in which three workers stay and two come and go, so that the jury changes between three seats, none and five.

| Design | Schedules | Lost a change | Stopped where it must serve |
|---|--:|--:|--:|
| Three seats among three workers, none among four | 70,000, with 131,687 resumes under three seats | 0 | 0, without any one worker, and without a rack that the gateway is not in |
| Three seats among four workers too | 3,000 | 0 | 976, without two of the four |

The second differs by one `limit` in `Jury.smallAmong`. It is not built, since C14's control scores with two of four workers dead, and two such halves share nobody.
Nor is there a jury if two of the three share a rack or a machine that the gateway is not in: the cluster must serve without that pair, and without the third. So a fourth worker takes the protection away, and a fifth brings it back.

On real processes, Q8, Q9 and Q11 hold, and so do Q1, Q4, Q7, H2, C14, B7, B12 and B26, whose only gateway has or passes through three workers. The cost in speed was not measured.
**The price is that two of three workers now stop the catalog.** `ImportWithoutMajorityTest` met it: its set-up paused those two. It now pauses the same two of four nodes in a cluster of three gateways. A second reader found it as strict about imports, but notes that the old test was not wrong: that layout served in 377fade0.

### Larger quorums

**Not in the product.** [The patch](patches/four-witnesses-of-five.patch) asks for all seats but one, and resumes two witnesses with a gateway. Each figure is of 3,000 schedules.

| Quorum of five seats | Forks, with two witnesses resumed | Stops for good beside racks and slow disks | Ordinary schedules that fail |
|---|--:|--:|--:|
| Three | 27 | 0 | 0 |
| Four | 2 | 79 | 0 |

Five seats in three racks put two beside some gateway, so that rack's loss stops the catalog. And even without racks it breaks the promise that a minority of the gateways stops nothing unless *most* witnesses are down too.
We did not find the cause of the last two forks. The patch still lets a panel shrink to three, and leaves the majorities by which a fork is settled and a restart is vouched for.

### Gateways that start together

**Accepted as far as it goes, which is not as far as the bug.** The two runs are the same to the nodes that start, so P94 and the defence exclude each other. With two workers, a start that tolerates a dead one can lose a change.

It does not show that there is no fix with three workers or more. If most of a jury saved each commit, and a cold start heard most of it, one dead worker would stop nothing and the runs would differ. That keeps the three premises. Among three or four workers it breaks the control of Q6, but among five nothing that we know of forbids it, except its cost: a second sync in every commit, and gateways that need workers while all are present. It is a fix that is left to try.
The argument also takes *serving* to demand a start without one worker, although we do not take it to demand a start without one gateway.

### A restart among gateways alone

**Accepted for the run that it names, and rejected for that of H4.** If C was cut off and B then crashed, no rule can serve, so the bug can never be closed wholly.
But in H4, A is killed, B and C commit together, and B is then stopped in order. The argument rules out neither of two fixes for that.

- *A word at an orderly stop,* as [the bug's file](bugs/restart-with-a-gateway-down-stops-the-catalog.md) describes. The two runs are the same only if B goes without telling C.
- *A core while A's port refuses connections.* The objection is that A and B stop if C dies just as A returns. But an A that was dead returns by a restart, and then A and B stop today too: that is this very bug. Only an A that was wrongly taken for dead, as behind a firewall that rejects, makes a new stop.

Neither is built or simulated. So H4 is open with fixes left to try, and has not been shown to be beyond one.

## What is left

We then accepted that a catalog stops when most of its witnesses are lost at once. That removed the fourth and fifth promises above, and [closed](witnesses.md#a-panel-that-always-binds) every shape with three workers or more.
That includes the only gateway beside four workers, or beside three of which two share a rack: a jury of five never spared a rack either. These premises remain.

1. **Serving.** The catalog goes on without any one worker, together with any one of three gateways. Five gateways go on without any two, given their witnesses.
2. **Starting.** Once all gateways are up, a start goes on without any one worker, unless that is the only one.
3. **One gateway** and **replacing**, as at the top.

Each argument gives two runs that are the same in every bit to the nodes that must answer. In one they have missed a confirmed change, and in the other a premise demands that they serve. [The sixth reading](#the-sixth-reading) checks this table, and rejects four of its rows in whole or in part.

| Shape and fault | The two runs | Verdict |
|---|---|---|
| One or three gateways, at most two workers, a resume | The first argument above. With one gateway G, the sides are {G, V} and {G, W} | No fix |
| Five gateways without workers, a resume | {A, B, C} confirm, C is resumed, and {C, D, E} answer. Or C was paused | No fix, by 1. Four of five would be one, and would make five gateways no better than three |
| Five gateways, one or two workers, two resumes | Without E and W, {A, B, C, D, V} confirm. Then {C, D, E, W} must serve, since A and B may fail, unless V is the witness. So a witness must be named, and with V named, {A, B, C, D} confirm without it, and {C, D, E, V} answer | No fix, by 1 |
| At most one worker, most gateways on old disks | The worker is down while a change is confirmed, all stop, and the gateways are put back. Or all stopped when the copies were made | No fix, by 1 |
| Two workers, most gateways on old disks | The same, where W is down for the change and V for the start | No fix, by 1 and 2. **Without 2 there is one:** let each commit reach one of the two, and each start hear both. The usual cluster of five would then need `weft recover` after any loss of power that kills a worker. Not built |
| Copies from a time with fewer than three workers, or such a time since | The gateways know only that time's workers, so this is one of the rows above | No fix |
| Gateways and one of three witnesses forget together | By 1, the change reached only V and W, and only W and X need answer. W has forgotten | No fix. Among five seats, [four of five](#larger-quorums) would outlast two such witnesses, and would let one rack in three stop the catalog. That is a price and no proof |
| Most gateways forget, and all witnesses that saw the change are wiped | No disk has a trace of the change. By *replacing*, a cluster whose witnesses were wiped goes on | No fix |
| The only gateway's later changes | They go with their only copy | No fix. It stops |
| The store's old disks return together | Each holder's disk is replaced in turn, a write is confirmed as *replacing* demands, and all the old disks are put back. Its bytes are then on no running machine | No rule can read them, and none can refuse the write, since a cluster whose disks really died is the same until then. Reads fail, and name the folders that have them |

## The sixth reading

By someone who had written none of the above. **Six rows are accepted, and four have a fix in some shape. [We have since built them](#the-four-fixes).**

*Serving* needs the clause that it had at the top, "also after a gateway has been paused". Without that, nodes that were cut off could refuse a gateway that had been silent, and the first row would have a fix by leases.
With it, the premise is what users are promised. *Starting* is no such promise, but a choice: a start already waits for every gateway, and a stop costs only time.

| Row | Verdict |
|---|---|
| One or three gateways, at most two workers, a resume | **Accepted.** Both sides must serve, and they share only the resumed gateway |
| Five gateways without workers, a resume | **Accepted.** To outlast any two is what five gateways are for |
| Five gateways, one or two workers, two resumes | **Accepted for one worker,** where any four of six must serve, and two such sets share only two. **Rejected for two.** The argument takes for granted that only one is a witness. Let both be, and count five of seven. That serves without any gateway and any worker, and without any two gateways. Two such sets share three nodes, so two may be resumed. The price is a stop without two gateways and either worker, or without one gateway and both |
| At most one worker, most gateways on old disks | **Accepted.** The change must be confirmed without that worker, and then nobody who answers has it |
| Two workers, most gateways on old disks | **Rejected.** The row names the fix itself: each commit reaches one of the two, and a cold start hears both. Any gateway and any worker may still fail together, and an empty worker at a dead one's address ends the stop, as it does for a dead gateway. Only *starting* forbids that. This is the usual cluster of five, so it is the fix to build first |
| Copies from a time with fewer than three workers, or such a time since | **Accepted,** as far as the rows are to which it leads. A copy cannot name workers that came later |
| Gateways and one of three witnesses forget together | **Accepted for three workers. Rejected for more,** as the row nearly says. All but one of four or five seats keeps the premises, and outlasts one or two such witnesses. Its price is a stop that fewer than most of the witnesses can cause |
| Most gateways forget, and all witnesses that saw the change are wiped | **Accepted if no disk has a trace. Rejected if the seats were replaced in turn.** The newcomers have then witnessed later entries, but under their own tokens, so each answers *vacant*. Gateways on old disks are stopped by `Hearing`. Gateways that are all resumed answer from their past until an `Onlooker` speaks, which a running worker does twice a second. `ResumedGatewayTest` now shows that. Workers that have exchanged addresses give the same answer. The fix is that a vacant place says what it has witnessed since, and objects if the log lacks that. It must not count what a node of another cluster has seen |
| The only gateway's later changes | **Accepted.** A witness that kept the content would be a second gateway |
| The store's old disks return together | **Accepted.** Wherever the write is put, that disk may be among those that are taken away, and no sign tells the stand-ins from true replacements before then. More copies do not help. The read fails and names the folders, so no answer is wrong |

## The four fixes

**Every worker now sits, up to six, and one rule covers all sizes.** A majority of the gateways and of the seats is a quorum. A panel of one or two may lack a seat, if at most one gateway is missing too.
That is the old rule for one seat, and for two it gives both "each commit reaches one" and five of seven. A majority of four or six seats is three or four, and two such share two.

### Two workers

The question was where a cold start hears both.

| Option | Verdict |
|---|---|
| In `Hearing`, after the election | Wrong for several gateways. The new leader's first entry has a later term, which covers whatever the late witness has seen. And what an `Onlooker` has saved is up to 2.5 s old |
| In the election, by letting the pair bind while a voter has just started | Misses a leader that kept running. C is cut off, A and B confirm a change and are put back, and C goes on with them in its old term, with no election |
| **In `RejoinRule`, before a restarted gateway votes or acknowledges anything** | Built. If most gateways have not caught up, their bound is provisional until the nodes at both seats have answered |
| Shrink to one binding seat when a worker dies | A start would then not wait for a worker that died long ago. But that seat's death would stop the catalog just after the other had returned, against *serving*. Not built |

The only gateway has no election to guard, and its jurors save each change before it is confirmed. So there `Hearing` does wait for both, and one of two is enough afterwards.

Two things would have become worse. With a gateway and a worker down, a second gateway could no longer have restarted, since only both seats know all commits. So a pair has a *core* too, as a single seat has: what is confirmed without the core has reached both, and either can tell.
And a paused worker now keeps its seat, so beside an absent gateway each read would have waited half a second for its silence. A read now takes a witness that was silent last time for silent until it answers. Elections still wait.

### Four workers or more

Two quorums that each miss *f* of *n* seats share *n* - 2*f*, and outlast one forgetful witness fewer than that.

| Workers | Rule | Stops at so many lost at once | Outlasts so many that forget | Verdict |
|--:|---|--:|--:|---|
| 4 | Two of three, and a spare | 2 seated | 0 | Before |
| 4 | **Three of four** | 2 | 1 | Built |
| 5 | **Three of five** | 3 | 0 | Kept |
| 5 | Four of five, or three of four and a spare | 2 | 2, or 1 | Eight nodes in three racks [would not outlast a rack](#larger-quorums) |
| 6 or more | **Four of six** | 3 | 1 | Built |
| 6 or more | All seats but one | 2 | 2 or more | Would stop at a second death among hundreds |

So no fewer losses stop the catalog than before, though they are now half of the seats. A panel of four or six shrinks once a worker has died and there is no spare, since deaths in turn must not stop it. It is then odd, and covers what an odd one does.
Where a rack would hold half of an even panel, there is a seat fewer. A rack with most of the gateways takes up to twice its share, so two racks get four and two.

### Vacant seats

A node that is called for a seat that it does not remember now answers with the latest entry that it has seen under its own token, and the latest as an `Onlooker`. The second matters where a spare took the seat, and the newcomer never sat. It objects if the log lacks either, and otherwise counts as before.
It settles no fork, since it does not know what the seat had seen. The caller ignores what a node of another cluster has seen.

### The simulation

Four kinds of schedule are new, and each has a control that fails: a cold start that hears no pair, a pair that ends with a worker, vacant seats that tell nothing, and an odd panel beside a forgetful witness (45 of 1,000 schedules).
The first three kinds lost nothing from the start. **The fourth, in which seats are wiped in turn, forked in 4 of 12,000,** and showed two things.

- We had let the next worker be wiped once the last newcomer had seen *anything*. In three schedules that was an entry of a resumed leader's false branch, or an older one, so no disk had a trace of the change. Reading them, we found a real hole beside it: a vacant seat told only the later of its two entries, and a false one could hide the confirmed one. It now tells both.
- In the fourth, all three seats were vacant at once, since the keeper was slow. All gateways then commit with no witness, as they must in order to admit the newcomers. That is a time with fewer than three witnesses, and ends when the keeper has seated them. Until then only the `Onlooker` guards a change, half a second later.

That kind now wipes a worker only once the last has joined and no seat is vacant.

**One of the first 70,000 ordinary schedules stayed stopped** (seed 47393), through a fault of the even panel. A resumed leader had made two branches, and three of six witnesses had seen the shorter. That kept the longer from winning, but a candidate gave way only to a majority. It now gives way when the rest are no majority.
These runs are of the rules as they stand. None lost, forked or misread anything, or stopped without the referee's excuse.

| Kind of schedule | Schedules | Resumes | Old disks | Needed `weft recover` |
|---|--:|--:|--:|--:|
| A minority of the gateways forgets | 70,000 | 188,906 | 278,636 | 103 |
| Most are on old disks, beside two workers | 70,000 | 0 | 1,298,830 | 16,766 |
| Two of five forget, beside two workers | 70,000 | 550,014 | 293,134 | 559 |
| Most forget, with one witness of an even panel | 20,000 | 281,397 | 154,957 | 6,195 |
| Most forget, as seats are replaced in turn | 12,000 | 155,035 | 81,974 | 3,874 |
| Most forget, under a binding panel | 12,000 | 171,965 | 95,969 | 3,958 |
| Racks, slow disks and recoveries | 5,000 | 12,190 | 18,892 | 2 |

The ordinary kind needed a recovery in 69 before. [Even panels explain the rise](#the-seventh-reading). The jury's model gained two jurors and a forgetful one, and ran its usual 300 schedules of each kind.
On three gateways and two workers, the outside checker's rules held through 10 faults and 3,740 statements (seed 6901), among them a kill of all nodes, a split, and an old and an empty disk.

## What is left now

The premises are *serving*, *one gateway* and *replacing*, with what the accepted price leaves of the first. Workers may die in turn until two are left, five workers or more outlast any two at once, and a rack may be lost.
*Starting* is dropped. In each row, two runs are the same to the nodes that must answer. [The seventh reading](#the-seventh-reading) checks the rows.

| Shape and fault | Why there is no fix |
|---|---|
| The rows that [the sixth reading](#the-sixth-reading) accepts | As there. That includes most gateways on old disks beside at most one worker, and one resume among one or three gateways beside two |
| Five gateways, two workers, three resumes | Any gateway and any worker may fail. Two sets that lack such pairs share just three gateways |
| Two workers, of which one is put back or wiped with most gateways | The change must be confirmed without the other, so no node has a trace of it |
| Three or five workers are up, and a witness forgets with the gateways | Three must serve without any one, and five without any two. Two such sides share one worker. Workers that died earlier do not count, so this is also a larger cluster's case at such a time |
| Four workers, and two forget | Two sides that each lack one share two |
| Three racks, and all the witnesses in one forget with the gateways | Two sides that each lack a rack share one. Four workers in three racks are such a case, since some rack has just one |
| Six workers or more, and two witnesses forget | Among six, two sides that each lack two share two. Among more, each further seat would outlast one more. **That is a choice and no proof:** every panel has a size, each seat syncs every commit, and some number of forgetful witnesses defeats any. We chose the number that a machine's snapshot, or that of one rack among six or more, can take back |

## The seventh reading

By someone who had written none of the above. **The rows are accepted up to six workers. The time in which all seats are vacant is a loss that has a fix.**

| Row | Verdict |
|---|---|
| Five gateways, two workers, three resumes | **Accepted.** {A, B, C, D, V} and {B, C, D, E, W} must both serve |
| Two workers, of which one forgets with most gateways | **Accepted.** No node that is left has seen the change |
| Three workers, and a witness forgets too | **Accepted,** also where deaths in turn have left three |
| Five workers, and a witness forgets too | **Accepted on the premise that five outlast any two at once.** That premise is new, and the sixth reading rejected this row without it. But 45dc9e81 kept it, `TrainingPromisesTest` demands it, and a rack among three holds two. A sixth worker closes the gap |
| Four workers, and two forget | **Accepted** |
| Three racks, and one's witnesses forget too | **Accepted** |
| Six workers, and two forget | **Accepted** |
| Seven or more, and two forget | **No proof, as the row says.** Five of seven would outlast two, where there are four racks or more. The same holds at every size, so this stays an assumption |

### While all seats are vacant

**To leave this out of the schedule was not sound.** The node at each vacant seat must answer before such a commit, and saves nothing. If it saved the entry first, the two runs would differ, and no premise would suffer.
So that is the fix: a vacant seat counts only as far as its node has saved. It [was built afterwards](#vacant-seats-save), and is not small. A newcomer knows no cluster until a commit has admitted it, so it must keep an entry under a cluster that it has not joined, and a worker of another cluster must keep none.
The loss needs all seats wiped, a change in the moments before the newcomers are seated, and all gateways forgetting it before an `Onlooker` has seen it. It was an expected failure until then.

The schedule had also been narrowed further than the fork called for, and than the documents then claimed. It was given the second of these rules, and now has the third.

| A worker is wiped once the last has joined, and | Forks in 12,000 |
|---|--:|
| no seat is vacant | 0 |
| some other seat stays filled | 0 |
| with no further condition | 1 (seed 4487) |

### Why more schedules need a recovery

Of the first 30,000 ordinary schedules, 28 needed one before, and 44 do now. Before, each had a wiped seat beside a false branch. Now 34 have that, and ten have no wiped seat. All ten have four or six seats, of which no majority agrees with any gateway's log.
An odd panel cannot split evenly between the two branches of a resumed leader. An even one can, and cannot be overruled, since a change that three of four have confirmed looks the same once one of them has forgotten. So it is the price of outlasting that witness. Nothing was lost in any.

### The changed tests, and real processes

The changed tests of `cluster` are as strict as before. Seeds 37963 and 39535 were dropped because they now need no recovery, and 5486 now stops on two branches, so 4845 was added for a dropped branch.

**One promise broke.** `weft away --rack` [waited for ever](bugs/rack-with-both-witnesses-waited-for-ever.md) for a rack with both of two workers, and `RackRestartTest` failed. The loss of such a rack, or of such a machine, now stops the catalog until one returns. That is the accepted price.

Three gateways and two workers of 45dc9e81 were upgraded, and both workers were seated. They then served without the leader and with either worker paused, and a second gateway restarted meanwhile. The first insert after each pause took 5 s, and later ones 0.3 s at most.
A cold start without one worker waited, named it, and went on when it came. Every read had all confirmed rows.

## Vacant seats save

The node at a vacant seat now does all that a witness does. It promises terms, records entries under the same rules, and syncs before it answers. The token only decides how its agreement counts: never towards a majority, and only where all gateways and all other seats agree too.
So every commit is on most seats, or on the nodes at all of them. The file's format is unchanged.

| Option | Outcome |
|---|---|
| Save entries, but promise nothing | Rejected by reading. A leader of a later term, elected before the commit and then resumed, would write over the entry |
| A second memory for each token that is called | It needs no cluster's name, since a token belongs to one cluster. Rejected by reading: gateways that go back call an older token, and a promise under one token would not bind the node under another |
| One memory, kept under the caller's cluster until the node has joined one | **Chosen.** The file's checksum already covers the cluster's name, so the memory is there after the node joins that cluster, and counts as damaged in any other |

Three things followed.

- **One election may ask one node twice,** while the log has a panel with the vacant seat and another with its successor. The second call would find the term promised, and refuse for ever. A promise now names its election, and the same election gets the same answer, as in Raft.
- **A gateway on an empty disk may not know its cluster.** It takes the name from its replica of the catalog. Before it has that, vacant seats answer it, and save nothing.
- **A worker of another cluster saves nothing,** so in a commit it counts as absent, where it had counted as vacant. If the other seats are no majority, the catalog waits for an empty worker at that address, or for `weft recover`.

The kind of schedule that replaces seats no longer keeps any seat filled. None of these lost, forked or misread anything, or stopped without the referee's excuse, which is unchanged.

| Kind of schedule | Schedules | Wiped workers | Needed `weft recover` |
|---|--:|--:|--:|
| Most forget, as seats are replaced in turn | 12,000 | 39,130 | 3,820 |
| A minority of the gateways forgets | 12,000 | 31,004 | 22 |
| Most forget, under a binding panel | 3,000 | 1,620 | 996 |
| Most forget, with one witness of an even panel | 3,000 | 1,413 | 955 |
| Two of five forget, beside two workers | 3,000 | 8,589 | 22 |
| One of five forgets, beside a sixth vote | 3,000 | 7,500 | 9 |
| Most are on old disks, beside two workers | 1,000 | 0 | 225 |
| Racks, slow disks and recoveries | 3,000 | 7,216 | 0 |

As a control, vacant seats that save nothing forked in 2 of the first 6,000 schedules of the first kind (seeds 1378 and 3205). That is rare, and any change of the messages gives a seed another course. So the order is written out as a test, which forks under that control.
The model has one cluster, so the rules for a cluster's name have only unit tests, and a cold start of real nodes beside three wiped witnesses.

## The eighth reading

By someone who had written none of the above. **The fix is accepted. Reading the protocol showed no lost commit, and no stop that nothing ends.**
A commit without a majority of the seats is now on the nodes at all of them, so every later quorum meets one that has it. The vacant node's token is drawn at its first save, and kept when it is seated, so its promises carry over.
One path would have erased what a newcomer saved: an enrolment before it knows its cluster. It cannot be reached, since a node records its cluster before it asks to be a member.

### On real processes

Three gateways and three workers took changes through every gateway. In each trial all three workers were killed and wiped at once. Except in the second, the next fault came once all newcomers had saved an entry, and before a leader had logged the new panel.

| Next fault | Until the next confirmed change, after the last restart |
|---|--:|
| The leader is killed, and restarted | 4.5 s |
| The third newcomer comes a minute late, until which the catalog waits and names the seats | 2.2 s |
| A newcomer is killed, and restarted | 1.9 s |
| A newcomer is killed, and wiped again | 2.1 s |
| The leader is killed, and wiped | 3.7 s |
| All six are killed, and restarted | 16 s |

After each, three witnesses were seated, and every gateway showed all the confirmed changes that its client had recorded, about 700 in all. None needed `weft recover`. The files showed that newcomers save before they know their cluster.
No gateway was resumed from its memory, so these trials show that the cluster goes on, and only the model shows that the loss is gone.

### The changed tests

They were read, and not run again.

- **The merged kind of schedule** has the wider of the two rules, and the referee's excuse means what it did. It is stricter.
- **Seed 4487** was an expected failure, and any change of the messages gives a seed another course. The written order runs 50 seeds, and demands that a control forks. It is stricter.
- **`WitnessSeatTest`** had demanded that a vacant seat takes nothing, which was the bug. It still demands that for a caller of another cluster or of none.
- **`RackRestartTest`** only gained assertions. `SeatsTest` shows one limit: a rack with two of three seats is refused although a spare elsewhere could take one, since the keeper does not move it. That costs a restart node by node.

### Does each loss that is named have an accepted argument?

**The README's three do, up to six workers. One assumption has none, and one limit of attached files has only a price.**

| Loss | Verdict |
|---|---|
| A resumed gateway, or most on old disks, beside too few workers or witnesses that go back | Accepted in the sixth and seventh readings |
| The same where the witnesses of a change are wiped together | Accepted in the sixth reading, since no disk has a trace. The fix above does not touch it, so the README names wiping again |
| Seven workers or more, of which two witnesses forget with the gateways | **No proof** then. A larger panel would outlast two. Some number defeats every panel, so six seats are a choice. [The proof came later](#seven-workers-or-more) |
| Old disks under all holders of a write, and a missing mount that leaves no note | Accepted in the second and sixth readings |
| A disk that lies about a sync, every copy lost, and `weft recover` | No running node has the bytes. Accepted |
| Another program's commit in Weft's folder | [Accepted](honest-limits-of-tables.md#a-second-readers-verdicts) |
| An attached file without an ETag, replaced by one of the same size and time | **A price, and no proof.** A checksum of its content would tell them apart, for one more read of every file. [Since mended](replaced-files.md) |

## Seven workers or more

This row had only a choice. Here is what holds for **any** protocol. To *forget* is to be resumed from an earlier snapshot, which a node cannot tell from a pause, or to be put back to an old disk where a start needs no more workers than running does.
The gateways forget in every run below, or those that have the change and are not cut off. A worker has a *trace* of a change if its state would differ without it.

**The bound.** If a protocol must serve while any *f* workers are unreachable, and must lose nothing when any *k* forget, then each change has a trace on *f* + *k* + 1 workers before it is confirmed.

*Proof.* Suppose that some change is confirmed with traces on at most *f* + *k*. At that moment cut off *f* of those, delay all messages that are under way, and resume the others and the gateways from snapshots of just before the change.
In a second run no change is sent, the same *f* are cut off, and the same nodes are only paused. Every node that can be reached is the same in both, and so is its clock. They must serve in the second, so they serve in the first, without the change. ∎

Three things follow.

1. **The change must itself be confirmed without any *f*,** so that takes 2*f* + *k* + 1 workers. With *n*, no protocol outlasts *n* - 2*f* that forget. Two of three, three of four, three of five and four of six meet this bound exactly, which `PanelTest` counts out from the product's own rule.
2. **A read must hear *f* + *k* + 1 too.** If it hears fewer, let *f* of those have been cut off during a change, and the rest forget it. No lease can spare this, since a resumed node's lease is as good as a paused one's.
3. **No size of cluster escapes two.** The premise that workers may die in turn demands service as they go, and a worker that is cut off or slow cannot be told from a dead one. So in a cluster of any size, cut off one after another until six are left.
   These must serve without any two, so a change is then confirmed with only four traces. Cut off two of those, let two forget, and it is lost, though every worker is running. **So "two witnesses forget, among seven workers or more" has no fix.** Go on to five, and one suffices, as the rows above say.

**What a larger panel does buy** is the runs in which more than six workers have been reachable throughout. That is a real gain, and the bound gives its least price. Where a rack may be lost, the traces must number *k* + 1 without any one rack.

| Witnesses that may forget | Seats, to serve without any two | Syncs that a commit awaits, and answers that a read does | The same in three racks: seats, and syncs |
|--:|--:|--:|--:|
| 1, as built | 6 | 4 | 6, and 4 |
| 2 | 7 | 5 | 9, and 6 |
| 3 | 8 | 6 | 12, and 8 |
| 395, the most among 400 | 400 | 398 | No rule: 132 is the most |

Each row is defeated by one more, and the last by the restore of a whole site, which leaves no trace. In all rows of the second column three unreachable seats stop the catalog, and so do three of 400 in the last, or any rack.
So the choice is not between a loss and none. Every protocol assumes a bound *k*, and each step up turns some run in which nobody forgets into a stop: with five of seven, four seats no longer serve.
By the third point, no row but the first holds whenever six workers can be reached. So we state that one. To build a later row would narrow the loss and leave an assumption of the same kind, with a larger number and a further condition.

**The other workers narrow what is left.** Each is an `Onlooker`, which sees a change within half a second, and stops gateways that lack it. That makes the loss known, perhaps after some wrong answers, and the bound shows that nothing which a commit does not await can do more.

| Workers that witness | May be unreachable | May forget with the gateways | Defeats it, and every protocol |
|--:|--:|--:|--:|
| 3 | 1 | 0 | 1 |
| 4 | 1 | 1 | 2 |
| 5 | 2 | 0 | 1 |
| 6, also in any larger cluster | 2 | 1 | 2 |

The README and [the assumptions](../docs/guarantees.md#what-weft-assumes) give this bound, and `weft status` now names it for every number of witnesses. It had been silent for four and six.

## An attached file that keeps its size and time

[That is mended](replaced-files.md), by the file's time of change. For a mount that reports none truly, that entry shows that no amount of reading would do.

## The ninth reading

By someone who had written none of the above. **The bound and its three consequences are accepted: no protocol closes this loss, at any size.** The two runs are the same to every node that can be reached, and the four panels meet the bound.
Two things are not proved, and the argument does not claim them.

- **That one forgetful witness is the most that a large cluster could outlast.** Its run first cuts off all but six workers. While seven can be reached, five of seven would outlast two, and on 400 nodes that is nearly always. So the bound proves that some number must be assumed, and the number one stays a choice.
- **That old disks are as hopeless as resumes.** A node knows that it has started. A cold start that heard all six seats would outlast three witnesses on old disks, and be defeated by the fourth. The argument excludes that by its clause that a start needs no more workers than running does.
  That clause is the price that was set when [the panel came to bind](witnesses.md#a-panel-that-always-binds): after a site's loss of power, one dead seat must not need an operator.
