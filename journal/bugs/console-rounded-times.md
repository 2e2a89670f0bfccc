# The console rounded times to milliseconds

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `ConsoleTest`

**How it showed.** `2026-12-31 23:59:59.999999` showed as the next year.

**Cause.** The console did not declare that it can take finer times, so the gateway rounded them as for an old client.

**Fix.** It declares that. The manual names the header for npm's client, which lacks it with any Trino.

**Cost.** None.
