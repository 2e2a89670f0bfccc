-- Equal numbers do not vary, however they are split into parts and however large they are.
CREATE TABLE same WITH (partitioned_by = ARRAY['part']) AS
SELECT 0.1e0 AS tenth, 1.1e200 AS huge, 1e0 * n * n AS y, CAST(sqrt(n) AS integer) AS part FROM UNNEST(sequence(1, 47)) t(n);
> changed: 47
SELECT stddev(tenth) AS of_tenths, stddev(huge) AS of_huge, var_pop(huge) AS variance, covar_pop(huge, huge) AS covariance FROM same;
> of_tenths | of_huge | variance | covariance
> 0.0 | 0.0 | 0.0 | 0.0
SELECT corr(tenth, y) AS correlation, regr_slope(y, tenth) AS slope, skewness(tenth) AS skewness, kurtosis(tenth) AS kurtosis FROM same;
> correlation | slope | skewness | kurtosis
> NULL | NULL | NaN | NaN

-- Other numbers do.
SELECT round(var_pop(y), 4) AS variance, round(skewness(y), 6) AS skewness, round(corr(y, sqrt(y)), 6) AS correlation,
    round(regr_slope(y, sqrt(y)), 6) AS slope, round(regr_intercept(y, sqrt(y)), 6) AS intercept FROM same;
> variance | skewness | correlation | slope | intercept
> 450984.0 | 0.626628 | 0.969549 | 48.0 | -392.0

-- A sum of squares that overflows does not pass for a lack of correlation.
SELECT corr(y * 1e160, y) FROM same;
> ERROR: The numbers are too far apart to be squared; scale them down
SELECT regr_slope(y, y * 1e160) FROM same;
> ERROR: The numbers are too far apart to be squared; scale them down

-- The exact versions hold squares that no double can.
SET SESSION repeatable_results = true;
SELECT stddev(huge) AS deviation, variance(huge) AS variance FROM same;
> deviation | variance
> 0.0 | 0.0
SELECT stddev_pop(x * 1e200) AS huge, stddev_pop(x * 1e-200) AS tiny, var_pop(x * 1e200) AS beyond FROM (VALUES -1, 1) t(x);
> huge | tiny | beyond
> 1.0E200 | 1.0E-200 | Infinity
