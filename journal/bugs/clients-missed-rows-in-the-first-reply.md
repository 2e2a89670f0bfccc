# Trino's JavaScript client got no rows from a repeated query or a lookup

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** running the older reproductions on 1a0d90f7. No release had it
- **Reproduction:** G5, whose set-up it stopped
- **Test:** `ClientsTest.theNpmClientGetsTheRowsOfRepeatedQueriesAndLookups`, `ShortcutsTest.aClientThatIsNotKnownToReadTheFirstReplyGetsItsRowsInALaterOne`

**How it showed.** With npm's `trino-client` 0.2.9, `SELECT count(*) FROM t` gave 1000 once, and then no row and no error, seven times of seven. So did lookups by key.

**Cause.** Both shortcuts put their rows into the reply to the `POST`, with no `nextUri`. Trino never does that, and the client's iterator yields only the pages that it fetches afterwards.
By its source, the client for Go has no field for rows in that reply either. The test of the npm client sent each statement once.

**A wrong guess.** G5 stopped because a reply had no `nextUri`, and that was first put down to the script. It only assumed what real clients assume.

**Fix.** The first reply has rows only if the `User-Agent` is that of the JDBC driver or of the Python client. Every other client is told that its statement is queued, and gets the same answer with its next request.
A list of the clients that fail would spare more of them that request, but each one that we had not heard of would get wrong answers.

**Cost.** Those other clients make two requests, and both pass through JAX-RS. One client on one node of a shared Zen 5 EPYC made 1,500 lookups each way, four times in turn, while the JVM warmed up.
The medians were 6.3, 4.3, 2.7 and 1.5 ms with one request, and 10.7, 7.9, 5.3 and 4.7 ms with two. The clients for Go and Python were read, not run.
