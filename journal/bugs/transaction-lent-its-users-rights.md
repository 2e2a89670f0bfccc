# Whoever sent the id of another user's transaction had that user's rights in Weft's own listings

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RightsTest.nobodyJoinsAnothersTransaction`

**How it showed.** With the id of an administrator's transaction in `X-Trino-Transaction-Id`, an ordinary user got all of `SHOW USERS`. Tables stayed closed to her. Such an id cannot be guessed, but a former administrator can have read it.

**Cause.** Trino does not know whose a transaction is. Weft's own statements and system tables take the user from the transaction, which keeps that of its first statement.

**Fix.** A statement in a transaction that another user started is refused before it gets a session, so it cannot abort that transaction either.

**Cost.** Where no password is asked, too, a client cannot change its user's name during a transaction.

**Second look.** By reading, the check lies where each statement gets its session, and an owner is forgotten only once the transaction no longer exists. Nothing was found.
