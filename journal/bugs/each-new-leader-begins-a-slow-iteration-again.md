# Each new leader begins a slow iteration again

- **Area:** jobs
- **Class:** PROMISE
- **State:** open
- **Found by:** [the check of promises](../promise-checks.md), with the seed 3541297 (N227)
- **Reproduction:** none
- **Test:** `JobStateMachineTest.aSlowIterationOutlastsChangesOfLeader`
- **Known issue:** A job goes back to its last commit whenever another gateway takes the lead. If starved gateways change it more often than the job can commit, the job gets nowhere, and may be shown as running. Give the gateways cores of their own.

**How it showed.** On starved nodes an iteration took 55 s while the catalog went through six terms, and nothing was committed for over 180 s. The test has such an iteration, and a new leader every 40 s. It does not show the missing reason in `system.jobs`.

**Cause.** A new driver knows only the catalog, so it fences the running attempt and opens another.

**Fix.** None. It would have to take over the attempt's grants, losses and saves from the nodes.

**Cost.** None.
