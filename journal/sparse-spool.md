# A spool as small as its rows, and one scan for every pass

**Problem.** The spool held each example as dense floats, and each pass dealt the rows to new segments. A table of 33 MB with two text
columns wrote 7.4 GB for one pass. A job on a table of 0.5 MB with one bag spent 11 of its 21 seconds in three scans, because 100,000 rows of
8 kB counted as a large source.

All figures here are from one machine at a load of 30 to 80 on 24 cores. We therefore went by processor time, from a sampling profiler.

## The record

A category is now its position, a bag its terms, and a time its number of days, from which the reader computes the waves. `freight`'s 4.95 million
rows of 19 columns take 302 MB, or 61 bytes each, where dense floats and the old header would have taken about 450.

- *Compressing the dense records* was the least code, and was dropped on paper. It would still encode, copy and compress 8 kB for each row.
- *Spooling the raw columns* as Parquet would leave the encoding to every reader, in every pass.
- *Storing a time's seven inputs* takes 3.5 times the column. Computing them on reading costs about 0.2 microseconds an example on each node in `freight`, a quarter
  of its feed thread's time and under 1% of the job's.

A record keeps its 8-byte hash, since the order within a segment is that of the hashes. So a row of under 10 bytes takes more than twice its size.

## The order

For new models a row stays in its segment, and only the order within each segment is new in each pass. A spool of all segments then serves
every pass. `freight` scans once, where it would have scanned for every 2 GB of dense floats. The price is that the same quarter of a million rows stay
neighbours, which we did not measure. They are a uniform sample, and are mixed anew each time.

Visiting the segments in a new order too would need every segment's count from every node: a million counts each for 40 TB.
A stored model keeps its old order, which `ClusterFeedsTest` pins to a value from 93ebad7.

## Exact sums

`sum` and `avg` in a source kept 240 bytes in five objects for each group, summed squares that nobody had asked for, and ended in a `BigDecimal`
division. Now a group is a count and two doubles, whose sum is exact for any ordinary data; what does not fit goes to the old digits.

We expected the mean to be simply the correctly rounded quotient. But the old code rounded to 34 decimal digits first, and a mean of four values
often lies exactly between two doubles, where that first rounding decides. `TwoDoubles` repeats that decision in integer arithmetic, so stored models keep
their bits. Means are now 1% of the scanning threads' time in `freight`. The scan costs about 4 microseconds of processor for each example: a fifth in our
code, and the rest in Trino's joins, aggregation and exchanges.

## Sparse products in mixed precision

Mixed precision rounds a sum at the end of each segment of its terms, so the sparse product at first gave way to the dense one there. But rounding a sum twice changes nothing. It is enough to
round once after each segment that has added to the sum, and `ExecutorTest` compares the result with the dense product's bits.

## What we did not build

*Reading only the drawn rows of plain columns.* A uniform draw of 1% has rows in every page of every column, so no page can be skipped, and the hash
that picks a row needs all its columns. Hashing only the `id` would let a filter run below the joins, but a row's position needs the count of all rows before it, which
is a second run of the joins. A table of 140 plain columns was scanned at about 26 nanoseconds a value, and on real machines [100 GB of it would take six minutes](runs-on-real-machines.md#sources-of-plain-columns-and-joins). Hashing whole pages, and each dictionary only once,
gained less than we hoped: 6.0 to 5.6 seconds of scanning threads for a draw, and 14.1 to 10.9 for `CREATE MODEL`, in single runs on cold nodes.
