# A node went on after it had run out of memory in the midst of a change to its files, or of a job's event

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `StoreNodeTest.aPeerThatRunsOutOfMemoryWhileItInstallsACopyEnds`, `SnapshotPublisherTest`, `DriverTest`, `FullHeapExitTest.anErrorThatIsCaughtEndsTheProcessOnlyIfItLeftAChangeHalfDone`

**How it showed.** By tracing every `BackgroundLoop`, periodic task and handler of a call, and then in the tests, which failed without the fix. No wrong answer was seen.

| Where the error was only logged | What it could leave |
|---|---|
| A copy is installed, deleted, found bad or listed again: in a handler, in the store's threads or in a writer | A copy on the disk that no list knows, and that is neither served nor collected |
| A worker takes a new snapshot of the catalog | Listeners that never hear of a change again |
| A gateway opens its replica again, and first mends or sets aside its folder | A folder that is half changed, or a server that is half started |
| A statement's own thread submits a change to the catalog | The [earlier fix](catalog-went-on-after-running-out-of-memory.md) told the handler of uncaught errors, which spares such threads |
| A node's report, or news from a sender of grants, reaches a job's driver | A state machine that is half way through an event, for instance with a commit that it believes it has begun |

**Cause.** Whether a node ended depended on the thread on which the error came, and not on what it had interrupted.

**Fix.** `Indivisible` marks such a change where it is made, and running out of memory inside it ends the node, on any thread. None of them allocates anything of a size that a client chooses.
A driver needs no such end: whatever an event throws, from any thread, it closes, and a new one starts from the catalog. Of the changes to copies only the installing is tested, and the opening of a replica is not.

The other loops and handlers still log the error and go on, so that one statement that asks for a huge array ends no node. By reading, they change the catalog only by whole transactions, replace a file by one rename,
build their state afresh in each round, or belong to one query, scan or attempt, which then fails. The audit log [keeps its events until they are written](audit-writer-lost-what-it-had-taken.md).

**Cost.** A node also ends if, at those moments, it cannot get a thread.

**Second look.** By reading, a statement's one huge array fails on its own thread, outside every marked change. The largest thing that one allocates is a transaction, whose size is bounded, so it fails only on a heap that is truly full, which ends a node anyway.
