# A json value came back from unload and load as a string

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E14, which holds now
- **Test:** `RoundTripTest.everyValueComesBackUnchanged`, `UnloadTest.whatCouldNotBeReadBackIsRefused`

**How it showed.** `json_extract` found nothing in the loaded values.

**Cause.** `weft unload` treated `json` as text, and quoted it.

**Fix.** It is written as JSON, at any depth. The value `null` is refused where it would be read back as NULL. With `json` written as a string again, the round trip fails at just those columns, in CSV and in JSON Lines.

**Cost.** Format: JSON Lines, and nested values in CSV, hold such a value itself in place of a string.

**Second look.** An empty JSON string and `[null]` in a map went through CSV and JSON Lines by hand, and came back. The refusal of `null` changes no value, and Parquet takes it.
