# A guesser at a user's own address can have her new connections turned away

- **Area:** access
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `CredentialsTest.aUserGetsInBesideAGuesserAtHerAddressWhoConnectsAnewForEachGuess`
- **Known issue:** While someone floods a gateway with guesses of a user's password from that user's own address, as behind one load balancer, her new connections may get HTTP 503. Open connections and other addresses are not affected; limit the rate of connections at the balancer.

**How it showed.** It is the cost of [slowing every guess](guesses-skipped-the-hash.md). A guesser who connects anew for each guess fills the line, and her right password gets 503 as his wrong ones do.

**Cause.** Nothing but the password tells her new connection from his.

**Fix.** None. Any rule that lets the right password past a full line tells the guesser that the others are wrong, which was the worse hole. A fix needs a second credential, such as a token from an earlier sign-in, and so a change to every client.

**Cost.** None.
