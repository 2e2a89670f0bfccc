# An administrator's `PROMOTE` into a user's model opened its source once that was dropped

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G307)
- **Test:** `PlantedSecretTest.anAdministratorsPromotionOpensNoSourceToAUser`. It failed without the fix.

**How it showed.** The user had never had a right to the table. After it was dropped, he read its categories and keys.

**Cause.** An owner needed a right only to what was left of a source, as if he had once read it. Only copies into a role's model were judged.

**Fix.** [Each reading records who could read it](../four-kinds-of-hole.md#who-has-read-what), whoever owns the model.

**Cost.** A promotion from before the upgrade is still believed. `ALTER MODEL ... SET AUTHORIZATION` to an administrator, or `CREATE OR REPLACE MODEL`, ends that.
