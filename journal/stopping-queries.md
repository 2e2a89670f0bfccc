# Stopping queries

**The problem.** A cancelled query must stop using processors, and one that runs on must be held to the clients' share. Java cannot stop a thread, and Trino's code hardly ever looks at an interrupt.
We first put a checkpoint before each function over texts or arrays. Then each attack found a place that it missed, and got a defence of its own: a checkpoint in the optimizer's rules, one in its estimates, one
before every call in a routine, and a limit on the lengths given to `strpos`. Forty nested loops that call nothing, a long `LIKE` pattern and a JSON path still ran for ever.

## Options

| Option | Verdict |
|---|---|
| More limits, one for each function | Not built. Half an hour of trying found eight more such places, among them the JDK's parser of decimals, a window's frame and the argument of a `CALL` |
| [A child process that can be killed](admission.md#two-candidates) | Too much memory for a small node |
| The debugger's interface, which can throw into any thread | Not built. It needs native code, and a mistake there ends the node |
| **A checkpoint in every loop, put there as the classes are loaded** | Built, as `CheckpointAgent`. It replaced the four defences above |

Whatever takes long is a loop or a recursion. So the agent adds a call before each backward jump, and at the start of each visitor's method, each lambda and each `equals`, `hashCode` and `toString`, in the packages that `PreemptibleCode` lists. That includes the classes that
Trino generates for a query. A checkpoint acts only after it has looked at the stack, and never within a class's initializer or a `close`. A shared cache's loader gets 300 ms to finish. The check before each function stays, since one row can make thousands of calls without a loop.

## What it costs

At first every checkpoint read the thread's state. That made a filter over six million rows 15% dearer in processor time, and a `LIKE` 40%. So those in `HotLoops` are behind a call site that the compiler
takes for empty. It is switched on for a minute when a turn has run for three seconds without passing another, or for a second after its query has ended. With half a second, ordinary joins and sorts switched it on.

These are seconds of processor time on one node with four threads, at b57673cf with and without the agent. The two ran in turn on eight quiet cores, three times each after four rounds of warming up.

| | Without | With |
|---|---|---|
| 300 lookups | 11.4 to 12.6 | 13.1 to 13.2 |
| A filter of six million rows, 8 times | 2.8 to 3.5 | 2.5 to 3.5 |
| A grouping of them, 4 times | 1.4 to 1.6 | 1.5 to 1.7 |
| A join, twice | 2.2 to 2.6 | 2.2 to 2.4 |
| A `LIKE` | 3.7 to 5.1 | 4.0 to 4.6 |
| A sort of 1.5 million rows | 1.1 to 1.4 | 1.1 to 1.5 |

Only lookups, which are mostly planning, may have become dearer: by 9% in this run, though an earlier one had them 12% cheaper. A node took 0.3 to 1.4 s longer to start. Types got their checkpoints after this measurement.

## What else we found

- **Not every thread is interrupted.** The argument of a `CALL` and the rows of a `VALUES` are computed on threads that Trino leaves alone. `QueryInspector` tells by their names whom they work for, and asks twice a second whether that has ended.
  The order to end a task also waited behind the call that started it, and a few such starts could take all of a worker's threads for planning.
- **`PERMUTE` of twelve labels ended a node,** since a row pattern is spelled out while its task is planned, where nothing counts memory. The checkpoints now [look at the heap](full-heaps.md) too, which needed no limit on patterns.
- **An endless row was never held to the quota.** A turn was classed as brief when it began, and brief work leaves the reserve for long work untouched. So the turn was paused, for no time at all. An earlier try at pausing loops had been withdrawn for that
  reason, as we now think, without our knowing it. The class is now decided at each charge.
- **A fresh attack found a type that doubles,** thirty levels of `row(x, x)`. It recurs through `equals`, under a cache, where at first nothing was ever stopped. Types now also have a limit. It was first checked after analysis, but 24 levels changed the leader before that, so it is checked as each type is made.

Of 50 hostile queries, each that did not end by itself stopped within 1.6 s of being killed, on a machine with a load of 60. `HostileClientsTest` keeps one of each kind.

## Not done

A library that is not on the list, or a single instruction such as the hash of a very long text, runs to its end. Planning can be stopped, and a statement's is held to the quota after two seconds.
