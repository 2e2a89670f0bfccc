# A write whose gateway had forgotten it failed without saying that it may have been made

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the clients
- **Reproduction:** none
- **Test:** `GatewayTest.aStatementIsLostIfTheGatewayTookItUpAndThenDoesNotKnowIt`

**How it showed.** The last reply of a `weft load` or of an `INSERT` in `weft sql` was lost in a break of 25 s, on a busy gateway. The rows were in the table, but the command said only "Error fetching results", which invites a second load.

**Cause.** A busy gateway forgets a finished query after 10 s, and then answers 404. The commands took only a failure of the network for a lost connection.

**Fix.** A statement that the gateway took up, and whose next reply the driver could not fetch, counts as lost. So each command gives its advice, or starts again if that is safe. The gateway [now keeps such a reply](late-repeat-of-a-writes-reply-got-404.md).
