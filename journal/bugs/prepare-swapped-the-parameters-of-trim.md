# `PREPARE` swapped the parameters of `trim`

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `ProtocolTest.parametersKeepTheirPlaces`

**How it showed.** A prepared `UPDATE ... SET code = trim(?, ?)` stored the empty text.

**Cause.** Trino keeps the statement in its own spelling, `trim(BOTH ? FROM ?)`, and binds values by their places in that.

**Fix.** A statement with parameters is kept as it was sent.

**Cost.** None.
