# A JSON number such as 1.0E10 differs from itself once it has been extracted

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Reproduction:** none
- **Test:** `JsonNumbersTest.anExtractedNumberEqualsTheParsedOne`
- **Known issue:** `json_extract('[1.0E10]', '$[0]')` is not equal to `JSON '1.0E10'`, and so it is with `1.0E-5` and `-0.0`. Cast JSON numbers to a numeric type before you compare, join or group them.

**How it showed.** It was found in a second look at [the fix for the order of keys](json-objects-are-compared-as-texts.md). The number keeps its value, but one text gives two values of JSON that are not equal.

**Cause.** Trino compares JSON by its text. `json_parse` spells a fraction as a decimal, `1.0E+10`, and the cast of a double spells it `1.0E10`. `json_extract` keeps the second spelling where it meets it, so that a part of such a cast stays equal to the cast of that part.

**Fix.** None yet, and none was tried. To spell all of them as `json_parse` does would only move the fault to the casts of doubles, which `answers/json.sql` checks. So those casts must change their spelling too, or JSON must be compared by meaning. Both change what stored values are equal to.

**Cost.** None.
