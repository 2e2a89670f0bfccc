# For a moment after an absence was confirmed, a second node could still be cleared to stop

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** continuous integration, where `aSecondGatewayMustWaitAndAnAbsenceCanLapseOrBeCancelled` lost a race that it had won in every local run
- **Reproduction:** none
- **Test:** `SickAndAbsentNodesTest.anAbsenceCountsAgainstOtherLeaversAsSoonAsItIsConfirmed`

**How it showed.** With two of three gateways announced to be away, `stop_waits_for` did not name the other gateway, and could be NULL. A stop then halts the catalog.

**Cause.** A node's own absence was read from the catalog, but the others' from their verdicts, which change only at the judge's next look. The check of who else holds its files had the same mistake.

**Fix.** Both ask the catalog, through `Absence.isAnnounced`. The test that failed is unchanged. The new one repeats the moment ten times, and failed without the fix.
