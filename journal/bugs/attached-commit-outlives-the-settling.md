# A commit that had begun in an attached catalog could take effect after SETTLE WRITES

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.theSettlingFailsUntilACommitToAnAttachedCatalogHasEnded`, and the tests of records in that class

**How it showed.** It followed from the design, and a test showed it with a stand-in for the connector. If a gateway was paused, or its storage was slow, in the midst of such a commit, a client could settle, look, see nothing and repeat the write, and then had its rows twice.

**Cause.** The fence is a condition of a transaction in the cluster's catalog. An attached catalog commits by writing a file to its own storage, which knows no such condition.

**Fix.** `AttachedCommits` records each such commit in the cluster's catalog before it begins, and that record must pass the fence. `SETTLE WRITES` moves the fence, waits five seconds for the user's records to go, and otherwise fails with `OUTCOME_UNKNOWN`.
A record goes when its commit ends. Every two seconds each gateway also removes those of its own that no running commit holds, which covers a failed removal, a record that arrived late and an earlier process, and those of gateways that were removed.
The records are exempt from the catalog's quota, since there is at most one for each running statement, and backups leave them out. For Iceberg, the settling could instead have committed an empty change that makes the older commit lose, but Iceberg then tries again on the newer version.
On three real nodes, a gateway was paused twice and killed once in the midst of such a commit. Each time the settling failed until the gateway was back, and what a look then saw did not change.
A request that has failed, or whose sender has ended, cannot be called back, and [is now waited out](lost-request-landed-after-the-settling.md).

**Cost.** Two commits in the cluster's catalog for each one to an attached catalog, and short-lived keys under `committing/`. A paused gateway cannot be told from a dead one, so if one dies in the midst of such a commit, that user cannot settle until it is started again or drained.
Nor can she while a long one of her own is running, such as `expire_snapshots`.

**Second look.** By reading, a record is removed only after its commit has returned, one that arrives late goes too, and a backup holds none. The record of [a gateway that came back as a worker](former-gateway-kept-a-user-from-settling.md) stayed.
