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
