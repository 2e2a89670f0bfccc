# Words and keys told the rare rows apart

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H311)
- **Test:** `RareRowsTest.theWordsOfRareRowsAreNotLearnedByHeart`, `RareRowsTest.theKeysOfRareRowsAreNotLearnedByHeart`

**How it showed.** Free text with a label of 0.7% was worse than a constant after one epoch. A column of keys that say nothing did the same.

**Cause.** Adam moves the vector of a word that has no positive as fast as that of a word with hundreds. And a word counted as rare by all its rows.

**Fix.** With a rare class, vectors get a large epsilon, and `rare_key_rows` goes by that class. [Rare rows](../rare-rows.md) has the figures. The test fails on bcc05fe3.

For keys [most of that was undone](risky-keys-of-a-rare-label-are-not-learned.md).

**Cost.** Vectors are learned more slowly. Stored models keep their recipe.
