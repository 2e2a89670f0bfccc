# Recovering the catalog under running workers

## The problem

`weft recover` may give up changes. Everything else assumed that a revision means the same on every node, for ever. Reading
the code showed that a worker which kept running could then write to a copy group that the catalog had lost. At first we
only told operators to stop the workers.

`RecoveryTest` stops one gateway, commits 100 changes and a copy group without it, wipes the other two, and recovers. It
showed more than we had foreseen:

- The gateways were at revision 14 and a worker beyond 110, so the worker ignored all news. Even its linearizable reads
  returned a lost change.
- A transaction made from the lost history was accepted.
- A lease from before the loss could commit a file of the lost group.
- A file written and committed *after* the recovery could not be read from a gateway.

Job attempts would have been used twice, too.

## Options

We built only the last.

| Option | Against |
|---|---|
| Workers restart when they see a lower revision | The revision catches up, and a paused worker never sees it lower |
| The command commits a new generation once the gateways are up | Others can commit first, and a crash in between loses the generation |
| **The recovery raises Raft's term, and revisions follow the term** | Revisions, job ids and attempts become 16-digit numbers |

A forced gateway already refused to help any leader below some term. It now puts that term at the start of the next
*lineage*, the upper 32 bits. The state machine moves its revision there at the first entry of such a term. So there is no
moment at which the recovered catalog serves under the old numbers, and no format had to change.

The rest is a comparison of two numbers in each place: a worker's copy from an earlier lineage is fetched afresh; a
transaction from one is too old to judge; a lease from one cannot commit; a node takes a file only with a view from the
lineage of the file's lease; and a job's next attempt leaps too.

A second recovery could lose the first, and choose the same lineage again. So the lineage is also at least the number of
minutes since 2026.

## Moves that were lost

Someone reading the code saw later that a lost change may have moved a copy group. The recovered catalog then names holders that have
deleted their copies, and the real holders delete theirs as strays. Three cases in `StoreNodeTest` put a group's entry back
and begin a lineage; in each the file could no longer be read.

Sparing every stray from an earlier lineage would leak disk for ever, and still not make the files readable. Having readers ask
all nodes would be a second way to find a file, for every miss. We built neither. Instead a node spares such a stray only
while the group's holders have not shown that they have every live file, and reports it. The collector adds the node to the
group as a holder that is leaving, and from there on it is an ordinary move. It needs no record of the recovery, so it also
works for a node that comes back much later. It has since become [the rule for every stray](copy-placement.md#moving-a-group).

Once, by hand, we began lineages at random in 600 schedules of the store's simulation, losing no changes. All but one lost
nothing and left no stray. That one fails without this change too: both staying copies of a file rotted unnoticed while the
third holder drained. It has since been [mended](copy-placement.md#moving-a-group).

## Tested, and not

All five cases of `RecoveryTest` failed before the change. Once, by hand, we also recovered five real processes while a job
was training, after losing one of its attempts. It went on to the same fingerprint as a run without faults.

The simulations have no Raft, and so no forced recovery. `weft faults` had none at the time, and has since
[gained two kinds](fault-campaign.md#the-second-extension), `recover` and `recover-behind`.
