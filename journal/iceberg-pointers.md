# Who decides a commit to an attached folder

**The problem.** A folder was its own transaction manager: a commit was the creation of `vN.metadata.json`. A review of 19a2af73 ran Iceberg's own Hadoop writer against that,
and [both were told yes](bugs/two-writers-committed-one-iceberg-version.md). Iceberg's specification calls the scheme unsafe. Within Weft it was also the cause of a dozen recorded bugs,
since names were used again after a drop, and nothing ordered creations, commits and drops. Each got a marker or a guess: `.changing-` files, spare manifests, a commit that was
confirmed or withdrawn, a search for lodgers, and regular expressions for whose a file is. Four stayed open, each with a proof that a folder allows no fix.

That design stays in 19a2af73, in `ChangeMarkers`, `Lodgers`, `TableFolder` and `FolderWrites`. [We had chosen it](attached-catalogs.md) because no other program could find a pointer
in our catalog. That was a false choice, since the folder can show what the catalog has decided.

## The protocol

1. The new version is written as a hidden draft with a name of its own.
2. The table's pointer moves by compare-and-set (`TablePointers`). That is the commit.
3. The draft is copied to `vN.metadata.json`, by an exclusive create, and the hint is written.
4. The client is told.

Whoever finds the pointer ahead of the folder does step 3 before it reads, and all write the same bytes. So other engines never see a version that was not committed, and can see all that Weft has shown or confirmed.
A drop moves the pointer first too, and the pointer stays, so that the next table goes on with its numbers. No late request can then name a file of that table, apart from the hint, which the next statement puts right.

**The pointer can be behind,** after a restore or a recovery. Step 4 comes last, so the folder has every confirmed commit, and the pointer only has to catch up. Each version has the property `weft.commit`, with the
cluster's family, the version's own number and the commit's id. Another engine copies the property into its version, where the number is wrong. A family is the id of the first cluster, and each restore hands it on.

**A restored copy beside its original** has a catalog of its own, so only the exclusive create orders the two. The loser takes its pointer back and tries again from the winner's version. That is why
[the server is still probed](bugs/conditional-writes-were-taken-on-trust.md), and why old versions are not deleted with each commit.

| Weighed, and not built | Why not |
|---|---|
| A unique folder for each table, and only a pointer, as the review proposed | Other engines find a table by its folder's name, and every existing table is in such a folder |
| Drafts named as a service names versions, such as `00007-UUID.metadata.json` | Trino's `register_table` takes the highest such file, and would see one that was never committed |
| Confirming at the pointer, and publishing in the background | A restore or a recovery would lose confirmed commits |
| The committing cluster's id in the stamp | A second restore of one backup would take the first restore's commits for foreign. A drill that wrote one row would lock the original out |
| A pointer for each catalog's name | Two names for one folder would have two pointers, and `DROP CATALOG` would lose them |
| The endpoint in a pointer's key | One bucket can have several addresses. Now two stores with one bucket's name share a key, which costs a needless adoption, or fails one of two simultaneous creations of Parquet |
| Always reading the pointer's version | After another engine has appended a version, that is a stale answer in silence |
| A task that finishes dead gateways' commits | Every gateway would need the connectors and the keys loaded. Such a commit was never confirmed, so nobody may count on it before a statement has looked |

## Which tables Weft created earlier

Nothing recorded that, and a folder may be out of reach or detached at the upgrade. So there is no step in the migration, and a table is adopted when a statement first names it. The evidence is in the folder. Trino signs every snapshot
with its `engine-name`, and makes one even for an empty table, but has no catalog that names versions by number. So a table is Weft's if its oldest and its latest version have only such snapshots, and all its versions have such names.
A table that Spark made, and to which Weft added rows, fails at its first version. We first went by `trino_query_id`, but a tester found, among 28 histories, that `optimize_manifests` leaves that out.

This cannot tell which cluster it was, so the first to write has the table. Nor does it see another program's change of properties alone, made before the adoption.

## Whose file it is

We had recorded that [no search for orphans can be safe](bugs/lodger-outside-the-catalog-is-not-seen.md), since a file does not say whose it is. But Weft names its files. Each now ends in `-weft-` and a hash of its table's UUID (`NamingMends`), also through a service.
The other way was a record in the folder of each statement's id. That needs a write before every write, and misses the manifests, whose names have no such id.

Through a service, a drop and `expire_snapshots` also delete what the table names within its folder. We first kept them to marked files too, which is safer, but then dropping a table that Spark or an earlier release had written freed no space.

## Folders of Parquet

They have the same pointer, since [one open bug](bugs/unconfirmed-table-outlives-its-gateway.md) was theirs. Other programs wait for `_weft_files.json`, so that name must repeat. A table that is not its folder's first therefore keeps its draft, from which a manifest that a late request has struck is written again.
A creation commits only if the pointer has not moved since it began, so a commit or a drop may delete the files of every write that it has seen. The `_weft_unfinished-` files stay: they tell a leftover from a file that someone has put back, which no order of commits can.

## What it cost, and what we got wrong

- We expected 2,000 lines less. `sql/lake` grew by about 900. The markers and guesses were a small part of it, and a pointer that may be behind needs rules of its own (`TableStanding`).
- A lookup of a table reads its latest version once more, and one of Weft's own also its hint. A commit adds a transaction in the catalog, and a draft to write and delete. None of this was timed.
- On three gateways, for 100 s and with two of them killed in turn, three writers added 207 rows, one a statement, while four others created and dropped tables. No row was lost or doubled, and pyiceberg read the same rows.
  After `weft recover` from a gateway that had missed a commit and a creation, both tables were whole and writable.
- That run showed that a creation which lost a race left its files, which no later table may delete. It now deletes them itself.
- A tester found that a search for orphans took a user's `X.parquet.bak`, since we looked for the mark anywhere in a path. The whole name must now fit. A copy under the same name, in another folder below `data`, [looked like the table's own](bugs/copy-of-a-file-passed-for-the-tables.md) too.
- The tester also found that pyiceberg could not read a table after a `DELETE`, as with 19a2af73: it cannot decode `DELTA_LENGTH_BYTE_ARRAY` in the files that say which rows are deleted. That encoding is now off. We did not measure what it saved.
- A table that was handed to a service was still read at Weft's last commit, which we had thought right since the pointer says so. The tester called it a stale answer, and it is now refused once the two differ. An overwritten version was also noticed only while it was the last.
- We first doubted every commit that Amazon's client had sent to Glue more than once. But it repeats each ordinary conflict ten times, so every overtaken replacement ended in doubt.
- A program that ignores all this can still overwrite a version, or commit the same number under another name just after Weft has looked. Weft then refuses to write, and to read an overwritten version. Only a service prevents it.
