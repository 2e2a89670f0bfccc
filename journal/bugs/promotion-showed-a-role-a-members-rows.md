# `PROMOTE`, `CLONE` or an import showed a role the rows of a member's other roles

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G302)
- **Test:** `PlantedSecretTest.aMembersRowsDoNotPassToHerTeamWithHerModel`. It failed without the fix.

**How it showed.** A view filtered by `current_groups()`. A member who had a further role put her model of it in the place of the team's, and her colleagues read the categories and ids of her rows.

**Cause.** A copy closed a role's model only if it brought a source that the model did not have, and the mark for rows that depend on their reader counted as its own rebuild. An import was not judged at all.

**Fix.** [Each reading records who could read it](../four-kinds-of-hole.md#who-has-read-what), and the inference is gone.

**Cost.** A model's record of its sources grows by about 50 bytes for each. The migration cannot know of such a promotion if none of its versions is kept.
