# JSON output quotes a row's decimal beside a time

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `SqlCommandTest.printsADecimalBesideADateAsANumber`

**How it showed.** `weft sql --format json` prints `"1.50"` for a decimal in a row that also holds a date or a time, and `1.50` elsewhere. No digit is lost.

**Cause.** `ClientValues` takes such a column as the server wrote it, since the driver would shift its times. The server writes decimals as text.

**Until it is fixed.** Select that field alone.
