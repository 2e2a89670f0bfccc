# Cancelling one `predict` failed other users' queries on that version

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J6, which holds now
- **Test:** `ScorersTest`

**How it showed.** The second user got "The planning was interrupted".

**Cause.** The scorer was loaded by the cache on the first caller's thread, and all who waited got its exception.

**Fix.** `SharedLoading`, which bound programs use too, lets the next in line load it. A job's held-out checks use the same path.

**Cost.** None.

**Second look.** Read, with its test; nothing was found.
