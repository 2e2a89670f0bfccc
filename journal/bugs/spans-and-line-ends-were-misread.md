# A span of hours became a time with an offset, and doubled carriage returns added rows

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** leads from the outside check of 377fade0
- **Reproduction:** none
- **Test:** `FieldParserTest.aSpanOfHoursIsNoTimeWithAnOffset`, `SavedFilesTest.twoCarriageReturnsAddNoRowsToOneColumn`

**How it showed.** `01.03.2026 09:00-10:00` was loaded as nine o'clock at the offset -10:00. In a file of one column, lines that end in two carriage returns and a line feed each gave a NULL as well.

**Cause.** Both have a second reading, which the parsers took.

**Fix.** A time after a space, without seconds, and followed by a minus and a later time, is no timestamp. The three bytes are one line end.

**Cost.** A real offset in that form needs its seconds, a `T`, or a space before it.

**Second look.** None yet.
