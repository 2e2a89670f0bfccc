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
Prose about code goes stale, so two pages are test data. `WalkthroughTest` prints the blocks of [the life of a `TRAIN`](../docs/life-of-a-train.md), and `TrinoOverridesTest` checks
the tables of [the overrides](../docs/trino.md) against a running engine and against our sources. Within a quarter of an hour of its arrival, the second had failed for three new private fields that nobody had listed.

## Which look-alikes were merged

| They were | Now |
|---|---|
| Three classes and a loop that each called many nodes at once | `FanOut`, with one method for each need: all must succeed, every answer that can be had, or enough answers |
| Three lists of nodes or links to avoid for a while | `BanList` |
| Three equal retry delays between driver and agent | One constant. The state machine's two delays stay, since they time other things |
| Two switches that computed an operator from whole matrices, in the interpreter and in scoring | `WholeOperator`. The two loops around it stay, since only scoring frees memory as it goes and streams stored weights |
| A reader for vector columns without an index or hashes | Deleted. 93ebad7 already wrote every such column with both |

The store's simulation and that of training both stay. The first injects faults that the second lacks, such as failed syncs and rotten copies, and folding it into the
other would change what a fault test does.

## The quick tests
One Maven run tests a module only after those that it depends on. Even without the slow classes that took 166 s on a busy machine, nearly all of it one chain of modules.
So `./weft test quick` compiles once, which took 15 s, and then tests the modules side by side; the longest took 35 s.
