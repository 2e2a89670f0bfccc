# Launching nodes

**The problem.** One command line must suit a 4 GB machine with one core and a laptop that runs five nodes. A node should
idle under 500 MB, and five should serve SQL within 30 s.

**Memory is one number.** `--memory` is the whole process. The launcher gives a third to the heap, for SQL; 400 MB is left
to the JVM; the rest is training's budget, off the heap. A one-core node with `--memory 3G` peaked at 1.36 GB resident while
it generated and stored 1 GB of a table, in 28 s. With the training budget of 1.6 GB that is just under 3 GB.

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

**No class-data archive, so far.** An earlier experiment cut a one-core worker's start from 11.9 s to 8.2 s with one. But it is 99 MB,
fits only one JDK build and one set of jar timestamps, and needs a training run in the build. Start-up is within its target without it.

**Builds never touch running nodes.** A JVM opens jars lazily, so replacing one can break a node hours later. Each build is a new
folder under `build/releases/`, made of hard links, and `./weft` runs the newest. A folder is deleted when it is half an
hour old and no process names it. `build/weft/` is a copy of the newest, for other machines.

**A pid file proves nothing.** The id may belong to another program by now. `weft local` and the test harness signal a process only
if its command line names the node's folder.

A later run of `weft bench sql`, on a finished system, found 615 to 695 MB a minute after a query
([benchmarks](../docs/benchmarks.md#as-a-database)). We do not know yet where the difference went.
