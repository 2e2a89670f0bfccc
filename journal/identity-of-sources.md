# The identity of a model's sources

**The problem.** A model holds the keys and categories of all that has fed it, so reading those takes a right to each source. Format 3 knew a present source by its age, and a past one by a table's id or a view's name and text.
An outside check found [five ways round that](bugs/changed-sources-opened-a-models-keys.md), and [two by which rightful readers were shut out](bugs/comment-took-readers-rights-to-a-model.md).

## Options

| Option | Verdict |
|---|---|
| Compare the ages of past sources too | Not built. One date cannot stand for sources that were read at different times, and a restore shifts all dates |
| An id in the record of each table and view | Not built. A table's id names its history, so a restored copy needs another |
| An id for each attached catalog | Not built. The same files, attached again, would be strangers |
| **A lineage and an edition, in the rights** | Built. The rights already follow an object through renames, drops and backups, and one method replaces them |

A catalog's lineage is a digest of where it is, and an attached table's edition follows from its Iceberg UUID or the write that made its folder. A folder that another program writes has only its place.

A `Reading` is one source with the views around it, from the engine's own analysis. A table that is read directly and through a view has two, so the view cannot excuse the first.

## Who sees

A reader needs the very edition, directly or through the very views. The owner has read it all once, and must be able to replace her table every night, so she needs only a right to what the lineage has become, if anything.
A dropped source used to guard nothing. That let a reader who never had a right see everything between `DROP` and `UNDROP`, so it now closes the model to all but the owner.
We considered keeping the grants of everything that was ever dropped, and gave that up: nobody could revoke them.

A restored copy has a lineage of its own, and stands in for its original only while that is gone. Of several copies the oldest does, or a grant on a new one with few rows would open the model. A copy first shared its original's identity, and [each then passed for the other](bugs/restored-copy-passed-for-its-original.md).

Recording each night's edition would fill the record in a few years. Two editions of one reading therefore become an unknown one, which says as much.

## The migration

It runs before the engine does, and on backups, so it follows names with the parser alone, through the model's query and its kept runs. Identities are derived from the records, so that a cluster and its earlier backups agree.
Who could rightly read a model keeps that: a source that was already gone guards it only if it returns. Three things cannot be recovered:

- Of a run that is no longer kept, format 3 does not say which view was around what, so any that was read with it counts.
- It names no attached table, only the catalog.
- A backup of format 1 [does not date its views](bugs/old-backups-change-who-sees-inputs.md).
