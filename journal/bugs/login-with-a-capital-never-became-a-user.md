# What a login with a capital had made never became that user's

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `EarlierLoginsTest`

**How it showed.** While no password was asked, the login `Alice` made a table, a view and a model. Then passwords were asked, and `CREATE USER "Alice"` made the user `alice`.
She could not read her table, and nobody could read the view or train the model, not even an administrator.

**Cause.** Owners, views and models keep a login as the client spelled it. Users' names are in lower case, and the two were compared exactly.

**Fix.** `Accounts.userOf` says which user a login stands for, and rights are judged by that. No record changes, so it also holds for folders and backups that exist, and `current_user` in a model's source stays what it was.
The checks that keep a dropped user's objects from a new user of that name go by the same rule. A login that cannot be a user's name at all, such as `John Doe`, still owns what it made; the guide now says what to do.

The three tests failed without the fix. The tester's script, which covers the view and the model on real processes, holds now.

**Cost.** None.

**Second look.** On a real cluster, the user `alice` could read, train and grant what `Alice` had made. Nobody gained a right through the logins `Public`, `Administrators` or that of a role, through capitals in a header or a sign-in, or by taking a dropped user's name. By reading, a user `alice` who exists already gains at the upgrade what `Alice` had made.
