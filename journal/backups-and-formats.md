# Backups and formats

## Backups

**The problem.** A backup must show one moment of a database that is in use, and restore to a cluster of another size.
Files never change, and a pinned snapshot keeps its files, so a consistent backup needs no pause: list one snapshot and follow its roots.
The difficulty is the way back. A file's reference holds its lease, which is a revision of the old catalog, and its copy group.

| Option | Why not |
|---|---|
| Copy the nodes' folders | Not of one moment, three times the size, and only for a cluster of the same shape |
| Dump SQL, Parquet and safetensors | Loses old versions, history and the snapshots that models were trained on, and must be taught every new kind of object |
| Restore files under their old references | The new catalog would have to jump past the old one's revision and adopt its groups, and the collector's safety rests on both |
| **Write the files afresh, and replace the references as text** | Chosen |

Only the last was built. It uses nothing but the store's ordinary writes, and knows no record's shape. It backs up every key but a
few that describe the cluster, so users and grants came along without a line for them. Two things did not fit:

- **Model manifests became compressed** while this was being written, which hid their references. The renaming now looks inside
  packed JSON, and `Manifest` says how a payload may name its children. `BackupTest` would catch a third way only for tables and models.
- **Rights compare revisions**, to tell a table from a later one of its name. A restore shifts them below zero, which keeps their order.
  Jobs are named by revisions too, and are left out.

At first the client did the walking, and the folder was on its machine, since we could not assume any shared storage. [The nodes now write it](parallel-backups.md). Through the client, on one busy machine, a backup of 311 MB took 4.5 s, and 1.8 s when nothing had changed.

## Formats

An audit of everything stored or sent found a number on nearly all of it, and these faults:

- A node whose identity file had another format **advised deleting it**, to join as a new node. That would have orphaned every copy
  on the disk. It now names both formats and stops.
- A gateway took a catalog image of another format **for damage**, set it aside and started empty. Each gateway of an upgraded cluster
  would have done the same. `UnknownFormat` is now told from damage.
- A copy ends with its format, but nothing reads it. A check would cost a read for each read, so the folder's number stands for it.
- Most catalog records have no number of their own. The first byte of each log entry stands for them all.
- Segments of the loss history had none, and gained a column. The number of the manifest that names them rose to 2.

## One migration

Up to format 2 nothing was ever rewritten. Each old form lived on as a branch in the reader, and the repair of split schemas polled the catalog every second for ever, since a restore could bring more.
Format 3 needed real changes: running jobs end, models get the list of tables that fed them, and stored losses must not be compared with weighted ones.

| Option | Verdict |
|---|---|
| Each reader takes every old form | What we had. No branch can ever be deleted |
| The leader migrates in the background, while the cluster serves | Every reader must again know both forms meanwhile, and a driver could resume an old job before its step ends it |
| Rewrite the catalog's files offline, on each gateway | Three logs would have to come out alike, outside Raft |
| **Pure steps, committed before a gateway starts its store and SQL** | Built. Nothing else writes users' records then, so a step needs no conditions. Each piece also rewrites `cluster/format`, which orders gateways that migrate at once |

Because the steps are pure, a restore runs the same ones on an old backup's records in memory, and the cluster never holds an old record. The price is that a step cannot read a file. So Iceberg tables are [adopted when first named](iceberg-pointers.md),
and not by a step. A new cluster pays one commit at its first start. The others were weighed on paper only.

## Monitoring and configuration

All five ports of a node were taken, so the metrics are on the first, in a filter ahead of the one that asks for passwords. The price
is that a node which is still waiting for its gateways answers nothing, and that no metric may carry a name.

The configuration file is turned into options by the launcher. The heap must be sized before Java starts, so the script had to read it
anyway, and a second reader in Java could have disagreed with the first.
