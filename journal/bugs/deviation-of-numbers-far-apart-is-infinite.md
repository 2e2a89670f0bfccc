# `stddev` is infinite for numbers that differ by over 1e154

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.numbersFarApartHaveAFiniteDeviation`

**How it showed.** `stddev_pop` of 1e200 and -1e200 is `Infinity`, and should be 1e200.

**Cause.** In ordinary queries Trino sums squares in a double, which overflows before the root is taken.

**Until it is fixed.** Scale them down first.
