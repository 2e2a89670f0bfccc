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

