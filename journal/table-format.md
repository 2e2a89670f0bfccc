# The table format

**The problem.** The user has 40 TB, which is hundreds of thousands of files, and several gateways append to one table
at once. A commit must be one small record in the Raft log, an append must not rewrite the list of files, and a lookup
must not read it.

## What we chose

- A table's record names its columns and a few dozen **roots**. Each root is a tree of immutable manifests with up to 512
  entries each. An entry has the same shape for a file and for a manifest: rows, bytes, a range of buckets and each
  column's bounds. So one filter prunes at every level, and a million files are three levels deep.
- **An append adds one root.** Its files and manifests are written before the commit, so losing a race to another gateway
  costs one more round in the log and no writing. When eight roots are of about the same size, the next commit merges
  them. If a rival has changed one of the eight, the merger is dropped and the commit goes ahead without it.
- **Partition values are not stored.** A file holds one partition, so its bounds are its partition values. That removed a
  concept, and made it harmless for two partitions to share a file.
- **Bounds are bytes that sort as the values do**, so manifests are merged without knowing any types. NaN removes a
  file's bounds, the two zeros are widened to cover each other, and long text is cut to 48 bytes, rounding the upper bound up.
- **DELETE and UPDATE copy the file.** Scans, which are most of the load, then have nothing to merge. A change conflicts
  exactly when a file that it removes is gone, which the commit finds by counting files.
- **Distinct values** are a 1,024-bucket HyperLogLog per column and root. The optimizer is given figures for the files that
  survive pruning, or else a lookup in a huge table would be planned as a huge query.
- **Types that Parquet lacks** are stored as the number or bytes that hold them in memory. Other tools will see a
  `TIMESTAMP WITH TIME ZONE` as a packed integer; the alternative loses the zone.

## Considered, and not built

| Option | Why not |
|---|---|
| Iceberg or Delta through Trino's connectors | They expect an object store with paths and listing. Our store finds live files by following manifests, and scans must run where a copy lies |
| A flat list of manifests, never merged | The record grows with every `INSERT` |
| One tree with a single root | Every append rewrites a path inside the commit's retry loop, with synced writes in it |
| Deletion vectors | Cheaper small changes, but a cost in every scan. Worth adding if single-row changes become common |

None of these was measured.

## Where rows are written

Rows of a table with no layout are written by the node that produced them, with no shuffle. Trino's default starts with
one writer and adds at most one every 200 ms, which would take over a minute to reach 400 nodes. The price is that a small
result from a wide scan makes many small files. So a file's copy group is chosen only when its first bytes leave the
Parquet writer: by then we know if it is under 1 MB, and all such files of a table go to one group.

Partitioned tables are shuffled by partition. A writer keeps plain rows for each partition, and opens a Parquet writer,
which is costly in memory, only past 256 KB. When its memory is used up it finishes the largest file.

## Figures

Four nodes with one core and a 1 GB heap each, on loopback, three copies, on a machine that was busy with other work
(load 35 to 55 on 32 cores). One run each. The table is TPC-H's `lineitem` at scale 1: 6,001,215 rows, 207 MB stored.

| | |
|---|---|
| Generate and store it, on cold nodes | 13.9 s |
| Copy it into 2,526 daily partitions | 32 s, 4,549 files |
| Count one day of that copy; count all of it | 0.27 s; 2.7 s |
| `UPDATE` of 6,081 rows spread over all its files | 8.7 s |

`MillionFilesTest` commits a million synthetic entries, then looks up and updates a row across a restart.

## Vectors

Storing the training benchmark's table, which is nearly all one `ARRAY(REAL)`, was slow. Two thirds of the profile's
samples were in Parquet's list writer, which emits a float a byte at a time. We tried storing such a column as one
string of floats per row. For 1.2 GB on the same four nodes (load about 100; one run each):

| | As a list | Packed |
|---|---|---|
| Generate and store | 7.2 s | 5.4 s |
| User CPU of one worker for that | 6.0 s | 3.8 s |
| Scan the vectors | 3.6 s | 1.1 s |

We did not keep it. Other tools would see only bytes, `VectorPages` speeds up reading ordinary lists instead, and the
saving is about 7 s of CPU per GB, where 25 real one-core machines took 240 s for a GB each. We suspected the network and the disks.
The [cause](executor.md#wrong-guesses) was that most of those nodes could not run queries yet; four workers later stored [6 GB each in 257 s](runs-on-real-machines.md#a-source-larger-than-memory).

Since then these columns have [a writer of their own, and a hidden column of hashes](feed.md#drawing-rows-without-reading-them).
They are still ordinary lists.

A wrong guess: each writer first sent all but its first file to a random copy
group, in case it was the only writer. That is three transfers instead of two for nearly every byte of a large load. It
now does so only after 2 GB.

## A footer too large to read

Files used to end at 128 MB of data and nowhere else, and we read them with Trino's default limits. But the footer grows with
row groups times columns, by up to 4 KB each, however little they hold. Three million rows with 300 text columns, nearly all NULL,
made a file of 42 MB of which 27 MB were footer. The write was confirmed, and every read of the table then failed at Trino's
limit of 15 MB. We found it by asking what the reader refuses that the writer allows. The reader now has no such limits, so
that file can be read, and a file ends at 8,192 column chunks, so that a footer stays under about 35 MB.

## Known weaknesses

- Buckets prune, but joins do not yet use them to avoid a shuffle.
- Distinct counts do not fall after a `DELETE`; they are only capped by the row count and the bounds.
- The gateway holds all the entries of one statement in memory while it commits.
