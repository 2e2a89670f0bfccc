# Stock phrases turn the remarks beside them into keys

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** a tester of [the fix](free-text-was-told-by-one-mean.md), before its release
- **Reproduction:** none
- **Test:** `PhrasesTest.remarksBesideManyStockPhrasesAreFreeText`
- **Known issue:** If over nine tenths of a text column are many stock phrases, its one-off remarks may become keys, whose words are not read. Name the column in `text`.

**How it showed.** Of 30,000 rows, 95% had one of 380 phrases and 1,500 a remark of their own, all of eight words. `CREATE MODEL` embedded the column as keys, with no warning, so all new remarks get the same vector. bcc05fe3 reads it as free text.

**Cause.** A text's usual repeats are still a mean, less the commonest 3% of the values. Here four values in five occur once, but the mean is over the new limit of ten.

**What was tried.** Nothing yet. The limit could be waived where most values occur once, but names of lanes with a long tail would then lose their direction again. That needs measuring.
