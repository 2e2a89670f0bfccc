# Keeping what was drawn

## The problem

A scan left its rows in the nodes' temporary files until its end, and the spool then hung on a lease of the leader's process. So any lost node began the scan again, and any new leader drew the spool again.
Under a rolling restart, a scan of 19 s began six times in 166 s and never ended. On 400 nodes such a restart lasts four hours, and one read of 40 TB takes 500 s or more.

## What a piece is

A scan is a row of *units*, and each row of the source is in exactly one. A *piece* is what the nodes' collectors hold after some consecutive units, saved as one file for each node. Collectors add up in any order, so a piece needs no meaning of its own.

| Units | When |
|---|---|
| Slices by ranges of a column | The joins do not fit in memory, as before. Now also if files cannot be shared out, and the slices read no more than the whole |
| Shares of the files of some tables | Each result row comes from one row of those tables, and what every share reads again adds under a tenth |
| The rows that repeat, to be numbered | After the others, if any repeat. These read a whole slice, since they must see all copies |

`DivisibleTables` finds those tables in the plan, by a short list of operators that are safe. A table that is also read on the other side of a join, or below any other operator, is not divided. A file's share follows from its checksum, so
it is the same on any nodes, and a filter that leaves only last month's files still fills every share evenly. Tables of up to 2,048 files have their files cut into stripes, so that each node has work in each share.

The number of units follows from what `CREATE MODEL` took, at 4 s each and 32 at most. That overestimates a scan that reads few vectors or one month, so a piece that ends early makes the next up to eight times as long. Time decides only the pieces, and never a batch.
A scan of one unit, and one that belongs to no job, runs as before.

## Options

Only the last was built. The others were dropped by arithmetic, for 400 nodes and 32 pieces.

| Option | Why not |
|---|---|
| Let `weft away` wait for the whole scan | 400 stops would wait 500 s each, and a kill would still cost all |
| Repeat only a dead node's splits | The best for a plain table. But behind a join no row belongs to a split, and a failed query leaves unknown parts of splits in the other nodes' collectors |
| Let the pieces be the spool | 12,800 files of up to 4,096 offsets are an index of 400 MB on every node, and a segment would be 12,800 reads of 2.5 kB |
| A record in the catalog for each piece, or a list of each piece's files | 12,800 references, or 300,000 |
| A field in the job's own record | Every piece would conflict with opening an attempt, which is planned at the same time |
| **Save the collectors; at the end, well nodes load all pieces and go on as before** | Counting, dealing, sealing and reading stay as they were, and the index is no larger |

The price is that drawn rows are written twice, and that the last step is repeated whole after a fault. That step reads no source.

## Records and leases

`JobDrawings` is one record for each job, with a name and a file for each scan under way, each spool, and the held-out rows: about 100 bytes each. A scan's file is a manifest of its plan and of a manifest for each piece. The record is written only while the job's is active and unchanged.
`Jobs.end` deletes it without a condition, which also takes a piece that was committed after the ending's snapshot. A new manifest is recorded only if the one that it extends is still there, so two leaders cannot name files that the other has let go.
Pieces have two copies. One that cannot be read is dropped and read again, and never counts as a lost table.

A draw's window rests on a guess at the rows and on the time left, so a new leader would plan another. It therefore takes the draw that has pieces, unless that skips a count which only the old leader had. A kept spool carries those counts.

The search for repeated hashes was a query over the whole source, run again for each range that fitted in memory. No share of files could divide it. It is now a scan that shelves hashes, and its buckets are counted as a draw's are.

`weft away` waits until a node's rows are stored. Each try of a scan moves rows, so no standstill showed; three tries in a row that keep nothing now count as a stall.

## What it gave

B201 and B202 hold: an announced stop in the midst of a sliced join costs no second scan, and a change of leader stops a job for 3 s and reads nothing. A holdout without an `id` reads 20 million rows 4.4 times, where it read them 11.2 times.

One run each, of a plain table of 8 million rows with a slow expression, on four workers that shared seven very busy cores:

| | The job took | |
|---|--:|---|
| Quiet, on nodes that had just fitted the model | 53 s | Its scan took 51 s |
| A worker is killed after 37 s | 44 s | Eight of nine parts were kept, and the rest took 5.6 s |
| Three workers are restarted in turn, with `weft away` | 90 s | Its scan took 71 s, and nothing was read twice. The job's time includes waiting for the last restart |

The scan under restarts took 1.4 times the quiet one, with a quarter of the nodes away and each start on the same cores. But the second job shows that a warm scan takes under 44 s, and against that the ratio is 1.6 or more.
We have not measured what the second writing costs a quiet scan that draws most of its source.

## Tried by someone who did not write it

Six nodes that read in eight pieces were compared with two that read whole. Fingerprints, held-out losses and counts of rows were equal in every case.

