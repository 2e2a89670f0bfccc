# `weft sql -f` ran nothing, and exited with 0, if a script's lines ended in a carriage return and the first was a comment

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J5, which holds now
- **Test:** `StatementSplitterTest.aCarriageReturnEndsAComment`

**How it showed.** The whole script was taken for one comment.

**Cause.** The shell ended a comment only at a line feed.

**Fix.** It ends one at either, as Trino does.

**Cost.** None.

**Second look.** By reading, a comment that ends in both characters, or with the text, is skipped rightly too.
