# `REVOKE` failed for an owner that the list of privileges named

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a review of roles as owners, before their release
- **Test:** `TrustingClusterTest.whateverTheListOfPrivilegesShowsCanBeRevoked`

**How it showed.** Where no password is asked, `information_schema.table_privileges` names a table's owner, who has no account. A tool that revokes all that it was not told to keep then failed with "There is no user or role".

**Cause.** `REVOKE` required an account, which was harmless while the list was empty.

**Fix.** It also accepts the owner of the object or of its schema, and changes nothing for them.
