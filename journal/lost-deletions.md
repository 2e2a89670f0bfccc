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
- A layer of format 5 has only the bound of the history, until it is joined or folded away, which takes about seven days at most.

A layer has three copies and is placed by its table's key, as a manifest is. That is unchanged.
