# On the short path, `fail` returned its message

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O1)
- **Reproduction:** O1
- **Test:** `ShortcutsTest.aCallOfFailFailsOnTheShortPathToo`, `RandomLookupsTest`

**How it showed.** `coalesce(iban, fail('no account'))` failed once, and from then on gave the text.

**Cause.** A slot is carried as a call of `fail`, and any such call with a slot somewhere beneath it was taken for that slot.

**Fix.** Only a call whose own argument is the mark is a slot.

**Cost.** None.
