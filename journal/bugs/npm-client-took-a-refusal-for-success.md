# npm's client took a refused statement for a success

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `ProtocolTest.aClientThatSkipsTheFirstReplyLearnsOfARefusal`

**How it showed.** Of 150 inserts that were sent at once, all ended without an error, and 100 were stored. Of 60 long ones that were sent in turn, 19 were.

**Cause.** Admission puts its refusal into the reply to the POST, which that client never looks at. It is the twin of [the rows that it missed](clients-missed-rows-in-the-first-reply.md), and we had not looked for it then.

**Fix.** For a client that is not known to read the first reply, that reply also names a next one, which repeats the error. Its address holds the error, so the gateway remembers nothing.

**Cost.** One more request for each refusal of such a client.
