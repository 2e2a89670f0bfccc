# CSV as spreadsheets and Spark save it was refused or got other columns

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `SavedFilesTest.givesTheRowsOfACleanFile`, `SavedFilesTest.pointsOutWhatASpreadsheetLeft`

**How it showed.** Carriage returns alone, a line of spaces, a `sep=;` line and Spark's `\"` were refused. A space after each comma became part of the text, and a comma at each line's end became a column.

**Cause.** The scanner knew only RFC 4180.

**Fix.** `CsvRecords` and `CsvSniffer` read these forms. Rows of bare commas and a total row get a note, since they may be data.

**Cost.** A lone carriage return in a field without quotes now ends its record, as in other readers.

**Second look.** None yet.
