# Two stray quotes joined the rows between them

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `SavedFilesTest.strayQuotesJoinNoRows`, `SavedFilesTest.aTextOfSeveralLinesIsOneField`

**How it showed.** In tab-separated text, `"Big pipe` in one row and `pipe 12"` two rows later made one row of three, with the last one's weight.

**Cause.** That is a valid quoted field of RFC 4180, but many programs that write tabs quote nothing.

**Fix.** `StrayQuotes` refuses a record of several lines if each has as many fields as the header, and its two quotes are its only ones. `--quotes` settles it. An unload quotes every field of a row that would look so.

**Cost.** A real text whose lines look like rows needs `--quotes doubled`. In a file of one column, nothing can show the fault.

**Second look.** None yet.
