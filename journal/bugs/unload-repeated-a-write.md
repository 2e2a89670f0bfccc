# An unload ran a write, and ran it again after losing its gateway

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W16)
- **Reproduction:** W16
- **Test:** `UnloadTest.anUnloadChangesNothing`

**How it showed.** `weft unload --query "UPDATE ..."` added 2 to a balance in place of 1.

**Cause.** The command repeats its statement after a failure, and the gateway ran any statement for it.

**Fix.** `Unloads` refuses all but queries and descriptions once the statement is parsed, and those of Weft's own statements that change something just before they would run.

**Cost.** An unload cannot save the rows that `TRAIN` returns; `weft sql --format csv` can.

**Second look.** None yet.
