# A worker in the list of servers ended a command with HTTP 404

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `OperatorTest.aCommandPassesOverAWorker`

**How it showed.** With a worker first in `--server`, a command printed a raw 404, and did not try the gateways after it.

**Cause.** A command takes the first node that answers `/health`, as a worker does.

**Fix.** A node that serves no clients says why in a header of that answer, and the command goes on to the next. The test fails on the code before the fix.

**Cost.** None.

**Second look.** With a worker first in the list, `sql`, `status` and `unload` said so and went on to the gateway. On a guarded cluster they, `load`, `backup` and `export` went on too, though there the reason given is that the node speaks no TLS.
