# A new grant opened what an earlier transaction's snapshot still held

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RightsTest.aGrantDoesNotOpenWhatAnEarlierTransactionStillHolds`

**How it showed.** A user kept a transaction open. An administrator narrowed a view and then granted it to her, and in her transaction she read the view as it had been, with all its rows. It was shown on a running cluster before the fix, and the test fails with the fix taken out.

**Cause.** The fix for [revoked rights](transaction-kept-revoked-rights.md) judged the old snapshot by the current grants alone. No release had this hole.

**Fix.** In a transaction, a right must hold both at its snapshot and now. That also covers rows that were deleted before a grant, and a user who becomes an administrator.

**Cost.** A right that is granted during a transaction takes a new transaction, as it did before.

**Second look.** By reading, roles, grants and the rights of an administrator are all held against both moments. Ownership is not, but it cannot be handed over, and an object that was made again under the same name is judged by its old owner.
