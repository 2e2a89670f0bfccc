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

## A role as an owner

In a trial of a team's first month, a model whose author had left could not be trained even by an administrator, and a colleague with `GRANT ALL` could neither restore a version nor change the schedule.
The workaround was a shared account, which blinds the audit log.

We considered a grantable right to alter. It leaves the query running as one person, who still leaves. So the owner's name may be a role's, and `Permissions` asks whether it is among the
user's names. A view or a model of a role runs with the role's rights and not a member's, or its rows would depend on who sent `TRAIN`.

Three things were not obvious.

- Trino spares only the definer himself the check that a view's owner could share its tables. Members were refused their own role's view over a table that the role may only read, so `TableGuard` spares them too.
  An attached catalog's guard is not told who sent the statement, and still refuses.
- Replacing a view made it the replacer's, so the first run of dbt would have taken every view from the team. It now stays with a role that the replacer has.
- A dropped table counted against its owner's quota, which a handover to a role would have escaped. It counts for each member.

## A handover shows nothing new

| Way in which it could | What stops it |
|---|---|
| A view's or a model's grantees get the new owner's rights | The grants go, unless the former owner could have granted all that it reads. That is asked by analysing the query in her name while each read also needs the right to share. A list of the tables used would have missed the models that a view scores with |
| Dropping the grants is not enough: those with rights to the view's schema, and views around it, read it too | The view is marked `inherited`, and is closed to all but its owner until that owner grants on it. Refusing such handovers would have made `DROP USER` fail for somebody else's grants |
| An owner needs a right only to what is left of a model's past sources, since she once read them. A receiver did not | Unless the receiver passes the strict test of any reader, the model is marked `inherited`, and its owner stays a reader |
| `DROP USER` hands on a table, and then finds that its former owner cannot grant her view of it | All objects are judged before any is moved |

Our first design left that mark on a model for good. But a source that dbt replaces fails the strict test on the first night, so nearly every real handover would have left the team unable to export
its model or read why a night failed. Granting `INSPECT` to the owner now lifts it, which takes the consent of someone who could grant the sources.

Each object is a transaction of its own, since a leaver's views can exceed one. The account goes last, so a `DROP USER` that breaks off can be sent again.

## The grant that opens inputs and drift

A colleague sees a model's inputs only if he may read the very tables that fed it, and one replacement ends that. The owner may now grant `INSPECT`. The question was how long it holds.

| Option | Why not, or what it costs |
|---|---|
| For good | The owner grants it over her own table, and then refits to one that she may only read |
| While the owner could grant every source, as for views | An administrator's grant over a table that the owner may only read would never hold |
| For the tables that had fed it by then | dbt builds a table under another name and swaps it in, so the grant would last one night |
| For those, and later tables of the same name | Whoever may create a table in the schema, or is given one of that name, inherits the consent |
| **For those, and later tables of the same name and owners** | Chosen. Each reading notes digests of both, about 130 bytes |

The noted owners also answer whether she could have granted a table that is gone. Readings from before format 5 have none, so a model of that age whose source was dropped needs an administrator.

## The reader's roles

Trino has a provider of groups, but the system's own queries pass it by, and it knows nothing of transactions. `InternalSessions` already sees every session, so the roles are set there.
A transaction gets only those that it had at its start and still has. A model's query that asks for them freezes them with its tables, or a change of roles during a night would give a restarted job other rows.
Shared answers and the short path already refused any text that calls `current_groups()`, views included, so they needed a test and no change. Such a view is therefore never shared, even among readers with the same roles.

## What a second pair of eyes found

Someone who had not written this used it on three gateways with passwords, and read the diff for other ways in which a model or a text changes hands. There were three, each shown on that cluster before it was mended:

- [A clone or a promotion into a role's model](bugs/copy-into-a-roles-model-opened-its-source.md) is a handover by another name. Judging all of the copy's sources would have closed the team's model after every promotion of its own clone, so only the new ones count.
- [A view with `SECURITY INVOKER`](bugs/handover-lent-rights-to-an-invokers-view.md) gains rights when its new owner's views read it. Dropping its grants would have broken the usual such view, which reads tables that its owner cannot grant.
- [A schedule](bugs/schedule-told-too-much-after-a-handover.md) remembered who had set it, and quoted errors to whoever owned it.

The filled list of privileges also led to [a `REVOKE` that failed](bugs/listed-owner-could-not-be-revoked.md).

These held:

| Tried | Result |
|---|---|
| Views of two nested roles inside each other, and a member's view around them | Members read them, and a grantee from outside is refused |
| A role revoked from a role, after repeated counts, lookups and a prepared statement on another gateway | All follow at the next statement |
| 60 changes of a role, each read at once through another gateway, with and without passwords | None was stale. Without passwords nothing makes the gateway catch up first, so this is likely and not certain |
| Refits by an owner to whom the source is closed, with casts that fail only on the replaced rows | No old value was shown |
| An upgrade from 45dc9e81, then `INSPECT`, a rebuild, `DROP USER` with an heir, a namesake, and three partial restores of the old backup | The grant held, and the namesake got nothing |
| JDBC's `getTablePrivileges` | The driver refuses it, with "privileges not supported" |
| `SET ROLE` on 45dc9e81 | A named role failed there too, so only `NONE` is newly refused. Its documents mention neither |

Races were read and not run. A handover rewrites the model's record, which a refit, a promotion, an import and the start of a job each require to be as they saw it.

The mark on models, and the guess at rebuilds, were [later replaced](four-kinds-of-hole.md#who-has-read-what).
