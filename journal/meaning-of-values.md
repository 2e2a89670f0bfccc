# Whether a loaded value keeps its meaning

**The problem.** New tables, appends, nested values, folders' names and Parquet each had their own checks, and the outside check of 377fade0 found a wrong value in every gap between them.

**One value** is judged by `NumberMeaning`. The only way to get a parser of numbers, `FieldParser.of`, goes through it, so no depth or format can miss it. A whole number must stay equal. Taken strictly, that would refuse
`6.02214076e23` for a `real`, and an unload's own `1.2345679E8`. So a numeral with an exponent must keep only the digits that it shows, and a floating number beyond any `bigint` counts as a measurement.

**A whole column** is judged by `Doubts`. Only the last of these places for its evidence was built.

- The client's cutter, [as before](loading-files.md), costs no pass. But it knows no types, cannot tell which rows will be set aside, and would have to parse all JSON on one thread.
- The statement that writes the table learns the result only after it has committed.
- **A pass on the nodes.** Each piece returns the first example of each way of spelling, for each column and each place inside one. A place is dropped once it is beyond doubt, so most of the pass is finding the records.

`NaN` ends no doubt, because pandas writes it for a missing code as well. So `1e5` or `+5` beside nothing but `NaN` may be a code, just as it may alone, and so may the elements of `[+1, +2]`.
377fade0 made numbers of these. We first listed that difference as a bug, and then kept it as a cost of the one rule.

## Texts that look like values

What an unload writes must come back, but a new table guesses its types. A file beside the data would not survive a pipe, and a comment would break other readers. So the marks had to be spellings that any reader undoes.

Our first idea was that quotes make text. But many programs quote every field, and their numbers load rightly. The second was that quotes count unless a plain word has them too, and that still
[changed other programs' files](bugs/other-programs-quotes-made-text.md). So quotes count only under a header that `HeaderQuotes` has signed: one name has quotes, and one that is no plainer has none, which no rule of quoting gives.
There, the unload quotes the names of its columns of text, as far as the signature allows, and each text that looks like a value. Mixed line ends would sign any file, but strict readers refuse them.

In JSON, where only dates are guessed from strings, it escapes such a text's first character that no other program escapes. It does the same for a `json` value such as `"1"`, and a column that has such strings beside other values becomes `json` again.

That leaves [texts in which no quote is needless](bugs/unloaded-texts-come-back-as-arrays.md), and [headers that cannot be signed](bugs/one-quoted-column-stays-text.md). Their bytes are those of other programs' arrays and numbers.
We first read the second kind as text, which changed those programs' files. Now both load as values, and the unload refuses to write them.

## The round trip on 377fade0

`RoundTripTest` finds W9 there ("its footer is too long") and W19, in CSV and in JSON Lines. Its case of W11 fails earlier, on W20's `number`. `UnloadTest.parquetRefusesATimeBeyondItsNanoseconds` finds W11 alone.

## Four more values with two readings

| Value | Options | Chosen |
|---|---|---|
| `2026-03-14 22:00-06:00` | Only a rising pair of hours had counted as a span. A declared type could have settled it, but does not for `09:00-10:00` | One rule for both: text with a note in a new table, and a refusal in a column of instants |
| `AAAA` for a `varbinary` | Always asking would break the round trip, and no single value tells | The column is asked about unless one value is surely hexadecimal: without capitals, as an unload writes it, of a length that Base64 lacks, or with 16 digits other than `A`. `--binary` answers, and also lets Base64 load |
| `1.250`, with nothing else in the file to tell | An unload of numbers alone cannot sign its header, and writes just this. And where a point groups thousands, fields are not parted by commas | Between commas it stays a fraction, and the command names the value, its line and the option. Between tabs or bars it is now asked about, as between semicolons |
| A row labelled "Total" | Adding up the columns would prove it, but the client sees only text. Refusing every such row would refuse statistics, where it is a category | A file whose *last* row has such a label is refused, unless `--keep-total` is given or an unload has signed it. Others get the note |

We then saved a small table in 73 ways as CSV and 48 as JSON Lines. No value was read as another. Each column that became text was named with its value, but the cause was missing for a typographic minus, wide digits, brackets and a trailing minus,
and a row of units was only advised to become NULL. Those notes now say it. Dates saved as a spreadsheet's serial numbers stay integers, since nothing shows that they are dates.
