# A model that was restored alone lost its comment

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (R4)
- **Reproduction:** none
- **Test:** `BadDayTest.lostFilesComeBackAndLaterWritesStay`

**How it showed.** After `weft restore --model` the comment was NULL.

**Cause.** The restore picked records by the model's id, and a comment is kept under its name.

**Fix.** `NamedRecord` lists such records once, for drops, quotas and restores.
