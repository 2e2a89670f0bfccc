# Equal JSON objects differ if their keys come in another order

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Reproduction:** none
- **Test:** `JsonValuesTest.objectsAreEqualInAnyOrderOfTheirKeys`
- **Known issue:** JSON is compared by its text, and `json_extract`, `json_array_get` and the cast of a row do not sort an object's keys, so equal objects can differ. Pass such a value through `json_parse(json_format(...))` before you compare, join or group by it.

**How it showed.** `json_extract('[{"b": 1, "a": 2}]', '$[0]') = JSON '{"a": 2, "b": 1}'` is false. So it is with `json_array_get` of a text, and with a row that is cast to JSON.

**Cause.** Trino compares JSON by its text, and counts on sorted keys. These three keep the keys in the order that they came in.

**Fix.** None was tried. Sorting their keys would change the text that users get from them. Comparing by meaning would give JSON [twins](../equal-values.md), for which repeatable queries need an order of their own.

**Cost.** None.
