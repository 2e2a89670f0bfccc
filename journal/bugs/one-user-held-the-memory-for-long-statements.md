# One idle statement could hold all the memory for long statements, and keep even `admin` out

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G17, which holds now
- **Test:** `FullHeapTest.aUserWhoHoldsAllTheMemoryForLongStatementsGivesWay`

**How it showed.** A `SELECT` with a long comment, read slowly, made every other statement of over 1,500 words wait a minute and fail.

**Cause.** The budget had no share for a user.

**Fix.** One statement may need the whole budget, so there is still no fixed share. But once a statement has waited 15 s, a user who holds more than half, and more than the one who waits would, loses their largest statement. For `admin` any other user does. Without the fix the test had not ended when we stopped it after 50 s.

**Cost.** A very long statement of one user can be failed, with advice to retry, when another has waited for it.

**Second look.** Read, and nothing found. Nobody can take a statement from `admin`, or from a user who holds at most half, except `admin`.
