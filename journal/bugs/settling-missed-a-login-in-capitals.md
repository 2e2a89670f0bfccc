# `SETTLE WRITES` missed the writes of the same user under other capitals

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.aLoginInOtherCapitalsSettlesTheSameUsersWrites`

**How it showed.** A write that `Alice` had given up landed after `alice` had settled and looked.

**Cause.** The fence, and the records of commits to attached catalogs, went by the login's spelling.

**Fix.** Both go by its user.

**Cost.** None.
