# `stddev` was infinite for numbers that differ by over 1e154

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** `UnusualStatementsTest.numbersFarApartHaveAFiniteDeviation`, the script `answers/moments.sql`, `CovarianceMendsTest`

**How it showed.** `stddev_pop` of 1e200 and -1e200 was `Infinity`, and that of very close numbers was 0. At such scales, and sooner for the higher powers, `skewness`, `kurtosis`, `corr`, `regr_slope` and `regr_intercept` were wrong too, or NULL.

**Cause.** In ordinary queries Trino sums powers of distances in doubles, which overflow or vanish before the root or the quotient is taken. To merge two parts of a correlation, a regression or a kurtosis it also multiplies their counts as longs, which overflow from three billion rows on.

**Fix.** From the first distance over 1e50 or under 1e-50, and from two billion rows, a state holds the deviation and the rest in units of that (`Spread`). All other states keep Trino's arithmetic and their digits. A slope or an intercept that no double holds is an error.
So is a covariance whose sum overflows, since its state has no place to note a scale. A first draft refused all but the variances at these scales, and with them many questions that have an answer.

**Cost.** A few comparisons for each row, and some roots for each row of a scaled state. Distances under 1e-308 have few digits, and so have the results. `CovarianceMendsTest` was not run without the fix.
