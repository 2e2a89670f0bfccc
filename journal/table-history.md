# A table's history by age

## The problem

Versions were kept by count. At one append every 3 s, the default of ten could undo 30 seconds. Each repeated the table's definition in the catalog, so with 200 columns and the highest count,
appends were refused after 1,007. A dropped table was gone at once.

## Where it lies

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Each commit writes a file that names the one before | One more synced file for each append, a lookup walks the chain, and its old end cannot be cut off |
| Trust the copies that nodes keep of unneeded files | Each node gives those up by itself, so a version could have holes |
| Keep one version a minute beyond the last hour | `FOR TIMESTAMP AS OF` would be wrong, or refused, for most moments |
| **Commits write a small record, and the leader moves those into pages** | Chosen. A commit does less than before, and stored records need no migration, since they are just records that have not been moved yet |

Pages are joined like the digits of a binary counter, so a day of one append a second is about 50 pages.

## What it costs

The pages are small. The cost is that each version keeps its own small file and manifest alive, and each stage of merging too. So a day's rows take five times their room or more for a day, and the collector remembers two or three files for each version.
After 20,000 appends, a table of 48 MB in 513 files kept 320 MB in 48,556, and its records took 17 kB of the catalog.
That is why room means the leader's memory as well as the disks, and why a backup leaves this history out. An appended version could be described as a prefix of a merged file, which would end that cost, but every reader would have to know of it.

Free space is known only from the last round of maintenance, and comes back seconds after the history is given up. So the retention shortens well before a disk is full.

## Rights of a dropped table

A role's name can be used again, and nothing tells the new role from the old. So a dropped table's grants stay among the other rights, where dropping a role takes them back. Ownership would have blocked the reuse of a user's name for a day, so it is checked when the table returns.

## Room for dropped tables

At first all dropped tables shared a 256th of the heap, and the oldest went beyond that. That [lost tables within seconds](bugs/later-drops-purge-dropped-tables.md).

| Option | Why not |
|---|---|
| Purge the oldest of the user who has most | It still loses a table within its day |
| Charge them to the ordinary quota | Dropping is the cure for a full catalog, and would no longer be |
| Many tables in one file, with nothing in the catalog | Grants must follow dropped roles, and the collector remembers each file anyway |
| **A small record each, the rest in files, and a quota of their own that refuses `CREATE TABLE`** | Chosen. Nothing is lost, and a drop always passes, even on full disks |
