# An array of PostgreSQL with a word such as `lovin'` was refused

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of loading, which compared the build with 377fade0
- **Reproduction:** none
- **Test:** `FieldParserTest.bareWordsAreTexts`

**How it showed.** `{rock,lovin'}` was refused for an `array(varchar)`, as a list that Python had printed. No release had this.

**Cause.** An apostrophe at either end of an element counted as a quote.

**Fix.** Between braces, it takes one that opens an element and one that closes one.

**Cost.** None.

**Second look.** None yet.
