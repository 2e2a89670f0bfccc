# Telling a disk that is not mounted from one that was replaced

## The problem

Both give a node an empty folder. After a replacement it should rejoin with no operator. Beneath a missing mount it must not, because it takes writes there that the disk [later hides](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md), and a cluster of one node founds a new, empty database.

## Options

Only the chosen ones were built.

| Option | Judgement |
|---|---|
| Refuse every empty folder at a member's address | Costs a command for each dead disk |
| **Record the mount point in the catalog** | Added later, since it survives a new container. It would not do alone: a single node, or gateways that all boot without their disks, have no catalog to ask, and a gateway has voted before it can read it |
| A marker in the folder beneath | It cannot be written while the disk covers it |
| A marker beside the mount point | That folder is usually root's |
| **A note in the user's state folder** | Chosen. It works for every kind of node, before any network |
| **`/etc/fstab`** | Chosen as well. It needs no earlier start and nothing writable, so it covers a first boot and a unit that allows no note |

## The rule

Each start notes the mount points under which the folder and its `store` lie, unless both are `/`. A start is refused if the path now falls through to a file system above that mount point. Any disk that is mounted there passes, and so does a link that was turned to another disk.
At first a folder that named the noted node passed too, as one whose files had been moved off the disk on purpose. That was wrong. The usual way to add a disk is to copy the folder onto it and mount it over the original, and a single node then answered from that stale copy and took writes. Now nothing beneath counts. The note goes by the folder's real path, so that a link does not get round it.

The catalog has the same note under the node's address, and it counts while the node that wrote it is a member. A starting node reads it before it takes that member's place, so it gets no copy of any file. A gateway has caught up and claimed its vote by then, so its real disk later returns as an old one does.

The way out was to delete the note, which cannot be done to the catalog's. It is now a file `without-disk` in the folder, which the error names and the start deletes. A flag would end up in `node.conf` and switch the guard off for good. The exit status is 1, so systemd keeps trying, and the node starts by itself once the disk is mounted.

Mount points come from `/proc/self/mounts`, because comparing devices would miss a bind mount. The systemd unit hides homes and `/var/tmp`, and its one state directory was the data folder itself, so it has gained a second.

## What it does not catch

A container that is made anew without its volume has neither note nor `fstab`, so it is caught only if a catalog has survived. The launcher makes an empty `jvm-temp` beneath the mount point before the check.
