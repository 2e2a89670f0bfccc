# What a deletion in a lake may rest on

**The problem.** An outside check of 377fade0 destroyed tables and backups with one failed request each, and every statement reported success. Each library that we stand on turns some failure into an empty result.

| Library | What it swallows | What we do |
|---|---|---|
| Apache's HTTP client | A connection that ends within the headers | `WholeAnswers` demands a length or chunks |
| Amazon's SDK | No body is a listing's empty last page | `WholeAnswers` demands that a page says so |
| Avro | An `EOFException` is the end of the file | `WholeAvroReader` |
| Iceberg's expiry | A manifest that it cannot read is unused | `Expiry` |
| Iceberg's clean-up after a commit | A manifest that a short list lacks was never committed | The list is refused |
| Iceberg's `dropTableData` | A manifest that it cannot read | Nothing, since fewer files are then deleted |

`StoreFaultsTest` fails each request of each statement in turn, so that the next such place is found without reading for it.

**The unsampled run**, on bb4019ec and a busy machine, passed 39 of its 44 cases and found no fault. Time ran out before the other 5, whose faults have only been sampled: a drop through a service, a drop of a registered table, the search for a registered table's orphans, a listing of Parquet, a drop of Parquet.
It had three parts. The six commands and the first four statements ran in turn, which was too slow, so we ended their node during the fifth. That one and 22 others then ran seven at a time, and those that read other tables ran in turn again.
The last two parts failed 3,209 requests in their finished cases; the first did not count them.

**On 377fade0** the suite's sample failed 8 of 20 cases. Among them were U11 (both expiries lost a manifest), U1 (the drop and the search for orphans of a registered table) and R7 (a cut listing cost a backup its files).

## Expiry

| Weighed, and not built | Why not |
|---|---|
| Iceberg's `ReachableFileCleanup` | It reads lists without their snapshots, so it cannot notice one that ends between blocks. It compares paths as texts, where `s3a://` is not `s3://`, and it frees no file of deletions |
| Failing the statement if the files cannot be read | The snapshots are gone by then, and running it again would free nothing |
| Asserting every reference in every commit | An `INSERT` would be overtaken by any other branch, and `ADD COLUMN` by any write |

A list of manifests has no recorded length. Its snapshot's counts could stand in, but writers keep those by adding and subtracting, and one slip would make a sound table unreadable for good.
So they count only against a list that also lacks manifests. Where those were not counted, that is one that has no block, or whose last record has filled one. Avro's position after its last block is no test by itself either, since it does not count a block without records.

## Which folder a pointer means

[A pointer](iceberg-pointers.md) is filed under a path, which two servers can share, and in which a copy can take a table's place.

| Weighed, and not built | Why not |
|---|---|
| The endpoint in the key | Two addresses of one server would have two pointers, and a drop through one would not be ordered with a commit through the other. Our own tests of late requests reach one server in that way. It also does nothing for a table that is put back |
| Writing a probe through one catalog, and looking for it through the other | A mirror is wanted just when the other server is down |
| Showing a table for as long as its last version is there | A creation during a slow drop would be refused, which works today |

So the evidence is in the folder. A drop leaves a notice there before it moves the pointer, and counts only where that is. A folder of Parquet had one already.
A pointer also records its address, and only there is it proof of a lost commit. One of the data format 3 has none, and is proof everywhere until its table's next commit.

Two servers still share a pointer. If both tables are written at one moment, only the exclusive create orders each one's commits, as between two clusters, and one of two creations of Parquet fails.
