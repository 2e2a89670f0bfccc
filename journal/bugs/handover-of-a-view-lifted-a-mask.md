# A view's handover unmasked `source_snapshots`

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G308)
- **Test:** `PlantedSecretTest.aHandoverLiftsNoMask`. It failed without the fix.

**How it showed.** A view of `m.versions` showed NULL while its owner might not see the source. Handed to `admin`, it kept its grants and named the closed tables.

**Cause.** The handover took a query that runs for one that can be shared, and a mask raises no error.

**Fix.** In that trial, reading the masked column takes [the right to share the source](../four-kinds-of-hole.md#what-can-be-shared).

**Cost.** None.
