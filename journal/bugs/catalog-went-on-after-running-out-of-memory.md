# A gateway went on after it had run out of memory in the midst of a change to its catalog

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogMachineTest`, `PeriodicTaskTest.goesOnAfterAnyOtherError`

**How it showed.** By reading, and then in the tests, which failed before the fix. No wrong catalog was seen. In the store, any other `Error` ended the thread of its maintenance, repair or scrubbing for good.

**Cause.** Ratis and the handlers of calls catch every error, so the node ended only if its heap stayed full. The store's threads caught only that one error.

**Fix.** An `OutOfMemoryError` ends the node if it comes while an entry is applied, submitted, or received from another gateway. Only the first of those is tested. The store's threads go on after any error.
They need not end the node: by reading, the leader throws its counts away after such a failure, a holder's list is marked as broken until its edit is whole, and a copy is installed by one rename. [A later fix](node-went-on-with-a-half-done-change.md) also ends it between that rename and the listing. Other handlers and loops still only log the error, so that one request for a huge array ends no node.

**Cost.** A gateway also ends if, at those moments, it cannot get a thread or a direct buffer.

**Second look.** By reading, the replica is stopped before the error is passed on, so a half-applied entry lets no answer out. The parsing of an entry lies outside that guard, but has changed nothing yet.
