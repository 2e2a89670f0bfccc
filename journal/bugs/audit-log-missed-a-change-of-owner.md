# Replacing a view or a model changed its owner without a `grant` event

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G314)
- **Test:** `PlantedSecretTest.theAuditLogHasEachNewOwnerAndItsAddress`. It failed without the fix.

**How it showed.** `CREATE OR REPLACE VIEW` by another user left no event, and no `grant` event had an address.

**Cause.** Only the statements about rights wrote such events, and they did not know their client.

**Fix.** `Access` writes them all, with the address of the statement's sender.

**Cost.** None.