- 23 sources: a table beside its own count or maximum, joined with itself, its view or its older version, unions, semi, anti and outer joins, `UNNEST`, `LIMIT`, a window, attached folders, repeated rows and ids, and three kinds of holdout. Twelve were read in pieces.
- Three jobs at once, one of them a search, while a worker and then the leader were killed. Another job ran while the leader's rack was restarted and its table was rewritten.
- After a stop and after a failure in mid-scan, the pieces were deleted. Only version 0 stayed.
- Both copies of a piece were deleted. The job read that part again, but [the piece was listed as lost data](bugs/lost-piece-passed-for-lost-data.md).

A plan that differs between the estimate and the run does no harm by itself: that the shares add up is a property of the query, which any correct plan keeps.

One run each, of 12 million rows with a slow expression, on six nodes that shared seven very busy cores. The pieces had their natural number. The bytes are the sum over `system.runtime.tasks`, read every 1.5 s, so a little may be missing.

| Source | Quiet | With announced restarts | Restarts within the job |
|---|--:|--:|---|
| Plain | 37 s, 151 MB | 45 s, 184 MB | The leader |
| Joined with a small table | 30 s, 150 MB | 36 s, 149 MB | The leader |

An absent leader hands over without waiting for its piece, so that one may be read twice. A restart took about as long as a scan here, so these are not yet figures for a rolling one.

## What is left

- Nothing ran on more than five nodes.
- A source that can be neither shared out nor sliced is one unit: an aggregation by scattered text keys, say, or an attached table with no ordered key. An announced stop waits for it, and a kill repeats it.
- A kill repeats a whole piece, which is a thirty-second of a long scan, and not just the dead node's part.
- `CREATE MODEL` on all rows, `training_batch`, the checks of `holdout_rows = 0`, and the check for a constant that ends a job without a holdout keep nothing.
- Pieces and spools are now named by the catalog. If both copies of one are lost, the store's own count in `system.copy_groups` may include it until the job has dropped it.

## How the next steps would build on it

**One pass** has since been [built](one-pass.md).

**Drawing before the join.** Where the `id` comes from one table, a first scan of that table, in shares of files, chooses the ids. Its result is kept under a name, as the repeated hashes are. The join then has a small side, so `DivisibleTables` shares out the large one.
An aggregation by the `id` needs the shares' partial rows brought together, which is what a gather does. Where keys are scattered, partition once: units of files shelve their rows by bucket, and a second scan's units are the buckets.

**Drawing by class** has been [built](drawing-by-class.md) too.

## A test that one pass had left without pieces

`KeptSamplesTest` waits for two of a job's scans, kills a node, waits for two more, and kills the leader. With one pass the job had only four, so the test failed once under load, waiting for a fifth. Its logs were gone.
Someone who had not written the change forced such a late kill: the job ended by itself with the right result, one scan short of what the test waited for. The test now has eight pieces, so the leader dies in mid-scan again, and that reader found it as strict.
It would still have missed its moment if seven pieces were done before the first kill.

So a scan can now be held: with `weft.scan-holds`, a piece is read but not kept while a file has its number. The test holds the third piece until the worker is dead, and the last until the leader is. Its workload and the moments
of its kills are as they were, and it now demands that the *new* leader goes on from the pieces. Holding before a piece is read would have been simpler, but a kill would then never strike a running query.

## Statements keep their pieces too

The count for `FOR n EPOCHS` and the scans of `CREATE MODEL` had no job to keep pieces under. Each fault began them again, and the third failed the statement, so a night that is scheduled in epochs would be skipped during any rolling restart that is not announced.
`StatementDrawings` holds the names in the statement's memory and the files under one lease, and tries again for as long as a try keeps something. A record in the catalog would outlast the gateway, but the statement does not, and something would have to delete it.

A fit keeps only the stages of a sample. A profile cannot be saved as a draw can, and a fit to all rows still begins again.

## Does the simulation see a wrong sample?

It has faults during sampling, through the real `KeptPieces` and `JobDrawings`, and checks every version against a quiet run's. But no planted bug showed that this check bites. One now does: a scan that goes on from another driver's
pieces leaves one out, and is caught as a version with other bits. The simulation has no SQL engine, so stages and the dealing of copies meet faults only in `KeptScansTest`, `StagedSourcesTest` and `KeptSamplesTest`.

## A second reading of the holds

**The test was not quite as strict, and now is.** It had come to count the scans from before `CREATE MODEL`, whose own scan is listed on every gateway. So that scan passed for a piece, and the worker could die one piece early, before any was kept.
It now counts from after that statement, as it used to. The holds only rule out kills that came too late, and the demand that the new leader goes on is stricter than before.

**The hook is accepted.** Without the property it costs one test of a constant for each piece, and only whoever starts the JVM can set it, as with `weft.scan-pieces`. It delays a piece and changes no row.
