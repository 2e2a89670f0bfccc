# What an analyst's everyday work reads and writes

## The problem

[Row order](row-order.md), [stopping early](stopping-early.md), [deleted rows](deleted-rows.md) and [the package for Python](python-package.md) had each been timed by itself, on a busy machine, mostly once. None had run in turn with the release, or at ten times the size.
The first run of all rows together found a range of 1% of the time at 5.7% of the bytes, and a lookup by a Bloom filter at 45 MB. Their targets are 2% and 30 MB. pandas took 2.4 s, so nothing was done for it.

## Counting bytes

| Count | Verdict |
|---|---|
| The engine's own | It leaves out the gateway's planning, and the store's rounding to units of 64 kB. It gave the lookup 17 MB where the nodes read 44 |
| All that the nodes' processes read | **Our mistake:** the scrubbers read about 5 MB a second on each node, whatever is asked. The 5.7% above was 3.6% |
| **The same, less the threads that scrub and monitor** | Chosen. It still counts what nodes send each other, and stray megabytes, so it errs upward |

## Where the bytes went

The footers of one copy showed that the row groups which a range touches are 2.0% of the table in the median. With no stray rows they would be 1.3%. The rest was read twice: the unit between two neighbouring short reads, each footer by each of its file's splits, and a Bloom filter's first unit once for its header and once for its bits.

| Option | Verdict |
|---|---|
| **A reader keeps the units that it read last** | `FileWindow`, which vectors' pages had already. It serves reads of up to 512 kB |
| **A node's splits share a large file's footer,** until 30 s after its last use | `SharedFooters` |
| A cache of units for the whole node | Every full scan would flush it. Not built |
| Read only a Bloom filter's one block of 32 bytes | The store would still read its unit and the header's, and these filters are about one unit long. Not built |
| Give the short strands at a file's end their own row groups | Not built. 12 of the copy's 399 groups mix far-apart rows, and cost the 0.7 points above. Those that a copy inherits from its source would remain |

On the same stored files, with three nodes on a busy Xeon, for five ranges and five keys:

| | Before | Both changes | Both, with no footer at hand (one range) |
|---|--:|--:|--:|
| A range of the copy, % of its bytes | 3.4 to 4.1 | 2.4 to 3.9, median 2.7 | 3.3, against 3.9 before |
| A lookup by a Bloom filter, MB | 43 to 49 | 18 to 22 | |

The changes were not built apart. But the lookup's footers are under 1 MB, so its gain is the window's. And about half of the range's gain needs the footers of an earlier query, as the benchmark has them.

## In turn with the release

A quiet machine of 32 AMD EPYC cores ran release 45dc9e81 and the build of "Leave the scrubbers out of the bytes that the everyday benchmark counts" in turn, three times each. Five clusters of three nodes ran at once, each on six cores, or eight for the appends:

    PYTHONPATH=python/src weft bench everyday few copy pandas --weft LAUNCHER
    weft bench everyday correct --rounds 7 --weft LAUNCHER       # one round on the release
    weft bench everyday tpch --scale 1 --weft LAUNCHER
    weft bench everyday lookup --scale 1 --seconds 5 --weft LAUNCHER
    weft bench appends --appends 1000 --seed 7

Each figure is one run's median, or a range of those. The last column is one run at `--scale 30`, on three nodes of 3 GB and two Xeon cores at a load of 75 to 140, so its times are rough. No answer was wrong.

| | Release | Now | Target | Ten times the size |
|---|--:|--:|--:|--:|
| A range of 1%, % of the bytes | 92, 90, 92 | **3.6, 2.2, 2.6** | 2 | **2.7 and 3.9** |
| The newest 100, MB | 595 to 596 | 0.8, 0.8, 0.5 | 10 | 1.2 |
| `LIMIT 10`, MB (on the Xeon, scrubbers included) | 178 and 276 | 0.3 | 10 | 0.5 |
| A lookup among 10 million tracking numbers, MB | 492 | 18, 22, 19 | 30 | **163** |
| A filter that matches nothing, MB | 593 to 595 | 42 to 43 | | 485 |
| The copy, MB | 623 | 106 | half | 1,090 |
| Copying, s | 8.1, 7.6, 7.4 | 4.5, 4.6, 3.7 | | 60 |
| One corrected row, s | 5.7, 5.3 | 0.31, 0.31, 0.26 | 0.5 | **0.85** |
| 100 scattered rows, s | 12.0, 9.4 | 0.65, 0.60, 0.57 | 2 | **2.3** |
| 1,000 scattered rows, s | 12.2, 9.8 | 1.07, 0.87, 0.90 | | 5.3 |
| What the three write | 122, 624 and 624 MB | 1.5, 7 and 27 kB | 1 MB | 1.5, 8 and 30 kB |
| A scan with 1% deleted, over one with none | 1.25, 1.06, rewritten | 1.09, 1.13, **1.23** | 1.15 | **1.22** |
| The same by processor time | 1.20, 1.12 | 1.12, 1.14, 1.18 | | 1.24 |
| Five million rows to pandas, s | | 2.4, 1.9, 2.1 | 4 | 3.3 |
| 100,000 rows from pandas, s | | 0.50, 0.41, 0.42 | 1 | 0.67 |
| TPC-H at scale 1, s | 11.0, 11.2 | 11.1, 10.5, 10.6 | no slower | |
| Lookups answered in the same time | 1,214; 1,528; 1,673 | 1,540; 1,699; 1,673 | no slower | |
| Their p99 beside training, ms | 41, 35, 42 | 36, 37, 33 | no slower | |
| 1,000 appends and 9 updates, s | 53, 46, 47 | **52, 52, 49** | no slower | |

- **The range misses its target at both sizes.** We had expected it to fall with size, as whole row groups matter less. It did not, and we did not look at that table's footers.
- **A Bloom filter's cost grows with the table,** so it cannot keep 30 MB at ten times the size. Only buckets can.
- **Appends may be a tenth slower.** The ranges overlap, and three runs cannot tell. The same holds for the scan's 1.15.
- The release cannot serve the package for Python. Trino's client took 87 and 62 s there, which was not repeated.

**Bad runs.** In the release's first run, its corrections did not end within the 165 s that we allowed, and its TPC-H ended when `weft unload` failed, with a message that we had cut off. The same limit ended every run of the appends before its last comparisons.
Our script also dropped the figures of `LIMIT 10` and the undisturbed lookups' latency, which is why those rows differ from the others.

## A second reading of the window and the shared footers

Five clients checked lookups, ranges and scans of two files of 75 MB on three nodes: after deletions, after the table was replaced, with two copies damaged in their footers and elsewhere, and with the third's node paused. No answer was wrong.
With every copy damaged or removed, the error named the file as lost, and `system.lost_files` counted the 735,000 live rows that the write-off then took. A footer is kept by its file's id and checksum, so it cannot go stale, and attached catalogs do not use this reader.

One cost was seen in the code, and not measured. Splits wait for a footer in turn and cannot be interrupted meanwhile, so while no holder of a file answers, several queries fail one after another and not at once.
