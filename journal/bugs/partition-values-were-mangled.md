# An attached folder showed the partition Z%C3%BCrich as ZÃ¼rich

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E8, which holds now
- **Test:** `OtherPeoplesFilesTest.partitionsAreNamedInUtf8`

**How it showed.** A filter on the real value found nothing.

**Cause.** Hive takes each escape for a whole character, and other programs escape the bytes of UTF-8.

**Fix.** `TableListing` decodes names and values with `FolderNames`, as `weft load` does, gives Hive a name in its own spelling, and keeps the real path beside it. Escapes that are not UTF-8 are refused, and so is the value `\N`, which Hive would show as NULL. A partition such as `day=2026-02-30` makes its column text, and no longer makes the table unreadable.

**Cost.** Those two kinds of folder must be renamed.

**Second look.** A tester read against its cousins, and its test was run again; nothing was found.
