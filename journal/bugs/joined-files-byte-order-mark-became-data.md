# The byte order mark of a joined file of CSV became part of a value

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, before their release
- **Test:** `CsvTest.theByteOrderMarkOfAJoinedFileIsNoPartOfItsFirstValue`

**How it showed.** Two files without a header were joined end to end. The second one's first key was stored with an invisible character before it, and with its quotes, so it matched nothing.

**Cause.** Only the mark at the start of the input was passed over, and one before a repeated header.

**Fix.** `CsvRecords` passes over marks at the start of any record. An unload quotes a text that begins with that character, so it is read back whole. The test was not run without the fix; a script that loads such a file fails on bcc05fe3.

**Cost.** A first field that really begins with that character, and has no quotes, loses it. Earlier releases unloaded such a text that way.
