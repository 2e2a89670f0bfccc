# One model whose source was endless for other users hung their `SHOW MODELS`

- **Area:** limits
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G22, which holds now
- **Test:** `EndlessSourceTest`

**How it showed.** `system.models` did not end for anyone but administrators.

**Cause.** To decide what a user may see of a model, its query is analysed in that user's name, and analysis computes some expressions, with no limit.

**Fix.** Each other user's sources get five seconds of processor time together, and a tenth of a second for each. `CpuLimit` stops the analysis beyond that, and the source then stays hidden. We did not judge by recorded objects in its place, since rights on columns, views and attached catalogs would all have had to be decided a second time. Without the fix the test had not ended when we stopped it after 50 s.

**Cost.** Each hostile author can still delay a list by five seconds, and by a tenth for each further model.

**Second look.** Read. A stopped analysis hides the source and never shows it, and the stop does not reach the query that asked.
