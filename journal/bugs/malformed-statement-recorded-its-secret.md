# A password or a key in a malformed, nested or pieced statement was kept in the list of queries

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** J5, which holds now
- **Test:** `RightsTest.noPasswordOrKeyIsRecordedHoweverItsStatementIsWritten`

**How it showed.** A missing quote left a secret key in `system.runtime.queries`. So did `PREPARE`, `EXECUTE IMMEDIATE`, `||` or 8 kB of comments with a password, and a cluster that asks for no passwords kept every one.

**Cause.** Secrets were concealed only where they could be found, and all other text was recorded as it came.

**Fix.** One filter hashes passwords and encrypts keys on every gateway, also inside `PREPARE`, `EXECUTE IMMEDIATE` and `run_command`. A secret that it could not reach makes its statement fail as it is parsed. Of any statement that fails so early, the engine records only what the audit log does, which ends before a secret can begin (`FailedStatements`). A text that is disguised on purpose, as by `reverse`, is recorded as it was sent, but its password is refused, and so never comes into use.

**Cost.** A password or a key can no longer be computed for `run_command`, or be given in a Unicode literal. In the list of queries, a malformed statement that mentions a user, role or catalog ends at its next quote.

**Second look.** Of twenty more ways to nest a secret, tried on a cluster, [ten left it in the list of queries](malformed-command-in-a-call-kept-its-secret.md), and are now refused.
