# Equal JSON objects differed if their keys came in another order

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/json.sql`

**How it showed.** `json_extract('[{"b": 1, "a": 2}]', '$[0]') = JSON '{"a": 2, "b": 1}'` was false. So it was with `json_array_get`, and with a row that is cast to JSON. The elements of `array(json)` spelled an emoji in another way than `json_parse` does. `json_array_get` also failed if it counted from the end to a null. These were seen in single statements; the script was not run without the fix.

**Cause.** Trino compares JSON by its text, and counts on sorted keys. These kept the keys in the order that they came in.

**Fix.** They sort their keys, at every depth, and keep both members of a key that comes twice. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults). To compare by meaning would have kept the texts, but would give JSON [twins](../equal-values.md), and parse it for each hash.
As before, one number in two spellings, such as `1.5` and `1.50`, makes two values of JSON, and `json_array_get` returns a string without its quotes, as Trino's manual warns.

**Cost.** `json_extract` holds the keys of an object that it returns: on the smallest heap a million passed, and eight million were refused. Users get these texts with their keys in another order. A value that was stored unsorted stays so, and no longer equals the expression that made it until it has passed through `json_parse(json_format(...))`.

**Second look.** Nested objects, long members, escapes, texts that break off and 100,000 levels were tried on one node; the last are refused. But `json_extract('[1.0E10]', '$[0]')` differs from `JSON '1.0E10'`, which is spelled `1.0E+10`. So [the two spellings can come from one text](one-json-number-gets-two-spellings.md), also for `1.0E-5` and `-0.0`.
