# `USE` of a name with other letters than ASCII's entered another schema

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `ProtocolTest.aSchemaWhoseNameNoHeaderCanHoldIsNotEntered`

**How it showed.** `USE "sales副本"; DELETE FROM orders` emptied `sales.orders`.

**Cause.** The name travels unencoded in a header. The server writes spaces for what a header cannot hold, and clients trim them.

**Fix.** Such a `USE` is refused. Trino's clients decode nothing there, so no encoding could carry the name.

**Cost.** Tables of such a schema must be named with it. Names in Latin-1 worked in some clients, and are refused too.
