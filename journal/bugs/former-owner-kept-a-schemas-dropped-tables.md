# A schema's former owner could bring back others' dropped tables, and its new owner could not

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G309)
- **Test:** `PlantedSecretTest.aSchemasDroppedTablesGoWithIt`. It failed without the fix.

**How it showed.** After the schema's handover, its former owner brought another user's table back into a schema of her own, and read it.

**Cause.** A dropped table's key holds the owner that its schema had at the drop.

**Fix.** While the schema is there, its present owner counts. A handover [also rewrites those keys](../four-kinds-of-hole.md#names-and-identities), for when it is not.

**Cost.** The former owner also loses others' tables from a schema that she dropped before the handed-over one got its name. Their owners and administrators keep them.
