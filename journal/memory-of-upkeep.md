# The memory of deleted rows, of merges and of a LIMIT's search

**The problem.** Three kinds of work decode a table outside any query's account, and each could end a node: [lookups after deletions](bugs/lookups-after-deletes-ended-the-gateway.md), [folding wide rows](bugs/folding-wide-rows-ended-the-node.md), and [planning a `LIMIT`](bugs/search-for-first-rows-ended-the-gateway.md).

## Layers of deleted rows

| Change | What it gains |
|---|---|
| A layer in use is held once, by a weak reference, and loaded by one thread | Memory no longer grows with the statements. Alone, it would leave the size of one copy unbounded |
| `PackedLines` | About 90 bytes a line, where the objects took about 360, by counting their fields |
| All layers are joined once they have over 50,000 lines, and twice those of the largest | At most about two lines for each file. Tiers alone allow 21 |
| An `INSERT` joins no layers | It neither waits for them, nor fails with a lost one |

A fixed budget for all layers was not chosen: a table beyond it could never be read again, not even to fold it. A large layer is decoded when the heap itself has room, and otherwise the statement is refused.

On a heap of 512 MB, seven `DELETE`s each took a row from each of 60,000 files, in 13 to 20 s. After each, a lookup took 0.1 to 0.2 s, and 40 at once 1.2 to 1.6 s. With bcc05fe3 one such `DELETE` had let those 40 end the gateway.

**What is left.** A statement still loads all layers of its table, and each round of a fold rewrites those that name its files. That needs layers which are cut by file.

## Rows

Nothing records a file's widest row. Its average misses one wide row among many, and the size of a row group is no better a guess: texts that compress well make groups of 500 MB from narrow rows. So the two are used apart.

- The group's size, capped at the largest row that may be stored, is a sure bound. A step books seven times that in `DecodingMemory`. Too high a bound only makes steps take turns.
- Whether a page can be written at all is decided from its real size, against the real heap.

Leaving wide rows unfolded, as joins do, would have kept their deleted neighbours for ever.

On a heap of 512 MB, rows of 20, 45 and 58 MB in arrays of texts were folded and joined. Single texts of 35 and 45 MB were folded, but joining their three files was refused each time, where bcc05fe3 ended the node. My guess is that Parquet's writer keeps such texts as its bounds; I did not check it.

## Reading a merge's output back

A step sums a hash of each row that it copies, reads its output with the real reader, and compares. The hash goes by bits, since SQL's equality overlooks a zero's sign and a time's zone. It cannot see a fault by which the inputs were already misread.

It makes a merge about a quarter slower. These are the seconds of an `optimize` that folds a few deletions, on one node of 1.5 GB and four cores of a busy machine. Old and new ran in turn, three times each, with three folds a time.

| Table | bcc05fe3: median (range) | Read back |
|---|---|---|
| 6 million rows of four numbers | 1.27 (1.15 to 1.39) | 1.59 (1.55 to 1.68) |
| 2 million short texts | 1.07 (0.99 to 1.23) | 1.32 (1.22 to 1.43) |
| 150,000 vectors of 128 | 0.92 (0.87 to 1.01) | 1.22 (1.09 to 1.40) |

## Tried by someone who did not write it

**The read-back gave no false alarm.** bcc05fe3 wrote 45 types, each plain and in an array, a map and a row, with extremes, NULLs, both zeros and odd NaNs. After the upgrade each table got more rows, a deletion and a new column, and 15 were widened. All 45 folds succeeded, and the third of the rows that was compared read the same before and after.

**The layers held.** For two minutes four clients deleted, updated and merged their own rows in the same 40 partitions, beside `optimize`, while each of three gateways was killed once. All 196 comparisons with their models agreed, after 159 confirmed changes and 37 that failed or got no answer.

Rows of many megabytes, layers of over 50,000 lines and many `LIMIT`s at once were not tried again.
