# A refit overlooked a changed view over attached tables, and a longer window

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M304, N212)
- **Reproduction:** none
- **Test:** `AttachedSourcesTest.aRefitNoticesThatAViewHasChanged`, `VerdictsTest.aColumnThatIsMadeOfOtherRowsIsAChange`

**How it showed.** Both refits were published, and were as good as a coin.

**Cause.** With no old side to run, a view counted as unchanged. Dates were no part of any digest.

**Fix.** Views are compared with those that the version recorded, and [dates count below a sum](../measuring-a-night.md#a-refit). The first test fails on bcc05fe3.

**Cost.** Any change of a view over attached tables withholds the next refit.
