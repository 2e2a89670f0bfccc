# What a lost record of deleted rows takes with it

**The problem.** A layer of deleted rows is one file. If it is lost, the files that it names must go, or deleted rows would return and updated ones appear twice. Nothing else knew those files, so [a write-off took the whole table](bugs/lost-deletions-emptied-the-table.md).

| Option | Verdict |
|---|---|
| Drop the layer alone, or go back to the version before it | Deleted rows return, or confirmed later ones go |
| A second file that lists the layer's files | It is written by the same commit to the same nodes, and is lost with the first |
| The table's version in the root, against each file's origin | A merged file has the origin of its oldest rows, so later rows would go with it. And a joined layer has a recent version, however old its lines |
| The layer's own lease as a bound, with nothing stored | Unsound: a long statement joins layers that name files younger than its lease |
| The files of the oldest version that has the layer | Sound, and needs no format. It fails once that version has expired. Kept, as a second bound |
| **The range of the files' leases in the root, and a Bloom filter of up to 64** | Chosen. It costs 100 to 300 bytes for each layer in each record of the table |

A lease belongs to one statement or one round of merges, so whatever was begun after the newest named file is spared. The filter lets one other file in 10,000 through.

**A restore renames all files.** The root notes the layer's serial, so it can tell. It then falls back on the restore's own lease, and spares what was written since.

**Earlier versions.** Those that need no lost file stay, so a history can have gaps. The records in the catalog lean on their successors, so a write-off moves all of them into pages, one for each unbroken run.

**What is still taken without need.**

- A layer of over 64 files takes every file whose lease lies among theirs, unless the oldest version with that layer is still kept and lacks it. That can be the file of a write which began before the newest of them and committed after the deletion.
- A restored layer takes all files that were restored with it, even those without deleted rows.
- A layer of format 5 has only the bound of the history, until it is joined or folded away, which takes about seven days at most.

A layer has three copies and is placed by its table's key, as a manifest is. That is unchanged.

## Tried by someone who did not write it

Twelve tables on one node took 518 random inserts, deletions, updates, merges, added columns and runs of `optimize`. Four had been begun by bcc05fe3, and two had 100 partitions. In four rounds the node was killed and lost 103 layers, and in the last also 19 pages of history, 23 data files and 3 manifests. Each time four tables lay dropped, and were brought back after the write-off. Six times a table had first been restored from a backup.

| Checked against a model of every version | Result |
|---|---|
| No deleted or outdated row returns, in 25 write-offs that took rows | Held |
| A row that was inserted after the loss stays | Held |
| `system.lost_files` and the write-off count what went | Held. One count differed, where the script most likely mistook an older dropped table for its namesake |
| A lost layer takes no more rows than the files with deleted rows had | Held, except once for a restored table, which lost all its 4,537 rows where 3,514 were in doubt |
| 1,466 reads of kept versions by number, and 668 by time around the gaps, also after a whole restore | Each was right, or refused if its version had gone |

Twice `system.lost_files` still listed a file just after the write-off. Only the record of a recent merge needed it, which expires by itself and is in no backup.
