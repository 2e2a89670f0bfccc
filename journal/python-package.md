# A package for Python

## The problem

Five million rows took 87 s to reach pandas through Trino's client, 57 s of them the client's own processor time, and `to_sql` took 62 s for 100,000 rows, in many commits.
`weft unload` with `read_parquet` took 4.2 s, and `to_parquet` with `weft load` 1.9 s, but both need Java and a file.

## Options

| Option | Verdict |
|---|---|
| Run the `weft` command from Python | Needs a JDK 25 in every notebook |
| Arrow Flight SQL | A second listener, with its own sign-in, limits and audit. Not built |
| Speak the loader's and the unloader's protocol | Chosen. Rights, conversions, limits and the commit stay where `weft load` has them |

The client knows two things that the loader's client also knows: that it must name the table's types when it appends, and that a duration becomes an interval.

## What Trino's client could not be used for

- **Its retries.** It sends a statement again after a broken connection, and so could append twice. The package uses `TrinoRequest` with one attempt, and asks again only after a refusal, or for the next reply.
- **Its cursor.** Ctrl-C in `execute` leaves the query running, and it keeps only the warnings of the first reply.
- **Its parameters.** It cuts off nanoseconds, spells a zone of pytz by an abbreviation such as `IST`, and refuses NumPy's integers.

## What would have changed values in silence

| Left to the libraries | Now |
|---|---|
| A `bigint` with a NULL becomes a float, also inside arrays and rows | Nullable integers. Nested values, decimals and UUIDs stay in Arrow's memory, except vectors of floats, which are NumPy arrays |
| Arrow types a column of objects by the first, so a date before a timestamp drops the time of day, and a `Timestamp` loses its nanoseconds | Such columns are compared with what Arrow made of them. My first check missed times inside lists |
| A generator that has raised looks finished, so a loop resumed after Ctrl-C would end early | `Batches` goes on failing |
| An interval comes as text, and the pieces do not say that it was one | Each fragment names its columns of durations, in a last field that older commands ignore. `DESCRIBE OUTPUT` would have analysed each query twice |
| `REQUESTS_CA_BUNDLE` overrides a session's certificate | The package ignores the variables of `requests`, proxies too |

Polars' categories are a dictionary of string views, which Arrow 25 can neither write nor decode. Categories are therefore decoded first, with a cast of their dictionary.

## Left as the unloader has it

Zones become UTC, with a warning. `time(9)`, picoseconds and `MATRIX` are refused with advice. Intervals inside arrays, `json`, `number` and `ipaddress` are text, which an existing column of that type takes back exactly.

## Faults that were tried

Beside the tests, which lose answers through a proxy, a real gateway was paused during an upload and killed during a write's statement. The first said that nothing was written, the second that the outcome was unknown, and neither left a table.
Streaming 40 million rows, which are 1,683 MB in Arrow, took 266 MB of the client's memory at most.

## A second person's trial

Four local nodes, with one thread that read five million rows by `arrow`, one by `batches`, and one that appended 300,000 rows at a time. Every key and every append was checked.

| Trial | Outcome |
|---|---|
| A worker killed, a worker paused for 9 s, the client's gateway killed | All 4 calls of `arrow` were right. `batches` raised three times, as it says it will, and was right 4 times |
| Two gateways restarted in turn, after `weft away` | No call failed. Over both trials, all 114 appends were there, once |
| An upload whose source paused for 150 s | Whole |
| A reader of `batches` that paused for 100 s, and one for 150 s | Whole, and an error |
| Iceberg, a folder of Parquet, `tpch`, a view and a missing catalog as targets | Iceberg took all three modes, and rounded nanoseconds. The folder's table was created. The rest were refused |
| Six appends at once to a missing table | One created it, and five were told that it exists |
| About 50 odd columns of objects, and odd names | Three faults, below |

- **Categories escaped the comparison of objects,** so a timestamp beside a date lost its time of day. Their labels now pass through the same function as any column.
- **Arrow takes a `float16` beside an integer for an integer,** and wrote 0.5 as 0. Comparing all integers took 5.3 s for ten million in lists; asking pandas first whether they are all whole brings the conversion to 0.4 s for arrays and 1.3 s for lists.
- An index beside a column named `index` was called a damaged file.

Left as they were, until [an independent test](bugs/write-stored-addresses-and-masked-values.md) had the last three mended: `execute` rounds nanoseconds, as Python's `datetime` must; a boolean beside floats becomes 1.0, and a text beside bytes its UTF-8; Polars' lists of categories are refused.

**Does it restate the server's rules?** No rule of rights, conversion or commit. It repeats the two things above, the upload's path and piece size, and the spelling of an interval, and tests hold each against a real cluster.
It lowers names itself to look up a table's types, and agreed with the server on `İ`, `ẞ` and a final sigma. Unlike `weft load`, it does not trim the spaces around a column's name.
