# A stranger could guess passwords 300 times faster than their hash allows

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G23, which holds now
- **Test:** `CredentialsTest.aFullLineTurnsAGuesserAwayWhetherTheGuessIsRightOrWrong`, `CredentialsTest.aUsersNewConnectionGoesAheadOfThoseThatGuessHerPassword`

**How it showed.** With the line for hashing full, the right password of a user who had signed in got a page and a wrong one got 503, both at once.

**Cause.** Each offer was first compared with the remembered password, which costs nothing.

**Fix.** That comparison is made out of turn only for a connection or an address that has given the right password, and one wrong offer ends it: for the address, for ten minutes. Everything else waits its turn, so 503 says nothing. The real user's open connections never wait, and her new ones go ahead of connections that have been wrong. The administrator's first password, which was compared without any hash, now goes the same way. The test of a flood used to sign the user in from the guessers' own origin, which was the hole; it now gives her a connection of her own. The test needs the new interface, so it was seen to fail with the old rule put back, not on the old build.

**Cost.** A guesser who shares the user's address, as behind a load balancer, and opens a new connection for each guess cannot be told from her. Her new connections then compete with his for the line, and may get 503. A first sign-in from a new address takes a turn in the line.

**Second look.** By reading: an address gets one free comparison in ten minutes, a connection one for each right password, and a wrong guess holds its slot for a whole hash. The cost above breaks a promise, and is [an open bug](guesser-at-a-users-address-turns-her-away.md).
