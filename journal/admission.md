# Admission

**The problem.** Weft survived its machines, but not its users. 300 small joins at once changed the leader twelve times and stopped a job for four minutes, because a
statement that was "light" by its plan never waited. A user with no rights could end a gateway with texts that were posted and never started, or lock it with statements
left unread or bodies sent slowly, and one nested `reduce` could not be killed. Each earlier defence guarded one resource, and all of them came after a statement had its thread, its text and its plan.

## The design

**One controller, ahead of the engine.** `Admission` counts a statement before its text is read, and queues it before it is parsed, so a waiting statement costs a few hundred
bytes and a refusal costs one HTTP request. Trino's protocol allows that, since a client polls a queued statement anyway.

- **The text chooses the first lane.** To know a lookup by its plan, we would have to plan every join of a flood first. A wrong guess is corrected after planning.
- **A slot is held from parsing to the last row.** So one number bounds planning, tasks and threads together.
- **A line is as long as can be served in four seconds,** by Little's law from recent holding times. A fixed length is either too short for a burst on large machines, or takes minutes to drain on small ones.
- **When something is short, the greediest loses it.** The same `FairQueue` orders statements, password hashes and long plannings, and `SlowClients` applies the rule to connections.

**A turn that overruns loses its thread.** Java cannot stop a thread, and Trino's compiled expressions never look at an interrupt. So each function over texts, arrays or lambdas now passes a checkpoint.
That makes a query killable, but until someone kills it, it would still hold one of the executor's four threads. `TurnRunner` therefore lends each turn to another thread and stops waiting after 150 ms of processor time.

This replaced the queues after planning as the only gate, the separate limit on bodies, the count of waiting long statements, and the two semaphores of sign-ins. The guard of the heap stays, since admission cannot know what one row will take.

## What failed

- **The 900 threads were not the load's.** Trino's pool for planning has 1,000 core threads, and so starts a new one for each task until it has them all. With admission in place a gateway still reached 1,600 threads, of which 950 were idle in that pool.
- **A sweeper is too slow for headers.** 300 connections that each sent 1.9 MB of a header ended a gateway between two of its rounds. Headers are now limited to 64 kB on the smallest heap, and the sweeper only bounds their sum.
- **A fixed share of the catalog** for each owner, once it was half full, would have let one user stop another's nightly load. Now nobody may own more than is left free.
