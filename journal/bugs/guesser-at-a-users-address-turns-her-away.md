# A guesser at a user's own address can have her new connections turned away

- **Area:** access
- **Class:** PROMISE
- **State:** open
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CredentialsTest.aUserGetsInBesideAGuesserAtHerAddressWhoConnectsAnewForEachGuess`, `CredentialsTest.norDoTheyAtTheGuessersOwn`
- **Known issue:** While someone floods a gateway with wrong passwords, for her or for many other users, from a user's own address, as behind one load balancer, her new connections may get HTTP 503. Open connections are not affected, nor are other addresses unless the flood comes from dozens of them; limit the rate of connections at the balancer.

**How it showed.** It is the cost of [slowing every guess](guesses-skipped-the-hash.md). A guesser who connects anew for each guess fills the line, and her right password gets 503 as his wrong ones do. So does her first sign-in beside guesses at [many other names](guesses-at-many-names-turned-away-other-addresses.md), which is probably what a run with hostile clients met three times.

**Cause.** Nothing but the password tells her new connection from his.

**Fix.** None is possible with a password alone. Her request is, byte for byte, one that the guesser could send by luck, so the gateway must treat it as it treats his until it has compared the password. If it lets the right one in promptly however many arrive, then every guess that is not let in promptly is known to be wrong, and he tests passwords as fast as he can send them. That was the worse hole. If it compares only a few a second, she gets her share of those, and he chooses how small that is. These ways around it were thought through:

- A line in which everyone waits, and nobody is refused, must have a bound, since each place holds a connection. He can fill any bound, and below it her wait grows with the number of his connections. Drawing lots for the places only turns that wait into retries, which clients already make after 503.
- Comparing at once and only delaying the refusal tells him as much, since he need not wait for it.
- Locking the address or the user out after some failures locks her out.
- A resumed TLS session would tell her apart, but a new process has none, and a balancer that ends TLS hides it.

A fix needs a second credential, such as a client's certificate or a token from an earlier sign-in, and so a change to every client.

**Cost.** None.

**For users.** While someone floods a gateway with wrong passwords, for her or for many other users, from a user's own address, as behind one load balancer, her new connections may get HTTP 503. Open connections are not affected, nor are other addresses unless the flood comes from dozens of them; limit the rate of connections at the balancer.
