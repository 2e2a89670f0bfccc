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
