# A revoked owner read his model's keys in an old transaction, once he had replaced the model

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fixes, on f9a896e9
- **Reproduction:** none
- **Test:** `RightsTest.norInAnOldTransactionOnceHeHasReplacedTheModel`

**How it showed.** He kept a transaction open from before the `REVOKE`, and replaced his view and his model outside it. The transaction then read all 200 keys, and a batch.

**Cause.** The old model's runs were gone from the current catalog, so nothing was checked there. At the transaction's snapshot, the analysis of their queries went by the rights of that time.

**Fix.** A frozen query is always judged by the current rights.

**Cost.** None.

**Second look.** An old transaction was refused the inputs and a batch after a `REVOKE` once the owner had replaced his view and dropped the model, and after an administrator had lost the role and replaced both view and model. Honest transactions kept both while rows were inserted, the model was trained or replaced, a role gave way to a direct grant, or the owner's own schema was dropped.
