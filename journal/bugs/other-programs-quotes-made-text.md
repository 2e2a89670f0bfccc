# Other programs' quotes and escapes made text of numbers and dates

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of loading, which compared the build with 377fade0
- **Reproduction:** none
- **Test:** `LoadTest.otherProgramsQuotesMakeNoText`, `LoadTest.otherProgramsEscapesMakeNoText`, `RoundTripTest.textsStayTextsUnderAnyNames`

**How it showed.** A new table got `varchar` for quoted numbers and times, under a bare header or under quoted names such as `"order id"`. In JSON, `"\\N"` turned a column of numbers into `json`, and `--null` then missed it. No release had this.

**Cause.** Any file without quotes on a plain word passed for an unload, and so did any escape at the start of a string.

**Fix.** An unload [signs its header](../meaning-of-values.md#texts-that-look-like-values), and escapes only characters that other programs leave alone.

**Cost.** The header of an unload with texts has both quoted and bare names, even if all its columns are texts.

**Second look.** None yet.
