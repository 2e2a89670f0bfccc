# A transaction lost the version that it had read by time

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (M5)
- **Reproduction:** M5, which holds now
- **Test:** `TimeTravelTest.aTransactionKeepsTheVersionsThatItsSnapshotHad`

**How it showed.** The same query in one read-only transaction was refused once the version's retention had ended.

**Cause.** Each statement judged the retention by the wall clock.

**Fix.** The ages of versions are part of the snapshot.
