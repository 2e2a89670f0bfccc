# A cluster that asked for TLS and passwords sent its tables between nodes in the clear

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** reading the manual of bcc05fe3, which admitted it (N220)
- **Test:** `NodeOptionsTest.aClusterGoesOverToEncryptionByItselfAndItsPasswordsCanStillBeReplaced`, `GuardedClusterTest.thePortsBetweenNodesRefuseStrangers`. The second failed against bcc05fe3.

**How it showed.** Whoever watched the network could read the data, unless the operator had given `--encrypt`.

**Cause.** The option was off for its price.

**Fix.** [Links are encrypted by default](../encrypting-by-default.md) wherever clients need passwords.

**Cost.** About 4% of a job's speed, as measured earlier. The greeting has a new code. Backups are still not encrypted, and any node can still issue another's certificate.
