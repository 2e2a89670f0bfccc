# A cast of json_parse saw the text instead of the JSON

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/casts.sql`

**How it showed.** `CAST(json_parse(s) AS map(...))` failed for a key that comes twice, and was NULL under `TRY`, although `json_parse` keeps the last. The objects of `CAST(json_parse(s) AS array(json))` kept their keys' order, and so differed from equal objects.

**Cause.** A rule skips the parsing, and casts the text itself.

**Fix.** The rule skips maps, rows and JSON, and arrays of them. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Such a text is parsed twice. A map that is made in this way has its keys sorted, as one from any other JSON has.

**Second look.** The whole of `FullHeapTest`, one of whose casts now takes the other path, passed. The elements of `array(json)` [still differed from their equals](json-objects-are-compared-as-texts.md) in fractions and emoji.
