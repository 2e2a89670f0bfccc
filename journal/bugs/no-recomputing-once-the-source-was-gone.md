# A lost version could not be computed again once today's query no longer ran

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C16, which holds now
- **Test:** `LostDisksTest.aVersionIsComputedAgainWithItsHistoryAfterItsSourceIsGone`

**How it showed.** `TRAIN MODEL m TO VERSION 0` failed with "Table does not exist", though the version's snapshot was whole.

**Cause.** The job of no iterations froze today's query.

**Fix.** It takes the recorded source of the latest version.

**Cost.** None.

**Second look.** Jobs of no iterations were run after an import, after an early stop and after the table had changed, and the next job read the new rows.
