# A client in another zone or language than a model's author scored the model's own view with other values, and was not refused

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none; it is a cousin of F2
- **Test:** `SourceSettingsTest.aClientInAnotherZoneOrLanguageGetsTheAuthorsScoresOrIsRefused`, `SourceSettingsTest.aColumnIsRefusedOnlyIfTheModelsOwnDependedOnTheSetting`

**How it showed.** A client in Tokyo trained on a view with `hour(from_unixtime(epoch))`. A client in UTC scored the same view, and got other probabilities without a word.

**Cause.** [The model's query keeps its author's settings](source-ignored-the-clients-zone-and-language.md), but the input is part of the scoring client's statement, which has one zone and one language. The function sees only its values.

**Fix.** `SettingsOfColumns` follows the zone and the language through a plan, before its constants are folded, to the columns whose values depend on them. `predict`, `evaluate` and `feature_importance` are refused if the client differs from the author in a setting,
and a column that the model reads depends on it both in the model's query and in the input. A condition that only chooses rows, a column that is not read, an instant that only carries the zone, and a pattern of digits refuse nobody.
Casts, `AT LOCAL`, `current_date`, windows, subqueries and lambdas were tried. Computing the input in the author's zone instead would have changed the client's own conditions and the columns that pass through.

**Cost.** Where the plan does not tell, as for a function that the query defines, the column is taken to depend on the setting. Two names of one zone count as two zones; two languages count as one if they write dates and numbers alike. For a client with other settings, the model's query is planned once more for each job whose version is scored.
Nothing can tell in what zone a column was computed before it was stored in a table.

**Second look.** The list was read against every use of the session's zone and language in Trino, and 30 expressions were run, as were a view over `predict`, `EXECUTE IMMEDIATE`, an inline function, a clone, an import and a dropped source. [Three got through](zone-was-read-unseen-inside-calls.md), and are mended; a few, such as `format('%03d', n)`, are still refused where the values would have been the same.
