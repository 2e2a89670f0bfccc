# A client in another zone or language than a model's author scores the model's own view with other values, and is not refused

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Reproduction:** none; it is a cousin of F2
- **Test:** `SourceSettingsTest.aClientInAnotherZoneGetsTheAuthorsScoresForTheModelsOwnViewOrIsRefused`
- **Known issue:** The input of `predict` and `evaluate` is computed in the zone and language of the client that scores, while the model learned in its author's (UTC and American English for a model of an older release). Put expressions such as `hour(from_unixtime(t))` in `TRANSFORM`, which is the same for everybody, or score from the author's zone and language.

**How it showed.** A client in Tokyo trains on a view with `hour(from_unixtime(epoch))`. A client in UTC scores the same view, and gets other probabilities without a word.

**Cause.** [The model's query keeps its author's settings](source-ignored-the-clients-zone-and-language.md), but the input is part of the scoring client's statement, which has one zone and one language. The function sees only its values.

**Fix.** None was built. Refusing every client in another zone would stop those whose input does not depend on it, which is nearly all, and every old model outside UTC. What is left to try is to refuse only if both the model's query and the
input's plan hold a function or a cast that reads the zone or the language. That needs a list of those, and a look at the plan before its constants are folded.

**Cost.** None.
