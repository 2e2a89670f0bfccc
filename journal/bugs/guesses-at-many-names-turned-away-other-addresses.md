# Wrong passwords for many users, from one address, turned away right ones from every other

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises
- **Reproduction:** none
- **Test:** `CredentialsTest.guessesAtManyNamesTurnAwayNobodyAtAnotherAddress`

**How it showed.** In [a run with hostile clients](../promise-checks.md#after-the-second-batch-of-fixes), right passwords got HTTP 503, though nobody guessed at those names. Reading showed that the same could happen at any address, and the test failed without the fix.

**Cause.** Until its first guess has been hashed, each name at an address has a place of its own in the line of sign-ins. A full line turned away whoever had most places, and among equals the newest. So 48 names could keep out anyone who was signing in for the first time.

**Fix.** A full line turns away a client of the address that has most places. One from another address still waits its turn, behind at most the 48. In that run all clients shared one address, and for them [the bug is open](guesser-at-a-users-address-turns-her-away.md).

**Cost.** None.

**Second look.** Read: each place belongs to one address, the queues without groups choose as before, and no thread's speed decides the test. A guesser with as many addresses as the line has places can still turn a newcomer away, which belongs to the open bug.
