# Making the code plain, and keeping what it wrote readable

## The problem
A review of 93ebad7 by someone new to it found a sound engine in a private dialect. 46 class names were used twice or more, dozens were metaphors
(`Steward`, `Usher`, `Thrift`), many comments had been cut until they had no subject, and none of a statement's forms could be printed.
Renaming on that scale is risky here, because JSON takes its field names from Java: a renamed field of a stored record silently reads as 0.

## Keeping old data readable

| Option | Verdict |
|---|---|
| A golden JSON file for each stored record | Not built. It checks only the records that someone lists, and says nothing of arithmetic or defaults |
| Build the old commit in the test | Not built. It takes minutes, and needs the history and the old dependencies for good |
| **Keep the folders and a backup that the old build wrote, with what it printed for them** | Chosen: `UpgradeTest`, with about 0.5 MB of files, in about 45 s on a busy machine |

The gateways' addresses are in the Raft log, so old folders open only at the same host names and ports. The test gives a made-up name to the machine through
the JDK's hosts file, and uses fixed ports, for which two runs take turns. A network namespace would have needed root. The first fixture had a log but no image
of the catalog, since it was too short; it is now written with an image every 64 entries.

What the fixture lacks: a worker that is no gateway, encryption between nodes, and a source of more than one segment. The last has a test of its own in `ClusterFeedsTest`.

## Documents that tests read
Prose about code goes stale, so two pages are test data. `WalkthroughTest` prints the blocks of [the life of a `TRAIN`](../core/README.md), and `TrinoOverridesTest` checks
the tables of [the overrides](../sql/trino/README.md) against a running engine and against our sources. Within a quarter of an hour of its arrival, the second had failed for three new private fields that nobody had listed.

## Which look-alikes were merged

| They were | Now |
|---|---|
| Three classes and a loop that each called many nodes at once | `FanOut`, with one method for each need: all must succeed, every answer that can be had, or enough answers |
| Three lists of nodes or links to avoid for a while | `BanList` |
| Three equal retry delays between driver and agent | One constant. The state machine's two delays stay, since they time other things |
| Two switches that computed an operator from whole matrices, in the interpreter and in scoring | `WholeOperator`. The two loops around it stay, since only scoring frees memory as it goes and streams stored weights |
| A reader for vector columns without an index or hashes | Deleted. 93ebad7 already wrote every such column with both |
| The ban list and the fan-out with which a job judges its laggards | `BanList` and `FanOut`. The classes about slow nodes stay, one for each step from a reading to a new layout, but none has a clock: the driver passes the time |
| Two schedulers, two disks in memory and two encodings of calls, for the store's simulation and for training's | One of each, in `testing/simulation`. [Each keeps its own faults and its own referee](simulation.md#one-simulator-for-the-store-and-for-training) |
| Three providers of system tables that each listed their names twice | `SystemTables`, with one map from a name to its table |
| Seven table functions that each declared and cast their handle | `TableFunction`, which is generic in the handle |
| Three plotters, of which two drew from tables in the documents and could no longer find them | `weft bench report`, which draws from the recorded runs. The two old pictures went, and their tables stay |

We also searched for runs of six lines that occur twice. The longest that remain are declarations and not logic: the overrides of Trino's wide interfaces, its annotated functions, the options of commands, and
the vector loops of `Strips`, one for each operation. We left those.

## Lines before and after

These are the Java lines of the product, without its tests and test tools. *Code* leaves out blank lines, comments and imports.

| Part | Lines at 93ebad7 | At acbd74b | Code at 93ebad7 | At acbd74b |
|---|--:|--:|--:|--:|
| Kernels | 3,006 | 4,291 | 2,094 | 2,981 |
| Language | 4,793 | 8,531 | 3,408 | 6,032 |
| Planner | 6,137 | 7,503 | 4,336 | 5,152 |
| Cluster | 5,912 | 6,936 | 3,858 | 4,394 |
| Store | 4,274 | 4,482 | 2,747 | 2,845 |
| Executor and training | 15,410 | 23,993 | 10,355 | 16,093 |
| SQL | 27,130 | 40,340 | 18,003 | 26,558 |
| Server | 4,845 | 6,603 | 3,254 | 4,413 |
| **All** | **71,507** | **102,679** | **48,055** | **68,468** |

The product grew by 44%, since features were added all the while. The moves and renames alone added 426 lines. **The merges above removed about 240 lines of the product, where the review had hoped
for 2,200,** and about 170 of the simulations. Most look-alikes were short, and what replaced them has to serve every caller.

## What holds the layout in place

`ArchitectureTest` first ran in `server`, and so saw only that module's class path. It missed `sql/lake` and the test tools, and a cycle among the benchmarks' folders went unnoticed. It now reads the built jars.
One exception is written into it: `sql/lake` compiles against the insides of Trino's Iceberg and Hive connectors, though not against the engine. Moving it into `sql/trino` would put 88 MB of libraries on every node's class path.

Comments decay in the same way. Of those that were written after the first rewriting, about 300 had again lost their subject, as in "Of all owners together". We rewrote them, but no test can check this.

## The quick tests
One Maven run tests a module only after those that it depends on. Even without the slow classes that took 166 s on a busy machine, nearly all of it one chain of modules.
So `./weft test quick` compiles once, which took 15 s, and then tests the modules side by side; the longest took 35 s.

New tests had brought that to 88 s on eight quiet cores, from a fresh checkout. With five more classes left to the full suite it takes 76 s, and 68 s the second time, for 705 tests.
