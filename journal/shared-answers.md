# Shared answers

## The problem

When 300 analysts opened one dashboard, each sent the same join. A gateway ran eight of them at a time and refused about half of the rest, although all 300 had one answer.

## What is shared, and when

The hard part is to know when an answer is still right, and for whom.

| Option | Why it was or was not chosen |
|---|---|
| A key of the tables' ids and version numbers | It must also list views, models, tags, grants, roles, and the names that did *not* exist. Each new kind of object would be a new way to be stale |
| The catalog's revision | It is always right, but rises with every commit of a job and every lease, so nothing would be shared at night |
| **Every key that the statement read in its snapshot** | Chosen. `Snapshot` notes its reads, and knows nothing of what they mean. Checking them again is a few lookups in a tree |

The price is that a change which leaves the rows alone, such as a merge of files or a grant to someone else, also ends an answer.

Rights are not compared, but checked. A statement is analysed and drafted in each asker's own name, which is the code that an ordinary query runs, and the reads of that are kept in the same way.
The first design also compared the users' row filters. That is needless: the only filters are marks that are always true, and the only masks are on models' tables, which are not shared. `Drafts` refuses any other, should one be added.

Whether a statement depends on chance, the time or the user is decided by its words and those of its views. A plan would not do, since Trino evaluates a table function's arguments and keeps only their values.
A statement that reads the date is shared within a quarter of an hour, because every zone's days and offsets change between quarters.

## Who computes

| Option | Why it was or was not chosen |
|---|---|
| The gateway runs the query for nobody, and all clients read its buffer | A result's size is not known beforehand, so each large one would be computed twice. The query would belong to no user's slots, and `kill_query` would end everyone's |
| **The first asker's query runs as ever, and its replies are copied** | Chosen. Nothing changes for a statement that has no equal |

So the first asker is not trusted. If it dawdles or fails for a reason of its own, one more asker becomes a query. Two ways to spoil the copy were found by reading the protocol, and `ShortcutsTest` tries both:
asking for one reply twice, and cancelling a single stage, after which a query *succeeds* with some of its rows.
Errors are never shared, since a view's owner and its reader may not see the same one.

## Measured

Three nodes of two cores, on a shared Zen 5 EPYC at a load of about 70, without training or passwords. The join is of 4.5 million orders with their customers, with a new constant in each round. The clients are 300 threads of one Python process on the same cores.

| Round after the start | One user | 300 users | Queries |
|---|--:|--:|--:|
| First | 9.6 s | 5.9 s | 1 |
| Second | 3.4 s | 8.7 s | 1 |
| Third | 3.4 s | 5.5 s | 1 |
| Fourth | 3.0 s | 4.0 s | 1 |

**Beside training, on gateways that also train, the target was missed.** Just after a start, at a load of 100, a smaller join took 7.5 and 5.8 s for one user, and 44 and 35 s for 300, although one query answered them all.
The likely cause is that each who waits asks once a second, and those requests were charged to the same quota as the query's tasks. They are now left out of it. That has not been measured yet.
