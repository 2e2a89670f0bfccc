# Lists as pandas and DuckDB print them were mangled in an append

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W3)
- **Reproduction:** W3
- **Test:** `FieldParserTest.aListAsPythonOrDuckDbPrintsItIsRefused`

**How it showed.** `['red', 'nuts, salted', None]` became four texts, with their quotes.

**Cause.** Any bare element was taken for a text.

**Fix.** A bare element that begins or ends with a single quote is refused, and so are Python's words for NULL between square brackets. The message says how to write JSON. Reading these forms would have been a guess, since the three programs escape and separate differently.

**Cost.** A bare word that really ends in an apostrophe needs double quotes.

**Second look.** None yet.
