# `weft sql` printed an array's decimals with exponents in CSV

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `SqlCommandTest.decimalsInAnArrayKeepTheirDigitsInCsv`

**How it showed.** 100.00 came out as `1E+2`.

**Cause.** The array passed through a tree of JSON nodes, which strips a decimal's zeros.

**Fix.** It is written directly, as in the format JSON.

**Cost.** None.
