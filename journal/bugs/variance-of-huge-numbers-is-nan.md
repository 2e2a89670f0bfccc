# Equal numbers had a variance, which was NaN beyond 1e154

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (a lead of O)
- **Reproduction:** none
- **Test:** the script `answers/moments.sql`, `ExactSumTest.aDeviationSurvivesSquaresThatNoDoubleHolds`

**How it showed.** `stddev` of 1e200 and 1e200 was NaN over a table, and 0 over `VALUES`. A column that was always 0.1 had a skewness of 0.66 and a correlation of -0.54 with another, all from rounding.

**Cause.** Trino merges two parts by the distance of their means. It takes an empty part's mean for zero, and rounds a mean that should not move. The exact version, in `Moments`, summed squares that were doubles.

**Fix.** `MomentMends` measures both means from one of them. A correlation or a slope fails if a sum of squares has overflowed. The exact version sums squares of any size, and takes the root before it rounds where the variance is no normal double.

**Cost.** The last digits of these aggregates may change in ordinary queries, as they already did with the order of the rows. There, squares are still doubles: numbers that *differ* by over 1e154 have an infinite deviation, and those that differ by under 1e-162 have none.
