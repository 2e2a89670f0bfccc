# Holders that can be relied on

**The problem.** The status, repair, drains and announced stops each had their own idea of a good copy, and all believed a node until it said otherwise.
So [a disk that hung](bugs/copies-on-a-hung-disk-counted-as-good.md) and [a newcomer behind a cut link](bugs/repair-clung-to-a-node-that-could-not-fetch.md) both passed for sound. The options were weighed, and not timed.

| Option | Verdict |
|---|---|
| Give each read a time limit, and mark the copy as damaged | It finds only the copies that are read, and a damaged copy can end up listed as lost |
| Drop the node's report, as if it were silent | It would hide what only that node has, such as a file that is not committed yet, and a silent holder is waited for in other ways |
| **Keep the report, and rely on it only while the node's disk answers its probe** | Chosen. `MaintenanceFindings.reliable` is asked wherever a copy is counted, or another is let go for it. What the node merely has still counts |

The probe takes a disk for hung after 30 s without an answer, which a busy one does not reach. Its copies then count as missing at once, and are made elsewhere after a further minute.
A doubted holder is only ever marked as leaving, so it is read until those who stay have every file. If no other node has room, it stays.

**A holder that cannot fetch** may be cut off, or its sources may be. The leader cannot tell which. So it is given up only while some holder has all files, and at most three in one group: otherwise a source that nobody reaches would draw one more node into the group each minute.
Those that were given up go on trying, and the first that gets on takes its place back.

A failed try alone was too slow a sign. Behind a link that drops packets each try takes a timeout, so a node with forty groups would not have tried the last for half an hour. Ten seconds without any piece now count for all of its groups.

**Not done.** The store's simulation has no disks that hang, failed deletions or cuts between particular workers yet.

## Tried by someone who did not write it

This is what the first form of the change did, on clusters of three to six nodes.

| Tried | Seen |
|---|---|
| Two workers added to three, one of them cut off from the other workers | **The moves did not end.** The balancer sent four groups to it, took them back, and began again: four rounds in 250 s, since nothing remembered that it had been given up. No copy was missing |
| One of three disks failed its syncs and another was replaced, under inserts | The new disk got all 114 files. The third worker's stop was rightly refused, for want of a witness. One group was still moving after 110 s, since the failing holder stayed and so could not let it settle |
| An announced stop after queries from Python, `weft sql`, a load, an export and scoring | Allowed after 3 s |
| The same after a query with a parameter, or an `INSERT` without a fetch, from Trino's Python client | **Held up** beyond the 20 s and 9 s that were waited. That client never fetches the last reply of these, or of its own probe |
| Nine odd or malformed statements at a gateway that is away | The two that read `system.nodes` were answered, and the rest turned away |

Hung disks, failed deletions and the recovery's search were only read.
