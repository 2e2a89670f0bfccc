# Room for saves

## The problem

On 100 machines whose disks of 8 GB were three quarters full, a job lost two attempts, and its end stalled for 25 s. The cluster had about 200 GB free, but single disks filled for seconds.

A node's save always went to its own disk and its partner's, whatever room they had. A disk learned that it was full only by filling, although a file's size is known before it is sent.
A copy that is refused goes elsewhere, so that was harmless in itself. But every save is first drafted on its own node's disk, and a draft that is refused ends the attempt.
Third copies made it worse. They were allowed by the free bytes of the moment, with the reserve counted as free, and were then dealt to triples by chance.

## The options

| Option | Why it lost or won |
|---|---|
| Put free bytes into heartbeats, and choose by those | Workers hear no heartbeats. And all nodes save at one moment, so all would choose the same roomy disk |
| Refuse a file at its first piece | The copies travel side by side, so the other one may be whole and synced by then, and wastes the very room that is short |
| Draft on another node when the disk is full | It cures the last step only, and the draft is what lets a failed copy be sent again |
| Make the save wait for room | It holds the job's memory, while other disks have room |
| **Ask each disk first, and let it promise** | Chosen. It costs one call for each copy of a file of 4 MB or more |

## How it works

`RoomSeeker` asks the usual group whether the file would leave room for four more, above the reserve. Each disk answers from its `RoomLedger`, which subtracts what it has promised to others, and measures by its own node's drafts if those are larger.
If one refuses, up to eight groups are tried, and then all again for room for two more, one, and none. So the disks with most room fill first, and none is near its end while another is at ease. If none is found, the file goes where it always did.
The writer's own disk is asked too. If it is short, it keeps no copy, and so has the room for its next draft.

The other groups are drawn by a key. Leaving out the refusing node alone would have been simpler, but `HomeGroups` joins every node that is left over to the same last pair, which all such writers would then have filled.
A group that has fewer copies, lies in one rack or adds a sick node is never taken for its room.

A third copy takes only disks that are at ease, and its draft stops once its own disk is not. It is tried again a minute later. Table files keep their plan, since their buckets must meet, and the balancer already minds each disk's room.

## What it gained

Four local nodes had disks in memory, one of 520 MB and three of 1,100. They trained about seven million weights with Adam for 60 iterations, with a commit at every sixth. Each build ran once, on busy cores.

| | 45dc9e81 | Now |
|---|--:|--:|
| Attempts | 2 | 1 |
| Least free on the small disk, of which 256 MB are the reserve | 264 MB | 405 MB |
| Nodes that were called sick | 1 | 0 |
| Seconds | 12.0 | 9.2 |

The fingerprints were equal. The run on 100 machines has not been repeated.

## What is left

A disk that tables or other programs fill to less than one draft still costs an attempt. So do saves that come faster than old ones are collected, once all disks are full.
