# An account of the fixes

After ad0d0f4c we added no feature and did no work on speed. An outside check had left 162 reproductions of bugs, and mending those led to many more. This page says where that ended.
[The index](bugs/README.md) has every bug, and [the checks](promise-checks.md) every run.

| Class | Fixed | Open |
|---|--:|--:|
| Confirmed data lost | 83 | 5 |
| A wrong answer | 135 | 2 |
| A security hole | 33 | 1 |
| A node that ends, or grows without a bound | 26 | 0 |
| Something that never ends | 44 | 3 |
| Any other broken promise | 151 | 17 |
| **All** | **472** | **28** |

Each fix has a test, and someone who did not write it has looked for a way to break it, though often only by reading. Some thirty files say that a test of theirs was not run without the fix.

## The search had not run dry

Every fresh search found something, the last one too, so **there are surely more.** The last testers, and those who then attacked the fixes, found over forty bugs in two hours, and two of them are still open.
Most needed no fault. Five lost data, all through a catalog service, which nobody had tested before; Glue has still met only a stand-in, and a Hive metastore nothing at all. Of the wrong answers, the worst was [a source whose scans broke ties differently](bugs/scans-of-a-source-broke-ties-differently.md).
Five of the last fixes each caused a new fault, which a second tester found and we mended. The rights to a model's source gave way to four testers in a row, and [one hole there is open](bugs/revoked-owner-reads-keys-after-one-more-run.md).
In the same time, no kill, pause, cut or lost disk on real processes cost a confirmed row or version of Weft's own.

## What can still lose data or give a wrong answer

| Bug | What was tried |
|---|---|
| [A gateway that is resumed from a snapshot of its memory](bugs/gateway-resumed-from-memory-forgets-commits.md) | The gateways cannot tell it from a pause. A worker that saw the change shows it up; a narrower gap is possible, and was not built |
| [A recovery from an old or damaged disk](bugs/recovery-from-an-old-disk-names-deleted-files.md) | To be ready for it, no file could ever be deleted. A recovery now prefers a whole catalog |
| [Disks that were replaced in turn, and return together](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md) | The only copies are then on folders that no node runs. The cluster names those, and takes the files back from any one |
| [Another table's data in an Iceberg table's folder](bugs/lodger-outside-the-catalog-is-not-seen.md) | Fixed for a drop, and wherever the catalog lists that table. Otherwise a search for orphans cannot tell its files from those of a failed write |
| [Copies that all go bad just after a drain has checked them](bugs/drain-trusts-copies-that-went-bad-after-their-check.md) | Any check can be followed by such faults. It takes two if the drain leaves two machines, and was seen once in 10,000 simulated schedules |
| [CSV without a header](bugs/csv-cannot-show-that-it-has-a-header.md) | The same bytes can mean either. The doubt was narrowed to first rows of plain words |
| [A service's table that is attached by its folder](bugs/folder-shows-a-version-that-its-service-never-committed.md) | The folder does not show whether its last version was committed. The only cure is to refuse all such tables |

For none of these do we know a complete fix, short of taking a feature away.

Besides them and the hole, 20 bugs cost time, space or availability, and the [known issues](../README.md#known-issues) say what to do about each. For about half of them no fix was tried, for want of time or of real machines to tune one on; their files say which.
One is an outside reproduction that we left on purpose: [a gateway that restarts while another is down](bugs/restart-with-a-gateway-down-stops-the-catalog.md) waits, since it might have an old disk.

A fix does not repair what its bug had already stored. [The page on upgrading](../docs/upgrading.md) says which tables to check, and which models to create again.

## What the fixes cost

The main benchmark became 8 to 12% slower in two measurements, and the analysts' job 15% in one; we have not found out why. Stored data and the protocols have new versions, so all nodes upgrade together, and there is no way back but a backup.
Several states that used to go on and risk data now stop and wait for an operator. A commit to an attached catalog that gets no answer keeps its user from settling for 15 minutes, and a drop through a catalog service reads the description of all its tables. [The same page](the-fixes.md#what-they-cost-in-speed) lists every cost.

## What was never shown

The night of two hours [has not passed](testing.md#a-long-night). In the last one the weights and all answers were right through 29 faults, but one gateway's memory grew by more than is allowed.
The fixed system has run on one machine only, with up to 28 nodes as separate processes. Nothing has run on 1,000 machines or on the cluster of the brief, and the suite has not run whole on two cores.

## What they cost in speed

Few of the costs in speed were measured. Those without a figure were not.

| Speed | |
|---|---|
| Training on eight nodes of one core (`desk`) | **8 to 12% slower:** 1,316 samples a second at a77b0936 against 1,490, and later 1,607 at c4f6eefd against 1,749. We have not found out why |
| Training in the benchmark `analysts`, without queries | 15% slower: 4,441 against 5,254 |
| Lookups in that benchmark | As fast without training. Beside it their p99 was 1.5 s against 1.0 s in the median of three runs, whose ranges overlap |
| Matrix products, on nodes of one or two cores | [Up to about 4% slower](bugs/one-function-froze-the-node.md) |
| Training's rows and scoring's weights | [Lie in ordinary pages](bugs/resident-memory-creeps-through-a-night.md), where some lay in huge ones |
| Queries, while a node's heap is over 60% full and for a minute after | A filter is 15% slower, and a `LIKE` 40% |
| A commit on the only gateway | Two syncs in place of one |
| A gateway's start | Reads its log twice, and writes its image anew. It then reads up to 2 MB a second of its own files |
| A job with a holdout | First scans its source for repeated rows, several times if it is very large. If it has any, each later scan reads it twice |
| Spills, and vectors that are paged to disk | Are copied and checked as they are read |
| `ln`, `exp`, `sin` and their like | Use slower routines |
| `NOT IN`, `ANY` and `ALL` over rows or arrays | [May compare all pairs](../docs/tables.md#statements) |
| Joins on doubles, on timestamps with zones, and of `CHAR` to `VARCHAR` | Skip fewer files |
| `<`, `>` and `BETWEEN` on a text that is cast to a date | Skip no files by their statistics |
| `CAST(json_parse(...) AS ...)` to maps, rows or JSON | Parses the text twice |
| Fractions in JSON | Are parsed twice, and a path computes with them as decimals |
| A window's `RANGE` with an offset | Computes each bound in a lambda, and looks for NULL before each comparison |
| `FETCH ... WITH TIES` | Sorts its result once more, and all rows if it has an `OFFSET` |
| `remove_orphan_files` | Reads the description of every table in the catalog, and is refused if one writes into the folder or cannot be read. A drop through a catalog service leaves what failed writes left |
| Products and quotients of wide decimals | Are estimated in doubles first |
| Reading an attached folder | Reads every footer once, and pages that have checksums twice |
| Writing to an attached catalog | Syncs each file in a shared folder, looks each up, and makes two commits in the cluster's catalog |
