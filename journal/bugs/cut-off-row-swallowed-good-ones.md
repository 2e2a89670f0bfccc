# One row that was cut off inside its quotes took thousands of good rows with it, and counted as one bad row

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E22, which holds now
- **Test:** `LoadTest.everyLineThatIsSetAsideCounts`, `FieldParserTest.aLineInsideAnObjectIsNoRowWhereverTheFileIsCut`

**How it showed.** With an allowance of 1, a load succeeded without 9,000 of its 10,000 rows.

**Cause.** The record ran on to the next quote, and the allowance counted records.

**Fix.** The allowance counts every line that is set aside, and the report gives the lines. A quote that is closed lines later by one with text after it fails the load, since the lines that follow could be the inside of a field. In JSON Lines, an object that is followed by `,`, `]` or `}` is part of another, and is set aside. A second load no longer replaces the file of bad rows, but keeps it under a numbered name.

**Cost.** A bad record of several lines uses more of the allowance, and a file with such a quote must be mended.

**Second look.** A row that was cut off inside its quotes, with a quoted field three lines later, was loaded by hand with an allowance of 1. The load failed whole.
