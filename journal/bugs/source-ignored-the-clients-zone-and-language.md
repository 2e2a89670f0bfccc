# A model's query ran in UTC and American English, whatever its author's zone and language

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F2, which holds now
- **Test:** `SourceSettingsTest.aSourceAndItsTransformKeepTheZoneAndLanguageOfTheirAuthor`

**How it showed.** A client in Tokyo trained on a view, scored the same view, and got an accuracy of 0.25 in place of 1.

**Cause.** Internal queries and compiled expressions had fixed settings.

**Fix.** `SourceQuery` records the zone and the language, and one `QuerySettings` serves the source, the holdout's condition and `TRANSFORM` in scoring, with `current_user` and `current_schema`. The input of `predict` is the scoring client's own query, so a client in another zone than the author's still computes that input in its own; only `TRANSFORM` is the same for everybody.

**Cost.** `SourceQuery` gains `timeZone` and `language`, whose absence means UTC and en-US. `TRANSFORM` of a new model is in its author's zone, and no longer in UTC.

**Second look.** Read. A client that scores from another zone is [refused where that matters](input-of-predict-is-computed-in-the-clients-zone.md).
