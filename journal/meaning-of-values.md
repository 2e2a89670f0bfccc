# Whether a loaded value keeps its meaning

**The problem.** New tables, appends, nested values, folders' names and Parquet each had their own checks, and the outside check of 377fade0 found a wrong value in every gap between them.

**One value** is judged by `NumberMeaning`. The only way to get a parser of numbers, `FieldParser.of`, goes through it, so no depth or format can miss it. A whole number must stay equal. Taken strictly, that would refuse
`6.02214076e23` for a `real`, and an unload's own `1.2345679E8`. So a numeral with an exponent must keep only the digits that it shows, and a floating number beyond any `bigint` counts as a measurement.

**A whole column** is judged by `Doubts`. Only the last of these places for its evidence was built.

- The client's cutter, [as before](loading-files.md), costs no pass. But it knows no types, cannot tell which rows will be set aside, and would have to parse all JSON on one thread.
- The statement that writes the table learns the result only after it has committed.
- **A pass on the nodes.** Each piece returns the first example of each way of spelling, for each column and each place inside one. A place is dropped once it is beyond doubt, so most of the pass is finding the records.

## Texts that look like values

What an unload writes must come back, but a new table guesses its types. A file beside the data would not survive a pipe, and a comment would break other readers. So the marks had to be spellings that any reader undoes.

Our first idea was that quotes make text. But many programs quote every field, and their numbers load rightly. So quotes count only in a file that is quoted as an unload does it: between commas, with no needless quotes on a plain word, and not on all names.
The unload quotes the plain names of its columns of text, if another plain name stays bare, and each text that looks like a value. In JSON, where only dates are guessed from strings, it escapes such a text's first character. It does the same for a `json` value such as `"1"`, and a column that has such strings beside other values becomes `json` again.

That leaves [one case](bugs/unloaded-texts-come-back-as-arrays.md) in which no quote is needless.
