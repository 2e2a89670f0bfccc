# A column that only a few files of an attached folder had was left out in silence

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aColumnThatOnlyOneOfManyFilesHasIsSeen`

**How it showed.** `SELECT *` over 41 files lacked a column that one of them had, and so would a copy of the table. The documents admitted it.

**Cause.** A table's columns came from a sample of 16 files.

**Fix.** Every file's footer is read for its names, and a column that the sample lacks is added after the others. `FileColumns` remembers the names by each file's address, length and time. A file whose footer is damaged still fails only the statements that read it.

**Cost.** A gateway's first statement on a table of over 16 files reads all footers, 16 at a time. So does every statement on a table of over 130,000 files for each GB of heap. The effect on speed was not measured. A column of a type that a folder cannot have now refuses the table whichever file has it.

**Second look.** By reading, a footer that is damaged or too large fails each statement that reads its file, and types are compared as each file is read. The remembered names [could be those of a replaced file](replaced-file-kept-its-remembered-columns.md), which a test showed and which is mended.
