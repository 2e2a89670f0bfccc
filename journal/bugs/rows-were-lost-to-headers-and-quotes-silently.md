# A row could go to the header, or join others, without a note

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W12, W13)
- **Reproduction:** W12, W13
- **Test:** `LoadTest.theFirstLineIsTheHeaderAndIsShownUnlessTheUserConfirmsIt`, `SavedFilesTest.pointsOutLinesThatQuotesHaveJoined`

**How it showed.** `Ann,unknown` above `Bob,3` counted as a confirmed header. In a file of one column, a stray quote and an inch mark made one row of four.

**Cause.** Both files are also sound CSV with another meaning, so no rule can tell.

**Fix.** A new table always gets the note on its names, unless `--header` or `--columns` is given. Every load says where quotes first joined lines, unless `--quotes` is given.

**Cost.** Sound files get these notes too.

**Second look.** None yet.
