# Eighteen holes of four kinds

An independent test of bcc05fe3 found that plain grants and revokes held in 1,440 reads, and that roles, handovers, transactions and restores did not: it had eighteen finds.
They had four causes, and a few more lay in errors. Each is mended in one place. `PlantedSecretTest` has the cases. Nothing here was timed, and the designs that were not chosen were only thought through.

## Two moments

In a transaction a right must hold at its snapshot and now. Each method of `Permissions` mixed the two by itself, and one forgot the snapshot. Now `RightsAt` knows one moment, and every question is put to both.

What are the present rights of an object that has left its name?

| Option | Why not |
|---|---|
| Its owner at the snapshot, as before | She may have handed it over first |
| Follow it by its identity, and close what is gone | Our first design. A dropped view or model leaves no record, so an owner's transaction would lose what she herself had dropped. We promise that it keeps that |
| A record of each handover | It would need an end, and nobody knows the oldest transaction of all gateways |
| **A count of handovers in the account** | Chosen. If it is the same at both moments, all that was hers still is. If not, she loses too much, and begins a new transaction |

Identity is still followed for one thing: a table that was moved to another schema goes by that schema's grants.

## The roles of a statement

Trino makes a session, with its roles, before the statement has a snapshot, and hands that object on.

| Option | Why not |
|---|---|
| Catch up before every session | A round trip for each lookup, and `system.jobs` must answer without a majority. A statement in a queue would still mix two moments |
| Fail a statement whose roles turn out to differ | `GRANT` on one gateway and `SELECT` on another would fail now and then |
| Replace `current_groups()` in the plan | `enabled_roles` and its kin ask the session, on two paths |
| **After the analysis, put the snapshot's roles into the session, and analyse again if they differ** | Chosen. It sets one private field. Only statements that ask for roles pay |

## Who has read what

An owner needed a right only to what was left of a model's sources, since she had once read them. That was an inference, and a flag said when not to draw it. Three ways in missed the flag, and an import was a fourth.

Now each `Reading` has its readers. An owner gets that allowance only for readings that she or one of her roles made. When a model or a copy passes to an owner, she becomes a reader of what is open to her at that moment, and of nothing else.
A grant of `INSPECT` to the owner stands in while it lasts. An import's sender becomes a reader, since he has the file.

Our first design recorded only the user as whom the query ran. That closes a team's model for good after its usual work: a member clones it, trains on two nights of rebuilt tables, and promotes.
The old guess that a table of the same name and owner is the same had covered that. So a reading also records those of the user's roles that own a model and could read the same. Analysing the query as each role would be exact, but lists an attached folder's files again for each. Their grants suffice.

We first meant to merge the readers of equal readings. For two editions the merger is an intersection, which would take a member's own reading from her. Readings with other readers now stay apart.

The migration has only the flag to go by. It does not believe it where `INSPECT` may have cleared it, or where a kept version shows that another user read rows that depend on their reader. Closing every older model whose source has been replaced would have closed nearly all.

## What can be shared

`OpenedSources` already had the right test, for `GRANT INSPECT`. Views of a model's inputs, keys, batches, drift and `source_snapshots` now pass it too, and so does a handover's trial.

A function's argument in a view is computed in its owner's session. We could have computed it in the reader's. Then the reader would choose what the owner's rights are used on, so it is refused. A computed text may depend on the date or the time zone as well; such views work, but cannot be judged at a handover.

## Names and identities

- A commit requires the maker's account. If she was only dropped, her statement goes on, and what it makes keeps her name from being reused.
- Giving each job its model's id looked right, and is not enough. A restore keeps the id and takes back the model's sources, so a job from after the backup would quote a table that the model no longer knows of. Deleting the jobs would lose the administrators' history. So a restored model is dated from its restore.
- A frozen query could have run as the present owner. But `current_user` would then give other rows. It needs no right instead, as with stored tables.
- Schemas have no identity, so the dropped tables of one that was renamed cannot be told from those of one that was dropped. At a handover, the doubtful ones pass to nobody.

## Errors

Trino resolves versions and columns before it asks the guard, in a dozen kinds of statement. Listing those would miss the next one. Refusing every look-up would break `CREATE TABLE IF NOT EXISTS` and listings, and refusing every
request for columns would break views, whose tables are planned in the reader's session. So the connector remembers the very handles that it gave to a user without sight, and describes none of them. Such a user gets a blank view in the place of a closed one.

## Tried by someone who did not write it

- **Sound work.** A folder of bcc05fe3 with five users, a role, views and six models was upgraded. 160 reads, among them the listings behind JDBC's metadata calls, were compared with that release's, there and on objects made afterwards, and so were 79 statements of a team's work, with dbt's swaps.
  They agreed in whether they failed, in their numbers of rows and in whether they showed a secret. The one exception was intended: a view of the inputs of a model whose source its owner could not grant.
- **Chains** of clones, promotions and handovers showed nothing in 32 looks, with the source present, dropped and made anew. Nor did imports, in 9.
- **Transactions** were right in 15 of 17 sequences of moves, handovers and drops. [Two regained an object](bugs/transaction-regained-what-was-moved-and-dropped.md).
- [A queued statement](bugs/queued-statement-got-a-namesakes-rights.md) got a namesake's rights, and [a handover that broke off](bugs/broken-off-handover-left-dropped-tables.md) left dropped tables to the former owner.

Attached catalogs were not tried.
