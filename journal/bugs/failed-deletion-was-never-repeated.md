# A copy whose deletion had failed stayed until the node restarted

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (O303)
- **Test:** `StoreNodeTest.aDeletionThatHasFailedIsRepeated`

**Cause.** A copy was forgotten before it was removed, and a failure was only logged.

**Fix.** It stays among the damaged copies, which each sweep collects. Drafts are tried again too. The test was seen to fail with the fix taken out.
