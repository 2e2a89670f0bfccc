# A sentence in Thai or kana was one key, and not free text

- **Area:** training
- **Class:** PROMISE
- **State:** fixed
- **Found by:** [a trial](../series-and-text.md#a-second-reader) of free text
- **Reproduction:** none
- **Test:** `WordCellsTest`, the script `feed/series-and-text.sql`

**How it showed.** A column of such sentences was embedded whole, so the model could only memorise them. The option `text` did not part them either.

**Cause.** A word was a run of letters, and these scripts have no spaces.

**Fix.** In Thai, Lao, Khmer, Myanmar and kana, each two adjacent letters are a word. To tell text from names, five such characters count as one word.
The JDK's `BreakIterator` has a dictionary for Thai, but none for the others, and a later JDK could part a stored model's text otherwise. We have not measured a model's quality on such text.

**A second reading** accepted it. Fifteen texts that mix these scripts with Latin, digits, ideographs, emoji and stray marks were parted as documented, and 300,000 random ones without a failure.
A pair may span two such scripts, and a variation selector counts as a mark. Neither does harm.

**Cost.** No release has free text, so every model of formats 1 to 4 keeps its keys. A model from a build in between, with these scripts in a column of free text, must be made again.
