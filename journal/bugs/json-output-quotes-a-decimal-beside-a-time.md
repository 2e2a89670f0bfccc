# JSON output quoted a row's decimal beside a time

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `SqlCommandTest.printsADecimalBesideADateAsANumber`, `SqlCommandTest.andEveryOtherValueByItsOwnType`

**How it showed.** `weft sql --format json` printed `"1.50"` for a decimal in a row that also held a date or a time, and `1.50` elsewhere. A matrix beside a `varbinary` was printed as bytes.

**Cause.** `ClientValues` takes such a column as the server wrote it, since the driver would shift its times. The server writes decimals as text. And it knew a column's type only as one text.

**Fix.** Each value is reduced by its own type. `ClientType` takes the types from two private fields of the driver, since their text does not quote the names of fields. Every test of `weft sql` fails if a new driver renames those.
