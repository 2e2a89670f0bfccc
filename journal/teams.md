# Accounts that last, and things that a team owns

The reference is [docs/security.md](../docs/security.md).

## An account has an id

A name can be given out again once its user is dropped. Four places had to tell the two people apart: a restored view or model, a dropped table, a job, and
the list of running statements. Each compared a revision of its own with the one at which the name had passed on, and two used `>`, one `>=` and one `<=`. A whole restore
brings records from another count of revisions, so it set the account's to zero, and [a dropped user's view ran as his namesake](bugs/whole-restore-let-a-view-run-as-a-namesake.md).

| Option | Why not, or what it costs |
|---|---|
| Keep the revision through a restore into the same cluster | It mends the one script. A restore of an older backup still removes the record that the name was ever used |
| Never give a name out again | The same, and it breaks what the manual allows |
| Store ids in every grant, owner, view and model | The engine knows a view's definer and a query's user by name, so each would be translated both ways, and every such record migrated. It closes no further hole |
| **A random id on the account. Live records keep names, and whatever outlasts the account notes the id** | Chosen. One field each on accounts and jobs |

Live records are safe with names because a name is not given out while one of them has it. Dropped tables now follow the same rule: they lose the name when the account goes.
A backup needs nothing new, since it holds its accounts. A role is an account like any other, so it can own things on the same terms.

Our first guess was that the first account of a name could have an id that follows from the name, so that it adopts what a login made before passwords were asked. But a
whole restore of an old backup can make a second person the first again. So ids are always random, and only a login, which never had an identity, passes to the first account of its name.

**Old backups.** A folder and its backups are migrated apart, and must agree. An id made from the name and the revision would carry the hole into every folder that had already been restored.
We considered telling such folders by their negative revisions, but those vanish as objects are renamed or dropped. So a migrated id is a digest of the name and the salted password. That errs
only one way: a user who changed her password between a backup and the upgrade is taken for another, and an administrator must hand her restored table back.
