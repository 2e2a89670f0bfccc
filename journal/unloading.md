# Unloading

**The problem.** Unloading 4.5 million rows to Parquet took 16.1 s, eleven times as long as DuckDB on the same six cores. One thread of the client had 91% of its samples: it parsed JSON into strings, the strings into values, and encoded those.
The nodes used under one core. `CREATE TABLE AS` encodes the same rows in 2.6 s, which is about the limit.

| Option | What speaks against it |
|---|---|
| Threads in the client | The gateway still writes every value as JSON, at 370,000 rows a second at best: 12 s |
| Wrap the query's text in a table function | Trino drops the `ORDER BY` of a subquery. The audit log and the positions in errors would be of another statement, and `SHOW` could not be unloaded |
| Write files into the store, and fetch them | It needs room and the right to write, and something must clean up |
| Add the encoder to the finished plan | Chosen. It needs one optimizer of ours |

Only the last was built. The client sends the user's statement with the session property `unload_format`. `EncodeResult` then puts `encode_rows` below the last exchange, after rights and admission have had their say.
Sorted rows, and results estimated at under 16 MB, are encoded by one thread above it, so the order holds and a small file has one row group.
`EXPLAIN` and `SHOW STATS` plan their query with the same optimizers, and at first described the encoder's columns, as a comparison with the old command's files showed. They are now rewritten in a session without the property.

**Pieces.** Each thread makes small whole files, and the client joins them: text end to end, and Parquet by moving the row groups' offsets into one footer. A piece of Parquet has 4 to 24 MB, by the node's heap, which is
more than one response between small nodes may hold. So it travels as fragments of 1 MB. Those of all threads mix, and on a large cluster more pieces may be under way than the client has memory for. The rest wait in temporary files.

**Measured** with `weft bench everyday unload`, on three nodes of two threads. The machine was a Zen 5 EPYC with a load of 70 on 32 cores, so only ratios mean much. Parquet took 6.8 and 7.8 s, beside DuckDB's 1.7 and 1.9 s. That is 4.2 times, and
misses our target of 3. CSV took 3.6 times as long as DuckDB. Our times include the command's start, of about 1.3 s. A third of the client's samples were then in Jackson's decoding of Base64. The JDK's has replaced it, and we have not timed that.

**Printing.** `weft sql` took 25.8 s of processor time to print a million rows as CSV. We guessed at the launcher, which turns off the optimizing compiler, and were wrong: with it, the command took 10.2 s against 11.1 s, and once 80 s, and `SELECT 1` took
1.8 s against 1.0 s. The cause was a regular expression over the column's type, run for every value. Without that it took 11.1 s, and with a first heap of 128 MB 9.5 s. What is left is mostly the JDBC driver's.
