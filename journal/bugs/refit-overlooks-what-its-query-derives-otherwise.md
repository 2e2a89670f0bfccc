# A refit overlooks an id or a column that its new query derives otherwise

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aRefitWhoseQueryHasOtherIdsSaysThatItSplitsAnew`

**How it showed.** With `id + 1000000 AS id`, 218 of 295 held-out rows were trained on without a note. With `1 - x AS x`, the refit was published.

**Cause.** `Derivations.changedBetween` compares only the two `TRANSFORM`s.

**What was tried.** Nothing yet. Checksums of the two queries would not tell another derivation from another filter.

**Until it is fixed.** Derive columns in `TRANSFORM`.
