# A new user inherited the jobs and the views' rights of a dropped user of the same name

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `RightsTest.aNewUserInheritsNothingFromADroppedOneOfTheSameName`

**How it showed.** It was found by reading. The new user saw the old one's jobs in `system.jobs`, and a view that the old one had replaced without owning it ran with the new one's rights.

**Cause.** A name was reserved only while it owned something, and jobs and views know their users by name alone.

**Fix.** The name also stays reserved while a view runs as it. An account that reuses a name records the revision at which it did, and only later jobs are its own. The test was seen to fail at the view without the first rule, and at the jobs without the second.

**Cost.** An account's record has a new field, `since`.

**Second look.** On a cluster, the list of queries did show the dropped user's texts, which is [now mended](new-user-saw-a-dropped-ones-statements.md). Reading found that the new field [did not survive a restore](restored-user-lost-sight-of-her-jobs.md).
