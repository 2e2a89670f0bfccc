# Moving frames

A sensor's queries were quadratic. Trino searches a run of NULLs anew for each row under `IGNORE NULLS`, and builds most aggregates anew for each frame whose start has moved.
Filling four million readings forward took 90 times DuckDB's processor time, and a moving maximum of 288 rows nine times.

## Aggregates

| Option | Why not, or why |
|---|---|
| A monotonic queue for extremes, and sums of squares for deviations | Two special cases, of which the second cancels, and neither helps a frame that jumps. A model's source uses neither function: it has `max_by` and `exact_stddev` in their place |
| Two stacks of states | About three steps for each row, but a state for each row of the frame, and it begins anew whenever an end moves back |
| A whole segment tree | Any frame costs a logarithm, but the memory follows the partition, however short the frames are |
| A tree of rings that remembers each level's last span | Chosen, as `FrameTree`. About seven steps for a sliding frame and a logarithm for any other, with a third of a state for each row of the longest frame |

The first three were weighed, not built. The tree calls the aggregate's own functions, so it knows no type, and NaN, the two zeros and ties go as they do in a plain reading. It takes a list of aggregates that were tested,
since nothing says of an aggregate that combining leaves its second state alone. Trino's `max` even assumes that this state is not empty, so empty ones are never made.

Frames that only grow, that do not overlap, or that have about 24 rows or fewer stay with Trino's function, and keep their bits. So do `count`, and `sum` and `avg` of doubles and integers, which take rows out again.
Those still read a frame anew while it holds a NaN or an infinity, or if it jumps. `DISTINCT`, `ORDER BY`, approximate and collecting aggregates, and aggregates in row patterns are as slow as before.

**Low bits.** A plain deviation now rounds in another order, which follows from the partition's sorted rows and not from files, pages or nodes. Parts are merged by the distance of their means, so nothing cancels.
No held-out row changes sides: a source never runs these functions, but their exact versions, whose sums lose nothing in any order, and a `TRANSFORM` has no windows. The test demands equal bits of those.

## NULLs

Remembering the last value found cures `last_value` over a growing frame, and nothing else. `PresentValues` instead keeps a bit for each row and a count for each 64, so that all five functions are two counts and one search, for any frame and offset.

## An ordered aggregate sorted for each row

Once `max_by` [kept its `ORDER BY`](bugs/max-by-lost-its-order.md), such a call over whole partitions of 28,000 rows had not ended after nine minutes. For an unchanged frame Trino adds no rows, and that alone made it sort them all again.
Adding none now does nothing. Over a frame that grows or moves, such a call still sorts for each row.

## Measured

Four million readings in 100 partitions, as in `weft bench everyday WINDOWS`, through the Python client. One node of 4 GB and DuckDB shared eight cores of an Emerald Rapids Xeon at a load of 55 to 105, so these are processor seconds.
Each query meets only one of the changes. The average and the maximum of 288 ran old and new in turn, three times after a first run. The others' old and new runs were minutes apart, two to four of each.

| Work | Before | After | DuckDB | After, over DuckDB |
|---|--:|--:|--:|--:|
| Filling forward | 157–159 | 5.8–7.2 | 1.7–1.9 | 3.4 |
| `lead`, ignoring NULLs | not run | 6.2–7.3 | 1.6–1.7 | 4.1 |
| Maximum of 288 rows | 19.6–21.4 | 7.2–7.8 | 2.2–2.5 | 3.2 |
| Maximum of 10,000 | not run | 6.8–8.0 | 4.5–4.7 | 1.6 |
| Deviation of 288 | 18.4–19.4 | 6.8–7.3 | 2.3–2.4 | 3.0 |
| Deviation of 10,000 | not run | 6.8–7.2 | 3.2–3.3 | 2.2 |
| Maximum of up to 1,000, by a column | not run | 8.0–9.6 | 3.1–3.2 | 2.8 |
| Average of 288, which did not change | 6.4–7.0 | 5.9–6.5 | 1.6–1.7 | 3.9 |

All answers agreed with DuckDB's. **The target of three times DuckDB's time was missed for short frames and for NULLs**, where the clock showed three to five times. The guess that the functions were all of the gap was wrong: each now costs about what the average does, and 57% of that is Trino's sort.

A merge sort in its place ("Try sorting a window's rows by merging") took filling forward from 5.8–6.1 to 4.0–5.3, and the maximum from 6.7–7.0 to 4.8–5.4. It gained little on shuffled rows (9.6–10.1 to 9.0–9.6), and lost with no `ORDER BY` (1.8–2.5 to 2.6–2.9).
It also needs 16 bytes for each row that nothing books, so it was reverted. Sorting extracted keys is the next thing to try.

`MovingFramesTest` failed when the tree combined in the wrong order, when the search was off by one, and when memory was not booked.

## A second reading

No answer was wrong. On three nodes, 103 calls over six kinds of frame agreed with the release: ties of `max_by`, zones, padded texts, decimals whose parts pass 128 bits, and `IGNORE NULLS` in the frames of row patterns.
Three million rows agreed with DuckDB, also when 174 MB were spilled. Sources with twelve kinds of window gave the release's means and scales. `max_by` of n values of up to 70 kB agreed with a plain sort.

Small partitions lost nothing clear. These are processor seconds for 1.5 million rows on one busy node, three runs in turn after a first:

| Rows in a partition | Release | Now |
|---|--:|--:|
| 3 | 3.1–3.6 | 2.6–3.7 |
| 28, of which only the last use a tree | 1.7–2.3 | 1.9–2.8 |
| 32, each to the end | 3.5–3.7 | 1.8–2.3 |

A tree's state of an exact sum was booked at 56 bytes and takes about 180, since the estimate was made for many groups in one object. It now counts the object too. A sum that two doubles cannot hold still takes more than is booked.
The trials also met [an older fault of row patterns](bugs/pattern-sharing-an-expression-with-its-window-failed.md).
