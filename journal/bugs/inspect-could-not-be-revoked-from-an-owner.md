# `REVOKE INSPECT` from a model's owner closed nothing

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G306)
- **Test:** `PlantedSecretTest.revokingInspectClosesAModelToItsOwnerAgain`, `ReadersMigrationTest`. The first failed without the fix.

**How it showed.** A handed-over model was closed to its owner. After a grant and a revoke of `INSPECT`, the owner went on reading its inputs, keys and batches.

**Cause.** The grant cleared the flag that closed the model, and nothing set it again.

**Fix.** The flag is gone. The grant [counts for as long as it lasts](../four-kinds-of-hole.md#who-has-read-what).

**Cost.** A model whose grant was revoked before the upgrade stays open to its owner, since nothing tells it from any other.
