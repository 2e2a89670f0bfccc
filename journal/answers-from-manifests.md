# Answers from manifests, and limits that follow the cluster

**The problem.** `count(*)` over 300,000 files took 40 s, and `max(ts)` 32 s, although the manifests hold both. A `DELETE` of old partitions read all their rows.

| Option | Verdict |
|---|---|
| Trino's `applyAggregation` and `applyDelete` | Not built. They see no aggregate above a filter, so the connector would have to claim that it enforces the filter. One file across the edge of a period, or with a NaN, would bring back the whole scan |
| A split that makes up rows with the same count and bounds | Not built. It still counts 100 billion rows |
| **Take the files that the manifests answer for out of the scan, and combine** | Built, as `AnswerFromManifests` |

A file, or a manifest with all below it, is left out if its bounds prove that every row meets the condition and that the wanted figures are exact. So a doubt costs one file's reading, and never an answer.
These are read: a file with a NaN; one whose bound is a zero, since bounds forget its sign; one without the column; a bound of 48 bytes of text or more; and a finer time than milliseconds with a zone.
The greatest text is known only where all are equal, since the key above a long text can be of any length. The known row and the rest's go through the statement's own aggregate once more, so that NULL and NaN mean what they always do.

Not done: groups, even by the partition's columns; conditions that are not ranges of single columns; and another user's view, since `EXPLAIN` could show the figures. A deletion still lists its files on the gateway.

## Limits

- **Lines.** Of 60 users with one scan each, 28 were refused, because a line was only as long as four seconds' work. Now each of 100 to 300 users may have one place. Slots grow with the nodes, but slowly: a large scan uses every node, so more at once only divide the same cores and memory.
- **Splits.** One costs the gateway 0.28 ms, so 40 TB in pieces of 16 MB cost it 12 minutes. Sizing them by the planner's estimate would fail where a join's keys skip most files. So a split may be a sixteenth of what each core has already been given. By arithmetic, 400 cores reach whole files after 800 GB, and the gateway's cost falls to a seventh.
- **Thin scans.** On 997 nodes that trained, a grouping of 12 million rows took 8.5 s. Reading each file where it lies needs a third of the nodes, most of them cold. Now about 30 fetch the files. On 1,000 nodes that trained, the grouping then took 2.5 s, and 1.2 s in three more runs.
- **The cache of manifests** of a dedicated gateway gets a third of the heap beyond 1 GB: 2.3 GB of an 8 GB heap, where 40 TB of 40 columns weigh 2.1.
