# A gateway that became dedicated kept its copies for good

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (O302)
- **Test:** `StoreNodeTest.aNodeThatStoresNoMoreDeletesItsCopies`

**Cause.** Only members that compute or are in a group were swept, so the sweeps ended one round before the gateway could delete.

**Fix.** Every member is swept. A dedicated gateway shows in the store's status only while it has copies. The test was seen to fail with the fix taken out.
