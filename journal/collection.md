# Collecting files without ever taking one that is needed

## The problem

A node with an 8 GB disk may write a model version every minute, so garbage must go within seconds. Yet a file that no
catalog entry names may be about to be committed, or may be under a reader on any gateway. And the rule cannot rest on
time: a process can pause for minutes between any two instructions.

## Options

None of the rejected ones was built; they fail on paper.

| Option | Why not |
|---|---|
| Delete what has been unreferenced for an hour | An hour of versions fills the disk, and a longer query still loses its files |
| Record each reader in the catalog | Two log writes for every statement |
| Keep everything since the oldest reader's revision | One long query keeps every model version written meanwhile |
| Count references in the catalog | A million files in the log, and a dead writer's files are never counted |
| **Leases in the catalog, pins in memory, and a collector that marks** | Chosen |

## The rule

Every two seconds the collector (`StoreMaintenance`), on the leading gateway, takes a linearizable snapshot at some revision R, asks every node
with pins for their roots, and follows manifests from all the roots. A file is garbage if it was not reached, and its
lease had begun and ended by R. A file's id carries its lease's number, so each node can apply this to its own disk.

**Garbage stays garbage.** A commit can name a file in only three ways.

1. Under the file's lease, which the commit requires to be present. It has ended.
2. From another entry, which the commit requires to be unchanged. By induction, no entry from R on has the file.
3. From a pinned snapshot, with `PinnedSnapshot.guard`. That opens a lease which the commit requires, and the pin is
   reported, even after it is closed, until the collector's own snapshot lacks that lease. So either the collector saw the
   pin, or its snapshot has the commit.

**No reader is missed.** A node that pins has one lease for all its pins, and the collector collects nothing unless the
owner of each such lease has answered. A pin is granted only if its snapshot contains that lease, and is no older than
the last R that the node answered. So a pin that the collector did not hear of is at R or later, where no entry has the file.

Time decides only when to end a silent node's leases, after a minute. That is a commit like any other: the node's later
commits fail their condition, and its readers get an error.

Two collectors at once do no harm, since what is garbage at one revision is garbage at all later ones. The exception is
that a node also deletes live files of groups it does not belong to, and it may have joined one since. So it refuses an
order older than the last it obeyed, or than the catalog was when it started.

If a manifest cannot be read, its children are unknown. Stopping would let one lost file fill every disk, so the collector
spares only the files of leases that had begun when the entry that names it was written.

## Cost

Manifests never change, so the collector keeps reference counts and a round costs as much as has changed. Each node holds
the list of live files of its own groups and is sent the difference; a round without changes is one call to each node.
The same list tells the node what it lacks, so repair needs no protocol of its own. The price is memory in proportion
to the number of files, on the collector and on their holders.

## How it is tested

`StoreSimulationTest` runs the real store on a fake clock, network and disk, with writers, readers and restorers on every
node, and fourteen kinds of fault. A watcher checks all along that every file that is committed, pinned or under a lease
has a good, synced copy where readers would look. After the faults end, every disk must hold exactly what it should.

10,000 schedules pass, with 567,984 committed writes, 4,280,762 verified reads and about 351,000 faults. The one bug that it
found is told in [copy-placement.md](copy-placement.md).

To see that the simulation can fail, we removed one safeguard at a time.

| Safeguard removed | Schedules that fail, of 300 |
|---|---|
| Syncing a received copy | 300 |
| Syncing the directory | 300 |
| Sparing leases that began after R | 208 |
| Waiting for every node with pins | 155 |
| Checking chunks on a read | 141 |
| Reporting a guarded pin after it is closed | 11 |
| Moving uncommitted files with their group | 6 |
| Refusing a pin older than the last R | 2 |
| Refusing a write to a group that has moved | 0 |
| Refusing an old order to sweep | 0 |
| Sparing what an unreadable manifest may list | 0 |

The last three guard against coincidences too rare for 300 schedules, so each has a test that arranges it, in
`StoreNodeTest` and `SweeperTest`, and that fails without it.

## What only reading found

The simulation never puts a lost disk back, never cancels a drain, and never fails a call half way. A later reading of the
code found one bug behind each of those gaps. Each now has a test that failed first.

- **Disks that come back.** When nodes start without their disks, new ids displace the old. If a manifest was out of reach too, a
  new collector saw no file in its children's group, and no member to wait for, so it dropped the group. The disks then came
  back and deleted the only copies as strays. While any file may be unlisted, a group now changes only on the report of a
  holder that had all of it.
- **A cancelled drain.** Every change to a group was conditional, but removing the drained node was not. It now is.
- **Half an edit.** A failed edit left a node's list emptied under its old stamp, and a delayed order could sweep by it.

## Four more kinds of fault

The simulation has since gained drains that must wait for another machine, disks that die under a living process, and disks
that are all mislaid while clients write. After the faults it also checks that every file spans the racks.

| Fix removed | Schedules that fail, of 60 |
|---|---|
| Keeping new files from depending on stand-ins | 39 |
| Writing to a draining machine that is one of two | 25 |
| Giving up a holder whose disk takes no copies | 9 |
| Moving a group that lies in one rack | 8 |

A first run of 10,000 new schedules found two more bugs, which `RegroupingTest` now has a line for. A move between racks could
take away a file's one copy that was not on a stand-in, and a spare holder waited for ever beside a dead disk.

At b5de7c34, 10,000 more new schedules pass: seeds 8,000,000 to 8,009,999, with 515,867 committed writes, 4,048,276 verified reads and 255,643 faults.
The table above was measured a few commits earlier, at 65bbcc7e. The simulation writes no manifest with an excerpt, and never returns disks that were replaced in turn; `StoreNodeTest` does both.

## What is kept although no table names it

A file that nothing needs is to be deleted within seconds. Three kinds are kept for longer, because something may yet need them, and deleting a needed file cannot be undone.

| Kept | Needed by | Until | Could it be less? |
|---|---|---|---|
| Files from before a gateway went down | That gateway's catalog, [if a recovery goes on from it](bugs/recover-found-its-files-collected.md) | It is back, replaced or drained | The files that an operator would drop for room are the very ones that its catalog names. Letting a full disk delete them would bring the bug back |
| Files from before a lost manifest | That manifest, if its disk returns | What names it is dropped or has expired | Nobody knows what it lists |
| Small files from before a gap in a history | [The lost manifest that fills the gap](bugs/gap-in-a-history-outlasts-the-return-of-its-disks.md) | The manifest is back, or the model is dropped | Only by a list of them in the catalog |

The first is [an open bug](bugs/drop-frees-nothing-while-a-gateway-is-down.md), and a real loss against earlier releases, where deletion went on in full a minute after a gateway fell silent. On a full disk, a drop now frees nothing until that gateway has been dealt with, and `weft status` says so.
None of the three keeps a file that is written afterwards, except that each new leader also keeps those that exist when it begins.
