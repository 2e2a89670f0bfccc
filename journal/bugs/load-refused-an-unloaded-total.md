# `weft load` refused an unloaded CSV that ended in a total

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E309)
- **Test:** `LoadTest.anUnloadedTotalIsDataUnderAHeaderThatCannotBeSigned`

**Cause.** The refusal of a closing "Total" spared only files whose header is signed by its quotes. A header with fewer than two plain names, such as `region,"% of sales"`, cannot be signed.

**Fix.** There the unload quotes such a label, and the load spares a quoted label under exactly such a header. Spreadsheets leave the label bare, and programs that quote all texts quote plain names too.
The test was seen to fail on bcc05fe3.

**Cost.** A foreign file that quotes all texts, and has only odd names, is loaded with its total. The load's note still points that row out.

**A second tester** loaded 69 variants of a file of CSV, as people and spreadsheets save or type them. None was misread. Eight were refused with their cause, a closing total among them.
In seven a column stayed text as it was typed, or a spreadsheet's serial day a number. Two files that were joined [kept the second one's byte order mark](joined-files-byte-order-mark-became-data.md).
