# `weft status` printed nothing while dedicated gateways had no worker

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B25, which holds now
- **Test:** `NoWorkersTest.theSystemTablesAnswerWhileOtherQueriesWait`

**How it showed.** With every worker down, `weft status` hung for five minutes and then failed, where it should have named the nodes that were down.

**Cause.** Trino holds every statement until it has one worker, and a dedicated gateway is none.

**Fix.** `WorkerWait` makes that wait a step of planning, and leaves it out for a query that reads only `weft.system` and that the gateway runs by itself.
That covers `weft drain`, the console and a user's own query of `system.nodes` or `system.jobs`. Other queries wait as before.

**Cost.** A query that waits for a worker is shown as `PLANNING`. A statement that has no plan, such as `CREATE SCHEMA`, no longer waits.

**Second look.** `WorkerWait` was read, and nothing was found: a plan with any leaf that is not a system table still waits.
