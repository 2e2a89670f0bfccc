# A category that only held-out ids have was scored with random weights

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of the developers' own notes (N24)
- **Reproduction:** none
- **Test:** `VerdictsTest.aCategoryThatOnlyHeldOutIdsHaveIsScoredAsAnUnknownOne`

**How it showed.** Twenty shops were the ids, each in a town of its own. The three held-out towns had errors of 0.07, 0.13 and 0.21, and a town that the model had never heard of 0.006.

**Cause.** The encoding was fitted to all rows. We had taken that for a harmless leak of means, but rows that share an id are held out together, so their town got an input that no batch fed.

**Fix.** With an `id`, the survey keeps a `SplitProfile`, and features are fitted to the rows that are trained on. Counts, the label and what `drift` compares with still come from all rows.
So do the features of a model without an id, whose rows are held out one by one. A column of over 8,192 values [followed later](common-terms-of-held-out-ids-kept-random-weights.md).

**Cost.** Such a survey keeps two profiles in each thread. New models with an `id` and a share get other bits. Stored ones keep their encodings, and such inputs with them.
