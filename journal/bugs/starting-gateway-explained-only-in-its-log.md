# A gateway that could not join refused connections, and said why only in its log

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second reader of [the binding panel](../witnesses.md#what-someone-else-tried) (N229)
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.aGatewayThatStartsWhileMostWitnessesAreAbsentTellsItsClientsWhy`, `WaitingPageTest`

**How it showed.** While most witnesses were absent, a restarted gateway kept its port shut. The manual says that a running gateway which does not answer says why in its error.

**Cause.** The port opened only after the node had joined. Only a gateway that waited for `weft found` held it with a notice.

**Fix.** After 15 s, a gateway that knows why it cannot join shows that notice with its reason (`WaitingGateway`). Where passwords are asked, nobody can sign in yet, so it tells only the kind of reason, and names no node or folder. The stop itself is [the price of witnesses](../witnesses.md#a-panel-that-always-binds), and stays.

**Cost.** Trino's own clients, which try a shut port for two minutes, now fail at once on such a gateway. `/health` answers 200 there, and `/ready` 503.

The tests were not run without the fix, whose interface they need.
