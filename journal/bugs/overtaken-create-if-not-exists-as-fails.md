# `CREATE TABLE IF NOT EXISTS ... AS` fails if another statement makes the table while it runs

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of the clients
- **Reproduction:** none
- **Test:** `RacingCreationsTest.aTableThatIsMadeMeanwhileIsNoErrorForIfNotExists`

**How it showed.** Ten of fifteen racing statements failed with "already exists". The table had the rows of exactly one. Without `AS`, none failed.

**Cause.** With `AS`, Trino judges `IF NOT EXISTS` only in the analysis, and does not tell the connector of it.

**What was tried.** Nothing was built. If the commit passed over the conflict, the statement would report rows that it never stored, since the engine counts them. A restart does not analyze it again.

**Until it is fixed.** Take that error for success.
