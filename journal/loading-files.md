# Loading files

**The problem.** `weft load` must take files of any size in bounded memory, commit once, name the file, line and column
of a bad row, and be fast. And SQL must never be able to read a node's own files.

**Options.** Only the last was built; the others were set aside by argument, not measured.

- `INSERT ... VALUES` in batches is many commits, and every value passes through the SQL parser and planner on one gateway.
- Bytes as literals in SQL statements need no new endpoint, but gateways keep the text of recent queries in memory.
- Parsing on the client and sending table files would make one machine do all the work, and tie clients to the stored format.
- A table function that takes a path needs a shared file system, and would hand every analyst the node's secret file.
- **Upload, then one statement.** The client sends pieces of 8 MB to the gateway, which stages each on two random nodes under
  one lease. One `INSERT` or `CREATE TABLE AS` over a table function parses the pieces where they lie. So atomicity, retries
  after a worker's death and cancellation are the engine's own. SQL names only a random upload id, bound to its user.

The price is disk: two staged copies until the commit. All bytes also pass through one gateway.

**Cutting CSV.** A piece must start at a record, and a line break may be inside quotes. The client finds the boundaries
and counts lines as it streams. If its idea of a record ever differed from the parser's, rows would be silently torn, so
both use one small scanner over bytes, `CsvRecords`, rather than a library on one side and a guess on the other.

**Types.** Guessing from the first rows fails an hour later on the first `1.5` in a column of integers. Instead the workers
make a first pass that keeps, for each column, the set of types that every value fits; `bitwise_and_agg` combines them.

**Measured**, one run each, on a 32-core machine that other work kept at a load average of 70 to 85, so these are floors.
The file has 12 million rows of 8 columns: 985 MB as CSV and 494 MB as Parquet from pyarrow. Counts and a column's sum matched pyarrow's.

| Cluster | Load | Time | Rate |
|---|---|---|---|
| 5 nodes of 4 threads | CSV, new table (two passes, cold JIT) | 16.3 s | 60 MB/s |
| | CSV, existing table | 9.0 s | 110 MB/s |
| | Parquet | 10.2 s | 49 MB/s |
| 3 nodes of one core | Parquet | 21.4 s | 23 MB/s |
| | CSV, new table, one node killed after 14 s | 44.0 s | 22 MB/s |

The client peaked at 492 MB resident. In the other direction, `weft unload` peaked at 535 MB for 6 million rows of Parquet, and at 275 MB for 12 million rows and 1.5 GB of CSV.

**What went wrong.** On a full disk the gateway refused a piece while the client was still sending it, and the user read
"Broken pipe". The gateway now reads the rest of a refused piece before it answers.

## Rightly, or not at all

The first version took anything that was not Parquet for CSV, and nearly any text is valid CSV with one column. So JSON Lines loaded into a column named `{"a":1}`, a file without a header lost its first row,
and the columns that Hive keeps in folders' names vanished. A file is now accepted only on evidence, and where two readings remain the user chooses with an option. The price is some needless refusals. The header is the exception: [no rule can find it](bugs/csv-cannot-show-that-it-has-a-header.md), so the first line is the header.

A guessed type must keep every digit. "Fifteen digits or fewer" would have turned all that NumPy prints into text. The test is instead whether the binary number, printed with as many digits as the file has, gives the
file's numeral again. Anything that a program printed from a double passes, and `9007199254740993` does not.

Bad rows take a pass of their own before the load, which lists them for the client. Counting them during the load would have saved that pass, but the statement would have committed before anyone knew the total.

`weft unload` speaks the client protocol itself. The JDBC driver reads up to 50,000 rows ahead whatever their width, which is no bound for a table of vectors.

## Values that parse, but mean something else

**The problem.** `1.250`, `01234`, two stray quotes and a Parquet duration all parse, and gave other values without a word. We knew from other loaders' public troubles, rebuilt with new rows, and
from saving one small table in 74 ways: 32 gave the clean file's result before, and 38 after. Of the rest, most now get a note or a refusal that names the value. Two stay as they were: dates saved as
a spreadsheet's serial numbers are integers, and `""` in a file that quotes everything is an empty text.

**Where the evidence is gathered.** Only the last option was built; the others were set aside by argument. [A pass on the nodes](meaning-of-values.md) has since replaced it.

- Value by value on the workers is enough for `01234`, but not for `1.250` or `+47`, which depend on their neighbours. A file that made a table could then not be appended to it.
- In the pass that guesses types. An append has no such pass, and that pass is about two fifths of a load's time above.
- In the first megabyte, which misses a second file.
- **In the client's cutter**, which sees every record anyway. `CsvSurvey` drops a column as soon as it is beyond doubt, and knows file and line for free. It halves the cutter's rate, from 604 to 709 MB
  for a second of CPU to 303 to 403 (three runs each, in turn, on 73 MB of eight mixed columns, on a busy machine). That is still about three times the fastest load above; a whole load was not timed again.

**Asking, not converting.** We could infer decimal commas, and read `NA` as NULL as pandas does. But `1,2` is also a list, and `NA` is Namibia. So a new table keeps a doubtful column as text and says why, as it does for dates.
`NA` among numbers is refused, because text there is never what the user wants, and a model would train on it. Rows of bare commas are kept, since an unload writes a row of NULLs so.

**What an unload constrains.** Each file of an unload must load without options, so every new doubt needs a form that the unload never writes. It quotes odd names, texts such as `NA`, and all fields of a row whose lines look like rows.
Our first rule for stray quotes, that each line has the header's width, would also refuse `1,"hello` over `world, again"`, which is any file of reviews. Hence the tests for prose.

**Parquet.** One `FileType` says what a column means, unites it with other files', and plans its conversion. Loads and attached folders share it. Hive's own coercions were not used, because they round without a word.
A duration could have been a decimal of seconds, but that is again a bare number, and would be appended to a column of nanoseconds. Brotli and LZ4 come from libraries that were on the class path already.
Of 87 files from Apache's parquet-testing, 60 load. The others are damaged on purpose, encrypted, too large, or have types, encodings or old forms of lists that Weft does not read, and no load's refusal is a Java error.

## Shortcuts for plain values

**The problem.** 517 MB of CSV took 17.3 s into a new table and 9.9 s into an existing one. Guessing was 53% of the nodes' samples: each value of a column of integers became a string, a double and three `BigDecimal`s.

Guessing from a sample was never an option, since the whole file must have its say. Nor did we want a second set of rules. So `PlainValues` only ever says yes: a numeral or a time in the usual spelling surely fits certain types, and all other
guesses are tested as before. Those that a column does not fit are gone after its first values, so the slow tests hardly run. The same class reads such values for the load itself. `PlainValuesTest` compares both with the general parsers.

After that, guessing was 24% of the samples, and nearly half of it a surprise: every date went through the regular expression for numbers such as `12 kg`, with a checkpoint in each of its loops. A look at the bytes now comes first,
there and in the tests for `NA` and for a repeated header.

With the shortcuts alone, `weft bench everyday load` took 6.0 times as long as DuckDB (15.1 s against 2.5 s), and the nodes used 38 s of processor time. With the look at the bytes they used 29 s, against DuckDB's 7.1 s. The machine, a Zen 5 EPYC,
was by then so overloaded that wall times meant nothing (22.5 s against 13.5 s). So our target of 4 is not shown. Writing the table is now the largest part.
