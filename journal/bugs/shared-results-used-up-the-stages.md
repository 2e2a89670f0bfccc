# A recursion over a ranked view had too many stages

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O10)
- **Reproduction:** O10
- **Test:** `UsedTwiceTest.theStagesOfSharingDoNotCountAgainstAStatement`

**How it showed.** A recursion of four steps needed 301 stages, of 300 that are allowed.

**Cause.** Each use of a shared result adds up to two stages.

**Fix.** The limit grows by those, to at most three times its size.

**Cost.** None.
