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

**What is left.** A statement still loads all layers of its table, and each round of a fold rewrites those that name its files. That needs layers which are cut by file.

## Rows

Nothing records a file's widest row. Its average misses one wide row among many, and the size of a row group is no better a guess: texts that compress well make groups of 500 MB from narrow rows. So the two are used apart.

- The group's size, capped at the largest row that may be stored, is a sure bound. A step books seven times that in `DecodingMemory`. Too high a bound only makes steps take turns.
- Whether a page can be written at all is decided from its real size, against the real heap.

Leaving wide rows unfolded, as joins do, would have kept their deleted neighbours for ever.

## Reading a merge's output back

A step sums a hash of each row that it copies, reads its output with the real reader, and compares. The hash goes by bits, since SQL's equality overlooks a zero's sign and a time's zone. It cannot see a fault by which the inputs were already misread.
