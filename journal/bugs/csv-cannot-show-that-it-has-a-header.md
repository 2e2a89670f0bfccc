# A load of CSV into a new table cannot always tell a header from a row

- **Area:** files
- **Class:** WRONG
- **State:** open
- **Reproduction:** none
- **Test:** `CsvSnifferTest.refusesAFileOfTextsThatHasNoHeader`, `UnloadTest.oddNamesComeBackIntoANewTableToo`
- **Known issue:** When `weft load` creates a table from CSV that has no header and begins with a row of texts, it may take that row for the column names; give `--columns`. It may also ask for `--header` or `--delimiter ,` for a file of `weft unload` with unusual names; Parquet and JSON Lines have neither doubt.

**How it showed.** A file without a header, whose first row is all text that does not come again, has that row taken for the names. The other way round, a file that `weft unload` wrote with a column named `2025`, or with a value that equals its column's name, is refused until `--header` is given.

**Cause.** The two are the same bytes. `Ann,red` over `Bob,blue` is also what an unload writes for columns named so, and `2025,2026` over `1,2` is also a file without a header.

**Fix.** None can mend both, since no rule can read one file in two ways. Asking about every file of texts would end the first, but refuse far more of what an unload writes, and the most ordinary files of other programs. Taking a quoted first line for a header would lose a row of those who quote all texts. A mark of our own would be a stray line to other readers. [An existing table's names](table-refused-its-own-header.md) do decide it, except that a file of one column with its name among its first values is still refused, since it may be two files that were joined.

**Cost.** None.
