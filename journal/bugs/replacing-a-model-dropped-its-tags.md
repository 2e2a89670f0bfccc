# Replacing a model took away its tagged versions, grants and schedule without a word

- **Area:** models
- **Class:** LOSS
- **State:** fixed
- **Found by:** a trial of 19a2af73 as a user
- **Reproduction:** none
- **Test:** `PublishingTest.replacingAModelKeepsItsScheduleAndTellsWhatItDrops`, `RightsTest.aReplacedModelKeepsItsGrantsWhichShowNoCountsOfItsSource`

**How it showed.** `CREATE OR REPLACE MODEL prod CLONE candidate` ended the application's `SCORE` grant and the nightly schedule, and deleted a version that was tagged for an audit.

**Cause.** Replacing was dropping and creating.

**Fix.** [Grants and the schedule are kept, tags refuse the statement, and its result tells what went](../published-versions.md#replacing-a-model).

**Cost.** A changed default: tags must be dropped first, and grants no longer end.
