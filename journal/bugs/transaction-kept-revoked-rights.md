# An open transaction kept rights that had been revoked

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `RightsTest.aTransactionKeepsItsSnapshotButNoRevokedRight`

**How it showed.** A former administrator who kept a transaction alive went on reading every table, and new lines of the audit log.

**Cause.** Rights were read from the transaction's snapshot, as its tables are.

**Fix.** In a transaction, roles and grants are now read from the snapshot that the request's sign-in has just brought up to date. That also covers the right to a model's source, and `system.trace`.

**Cost.** If a table is dropped or renamed during a transaction, those who could read it only by a grant on the table itself are refused it there, since that grant can no longer be looked up.

**Second look.** On a cluster, this fix let [a new grant open the old snapshot](grant-opened-an-earlier-snapshot.md), and [another user could join a transaction](transaction-lent-its-users-rights.md). Both are mended.
