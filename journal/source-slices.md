# Large joins in slices

## The problem

We timed `freight`'s source at 3.8 GB a node, to extrapolate to 100 GB. The time grew about in proportion, but at that size the scan could not have finished. The source joins each shipment
to the aggregate of its readings, so the join holds a row for every shipment. Trino spills a join in as many parts as the node has cores, and each part must then fit in memory.
On two nodes of 1.5 GB, an ordinary query of that source ran out of memory at 24 million shipments. Well before that, spilling took over a third of the scan's time in a profile.

## The options

| Option | For and against |
|---|---|
| Spill in more parts | Every thread keeps a buffer for every part. The spilled rows took 3.5 times the bytes of the tables, which a node with 100 GB may not have room for |
| Draw by a hash of the `id`, below the joins | Joins only the drawn rows, but a row's position needs the count of all rows before it, and counting them is the same join. It would also help new models only |
| Slices by a hash of a column | Needs no statistics, but every slice reads all the tables: about 100 times at 100 GB a node |
| **Slices by ranges of a column** | Tables that were written in that column's order are read about once. Others cost what hashing would |

Only the last was built. A scan already feeds collectors that outlive its query, and they do not care in which order rows come. So a slice is one more query, with a condition
around the source, and no model's bits change.

## Choosing the slices

`SourceSlicer` knows nothing of joins. It plans the source with and without a condition, and compares what the optimizer expects each plan to hold and to read. A condition that cannot pass
through the source saves nothing, and so is not used. Halving stops when a slice fits, or when most of what it holds is common to all slices, as the lanes and customers are.

A condition can turn an outer join into an inner one, and that can change which of [two equal values](equal-values.md) a column shows. Such a column is not used.

Joins were limited to 64 nodes, which on 400 would have made the scan six times as long. A large source may now use all of them. **We have not run that on more than 64 nodes.**

## What it gave

On the same two machines and tables, one run each, the second with the code of aa843da and not recorded in a file, sampling fell from 172 s to 125 s and `CREATE MODEL` from 234 s to 157 s, in eight slices. The two nodes of 1.5 GB
read their 24 million shipments in 16 slices. [The benchmarks](runs-on-real-machines.md#sources-of-plain-columns-and-joins) have the later runs and the extrapolation.

We had expected more. Most of the time goes to cache misses in the joins' hash tables, which slices of hundreds of megabytes do not avoid. A node was also idle for about a third of the
time, since each slice builds before it probes. Two slices at once would fill that.

## Limits

Ranges are now used only where the tables are stored in their order. Other keys, and sources with an `id`, go [another way](drawing-before-the-join.md). The query that finds the commonest values of a category with more than 8,192 of them runs whole.
