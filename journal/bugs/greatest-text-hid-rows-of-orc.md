# One long text of the last character of Unicode hid the other rows of its file of ORC

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of attached catalogs
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aTextThatHasNoShortBoundHidesNoRow`

**How it showed.** A file had `''`, `'a'` and twenty times U+10FFFF. `c = 'a'` found nothing. Without the empty text, the write failed.

**Cause.** A long maximum is shortened by raising a character. Where none can be raised, the writer records the empty text.

**Fix.** It then records no maximum.

**Cost.** None. A file that was written before keeps its wrong maximum until it is rewritten.
