# Strings in a pretty-printed array were loaded with their quotes and white space

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E12, which holds now
- **Test:** `FieldParserTest.anyWhiteSpaceMayStandAroundAnElement`

**How it showed.** An element after a line break or a tab was stored as it was written.

**Cause.** Only spaces were trimmed.

**Fix.** All four kinds of JSON white space are trimmed, which also mends `null` and an empty array.

**Cost.** None.

**Second look.** Arrays with a carriage return and a tab, with an empty element, and an object in place of an array were loaded by hand. None gave a changed value.
