# A JSON number such as 1.0E10 differed from itself once it had been extracted

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second look at another fix
- **Reproduction:** none
- **Test:** `JsonNumbersTest.anExtractedNumberEqualsTheParsedOne`, `JsonNumbersTest.aDoubleOrARealHasOneSpellingWhateverMakesJsonOfIt`, `FieldParserTest.jsonThatHasAKeyTwiceSpellsItsNumbersAsAnyOther`, the script `answers/json.sql`

**How it showed.** It was found in a second look at [the fix for the order of keys](json-objects-are-compared-as-texts.md). The number kept its value, but one text gave two values of JSON that were not equal. The first test failed for this. Most cases of the others were tried as single statements without the fix, except for the load.

**Cause.** Trino compares JSON by its text. `json_parse` spells a fraction as a decimal, `1.0E+10`, and the cast of a double spelled it `1.0E10`. `json_extract` kept the second spelling where it met it, so that a part of such a cast stayed equal to the cast of that part.

**Fix.** Everything spells a number as `json_parse` does: `json_extract` and the other parts, the casts of doubles and reals at any depth and through a `variant`, `json_array`, `json_object`, `json_query`, and the load of a value that has a key twice.
That spelling was chosen because literals and loads have it too, so most stored values stay equal to what made them. To compare by meaning would have given JSON [twins](../equal-values.md), and changed its hashes. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).
Other digits still make another value: `1.5` is not `1.50`, and the double 1e10, which is `1.0E+10`, is not `JSON '1e10'`.
A path divides whole numbers as SQL does, so no fraction may newly turn into one. A whole double therefore keeps a point, as in `12345679.0`, and the text of `json_query` has `1.5E1` where `json_parse` gives `15`.

**Cost.** A double or a real below 0.001 or from ten million on is spelled in a new way, and -0 loses its sign in all JSON, as it did in `json_parse`. So it does in `json_value`, and in a `variant` that is shown. `json_query` gives `1.50` where it gave `1.5`.
Stored values are not rewritten. One that an older release cast from such a double no longer equals the same cast. `json_parse(json_format(...))` gives it the new spelling, except for a whole double whose old spelling shows all its digits, such as `1.2345679E7`, which must be cast to a double and back.
A model whose query makes such JSON, or text of it, gets other rows than before, and so may get other bits. Its versions stay. No such query is plain, so [a job across the upgrade](job-across-an-upgrade-mixes-mended-rows.md) is checked, and `training_batch` refuses its older iterations. That was read, and not run.

**Second look.** Over 2,000 random rows of numbers went through extraction, parsing, json_array, json_query, a variant and the casts of doubles and reals, and the results were equal wherever they should be. The load of a value with a key twice was only read.
