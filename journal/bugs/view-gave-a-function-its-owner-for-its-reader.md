# In a view, a function's argument got the owner as `current_user`, and no roles

- **Area:** access
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G313)
- **Test:** `PlantedSecretTest.aViewCannotGiveAFunctionItsReader`. It failed without the fix.

**How it showed.** `sequence(0, IF(contains(current_groups(), 'testers'), 1, 0))` gave a member 1 by itself, and 0 in a view.

**Cause.** Trino computes such arguments, and the versions of tables, while it analyses the view, in a session of its owner's.

**Fix.** `ViewConstants` [refuses them](../four-kinds-of-hole.md#what-can-be-shared), when the view is made and when it is read. With `SECURITY INVOKER` they are right, and stay.

**Cost.** An existing view of that kind fails, and says why.
