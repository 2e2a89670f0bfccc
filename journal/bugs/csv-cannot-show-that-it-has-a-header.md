# A load of CSV into a new table cannot always tell a header from a row

- **Area:** files
- **Class:** WRONG
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CsvSnifferTest.refusesAFileOfTextsThatHasNoHeader`, `UnloadTest.oddNamesComeBackIntoANewTableToo`
- **Known issue:** When `weft load` creates a table from CSV that has no header and begins with a row of plain words, it may take that row for the column names; give `--columns`. It may also ask for `--header` or `--delimiter ,` for a file of `weft unload` with unusual names; Parquet and JSON Lines have neither doubt.

**How it showed.** A file without a header, whose first row is all text that does not come again, has that row taken for the names. The other way round, a file that `weft unload` wrote with a column named `2025`, or with a value that equals its column's name, is refused until `--header` is given.

**Cause.** The two are the same bytes. `Ann,red` over `Bob,blue` is also what an unload writes for columns named so, and `2025,2026` over `1,2` is also a file without a header.

**Fix.** It was narrowed, but no rule can end it. A first line is now also refused if it has a mail address, a URL, a UUID, a hash or a code such as `INV-0042` above a value of the same form (`CsvSnifferTest.refusesAFirstLineWithAnIdentifierLikeThoseBelowIt`). What remains are plain words.

For any file without a header whose first row is plain words, there is a table with those words as its names whose unload is the same bytes. A rule that sees only the bytes must therefore either take that row for names or refuse the unload. Asking only about files that are all text is not enough, since `Ann,unknown` over `Bob,3` has the very form of `name,age` over `Bob,3`. A mark in Weft's own files would rescue those, but every other program's ordinary CSV would still have to be refused until `--header` is given. That is the only complete fix, and we have not made it, since the format that a load takes is CSV whose first line names the columns. [An existing table's names](table-refused-its-own-header.md) do decide it, except that a file of one column with its name among its first values is still refused, since it may be two files that were joined.

**Cost.** A header such as `FY2025`, above values such as `FY2024`, needs `--header`.

**Second look.** By reading, the argument holds. The new rule also refuses a header such as `ISO3166` above any other code such as `DE300`; that loses nothing, and the error names `--header`.
