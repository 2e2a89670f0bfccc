# Held-out rows changed sides when a column got another type

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (S1, T5)
- **Reproduction:** S1, T5
- **Test:** `VerdictsTest.rowsKeepTheirSidesInOtherTypes`, `VerdictsTest.aTypeThatHasLostDigitsOfTheIdIsRefused`, `RandomLivesTest`

**How it showed.** A table was written again with its id as `DECIMAL`. Of 191 held-out ids, 155 were then trained on, and a model of coin tosses was published.

**Cause.** A row's side follows from a hash of its values' bits, which differ between types.

**Fix.** The holdout records its columns' types, and `Retyping` hashes each value in that type. A hash that is the same for all types would have moved every stored model's rows. `TRAIN` is refused where the new type may have lost digits, or cannot be converted.

**Cost.** Only a column whose type has changed is hashed more slowly. A stored model whose source had changed its type before the upgrade goes back to the sides that it was fitted with.
