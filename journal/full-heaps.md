# Queries that fill the heap

**The problem.** Six hungry queries [once ended a worker](analysts.md#a-worker-that-ran-out-of-heap) with a heap of 512 MB. We guessed at pages that Trino had not yet counted, and
kept more of the heap out of its pool. To see whether that was the cause, we went back to the old headroom: eight such queries ended a worker at the first try, and we took a heap dump.

| Of 470 MB | |
|---|---|
| The joins' rows, in a pool of 273 MB | 265 MB |
| Each projection's last page, which nothing counts | 58 MB |
| Pages being built | 29 MB |
| Buffers between tasks | 41 MB |

So the guess was right. Trino counts a page after it exists, and then only holds back the next one: each running query adds its uncounted pages, and no headroom
suffices for any number. Nor is that the worst. Nothing is counted within a row, and `transform(sequence(1, 10000), x -> rpad(...))` is a row of 10 GB.

## Options

| Option | Verdict |
|---|---|
| More headroom | With it, 16 and 32 of those queries at once ended no node. It does nothing about one large row |
| A thread that watches collections, and fails a query | Not built: it cannot stop a thread in the midst of a row |
| A size limit for each function | Hundreds of functions, and lambdas multiply any limits |
| **The queries' own threads look at the heap** | Built: before each turn, and after functions that return large values |

A check is two calls to the runtime, about once for each 256 kB of results. Over 88% in use, the thread collects, while the others wait. Over 78% live, the hungriest query is
stopped. Nobody knows what a query holds uncounted, so we add what its splits allocated in their latest turns. That counts garbage too, so a query that is stopped is
restarted, unless it took half of the heap. With the old headroom, the eight queries all finished, after one such stop.

**One huge array** never reaches a check, and `-XX:+ExitOnOutOfMemoryError` ended the node for it, though the heap was as empty as before. The flag is gone. `FullHeapExit` ends
the process only if a full collection leaves over 96% in use, ten in a row leave 90%, or the error kills a thread that is not a statement's. We gave up certainty there: if the heap is full
for a moment between two of its looks, another thread may fail, and the node go on.

**What failed.**
- `json_query` of a 21 MB text builds its tree in one call, and both workers spent over half a minute collecting. Texts for such parsers are now limited.
  `FullHeapExit` did not fire, as it then waited for 97%: the serial collector keeps 3.4% empty even then.
- The planner swallows the failure of a constant, and evaluates it again at every pass. The error is now one that it does not catch.

## Long statements

Six statements of a million characters at once left a gateway with a heap of 1 GB unable to answer for over three minutes. One of 500,000 tokens still held 80 MB after it had ended, as Trino
keeps the analyses of its last hundred; so a client that sent long `INSERT`s one by one would have done the same. Long statements now share a third of the heap, by an
estimate of 300 bytes a token, and what is left of them is cleared when the next needs the room. A second dump found 137 MB more, held for a minute by the gateway's own finished tasks.

## Results that nobody reads

300 clients at once asked a gateway of 512 MB for 7 MB each, by a query that is light by its plan, and read none of it. The gateway stood still for over a minute, and `FullHeapExit` with it,
since its own look at the collector needed memory; it now has a second watcher that needs none. A check on each arriving page was too late, with hundreds of reads under way.
So a result needs one of a few slots for more than its first 256 kB, and the sender withholds pages until it has one. With that, 16 of the 300 got rows, the rest waited, and
small queries went on. The price is one more round trip for each large result. At first one user could have three quarters of the slots, so two who read slowly held up everyone's large results.
Now the last quarter is for users who hold none, and it takes five.

## What the engine remembers

Nine short statements, each with 20 MB of constants once they are computed, filled a heap of 512 MB for good. Trino's caches of compiled expressions count entries and not bytes, and so does its history of plans.
So when over half of a crowded heap is not counted by any query, the guard now empties `EngineCaches` and frees the plans of ended queries before it stops anyone. We first emptied only the caches, and a heap dump then showed the plans. Forty such statements now all succeed.

## Not done

The guard has since got [an alarm that comes in time](bugs/one-constant-cast-ended-the-gateway.md), and [covers aggregates](bugs/states-of-aggregates-ended-nodes.md).

- The engine's loops now [look at the heap too](stopping-queries.md). A library without such checkpoints may still build a large tree of small objects in one call. Then the node ends, as before.
- A huge array outside a function, as in a projection's output, fails its query with the JVM's bare "Java heap space", and only after the usual retries.

## Programs

Two short texts could still end a gateway, and a third every node of a job. We found them by timing hostile programs in one JVM.

- **A program of 365 characters took 624 MB** once bound: 180,000 tables, each with a formula of 80 terms. The limit on tables does not see that.
  Binding is now watched as planning is, and the cache of programs weighs them, at 150 bytes for each unit of that limit and 24 for each term of a formula.
  Weighing by characters, as we first did, would have refused a program of 100,000 short operators on the smallest heap.
- **The SQL parser never forgets.** ANTLR keeps each path that it has looked ahead along in a static cache. `SELECT ((m+m)+(m+m))...` of 404, 4,004, 20,004 and
  48,004 characters, in turn, left 4, 49, 215 and 382 MB more behind, for good. 223 queries from the acceptance tests leave 3 MB. `ParserCache` stops
  remembering at a sixteenth of the heap or 64 MB, and starts afresh. The ordinary queries are as fast as before; the longest text took 20 s instead of 9.
  A cache for each statement would have been simpler, but those queries take 1.1 s with a cold parser and 0.1 s with a warm one.
- **An iteration that is not typical** is seen only by the nodes, and one with a billion tasks ended the node, and again after its restart. Nodes now watch their own planning.

A full heap must not end a night's job when a query filled it. So a planning that is stopped counts as the culprit only if a quarter of the heap
comes free with it, three times in a row.
