# Launching nodes

**The problem.** One command line must suit a 4 GB machine with one core and a laptop that runs five nodes. A node should
idle under 500 MB, and five should serve SQL within 30 s.

**Memory is one number.** `--memory` is the whole process. The launcher gives a third to the heap, for SQL; 400 MB is left
to the JVM; the rest is training's budget, off the heap. A one-core node with `--memory 3G` peaked at 1.36 GB resident while
it generated and stored 1 GB of a table, in 28 s. With the training budget, then 1.6 GB, that is just under 3 GB.

**The collector.** With one or two cores and a heap of up to 2 GB we use the serial collector, which has no threads to compete with training.
Otherwise G1. Its effect on training has not been measured. For five local nodes, one run each, on 24 cores that other work kept busy:

| Flags | Measured after | Gateway | Worker | All serve after | Load average |
|---|---|---|---|---|---|
| G1 sized for the machine (with native memory tracking) | 5 s | 587 MB | 428 MB | 22 s | 35 |
| The same without huge pages for malloc (no tracking) | 5 s | 581 MB | 447 MB | 19 s | 42 |
| Serial, each node pinned to one core (with tracking) | 5 s | 389 MB | 297 MB | 29 s | 34 |
| G1 sized for the node's threads, collecting after 20 s idle, native heap trimmed | 35 s | 449 MB | 327 MB | 29 s | 72 |

Our first guess, that huge pages were the excess, was wrong. Tracking showed 216 MB of committed heap, half of it in use, and 86 MB
of G1's own tables. The last row is what we ship; its three changes were not separated. With a quieter machine, five nodes served after 16 s.

A small node's heap [keeps the size that it has reached](bugs/resident-memory-creeps-through-a-night.md), and malloc is no longer asked for huge pages.

**Classes are cached** on each machine: see [that decision](class-caches.md).

**Builds never touch running nodes.** A JVM opens jars lazily, so replacing one can break a node hours later. Each build is a new
folder under `build/releases/`, made of hard links, and `./weft` runs the newest. A folder is deleted when it is half an
hour old and no process names it. `build/weft/` is a copy of the newest, for other machines.

**A pid file proves nothing.** The id may belong to another program by now. `weft local` and the test harness signal a process only
if its command line names the node's folder.

## The idle node

A later run of `weft bench sql` found 615 to 695 MB a minute after a query, and we first suspected that the finished system had simply grown.
Native memory tracking said otherwise. Of five nodes, one had 793 MiB, and its fellow gateways 449 and 458. It alone had run a task of
`SELECT count(*) FROM tpch.tiny.nation`.

| Committed, MiB | That gateway | A worker |
|---|---|---|
| Heap (in use) | 472 (371) | 128 (49) |
| Classes and symbols | 139 | 108 |
| G1's tables | 59 | 55 |
| Compiled code | 49 | 41 |
| Threads | 21 | 9 |

The TPC-H generator builds 300 MB of text for its comments, even to count rows, and holds it by a soft reference. The JVM clears those after a second
for each free megabyte. `-XX:SoftRefLRUPolicyMSPerMB` would also clear the JDK's caches of method handles, on which planning depends, so we cleared this one
reference, 25 s after the last such task, and shrank the heap once. The text is [no longer held](bugs/sample-text-is-outside-the-nodes-memory.md), and that is gone. Five nodes, `tpch.tiny.orders`, one run each, MiB:

| | Just after the query | A minute later: gateways | Workers |
|---|---|---|---|
| Serial collector, text released | 693 to 770 | 490 to 508 | 393, 394 |
| The same, and the heap shrunk to twice its live data | 704 to 765 | 416 to 426 | 335, 336 |
| G1 | 821 to 903 | 426 to 485 | 341, 353 |

The target's 500 MB are 477 MiB, so one gateway with G1 was still 2% over. At 9540b5a, `weft bench sql` found
[348 to 443 MB](runs-on-one-machine.md#as-a-database).
