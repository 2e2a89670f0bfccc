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

-- The scale of the numbers makes no difference, although no double holds their squares. Each part is added up, and then the parts are merged.
CREATE TABLE scaled WITH (partitioned_by = ARRAY['part']) AS
SELECT scale, y * scale AS y, sqrt(y) * scale AS x, sqrt(y) AS plain, part FROM same, UNNEST(ARRAY[1e-300, 1e-200, 1e-90, 1e-51, 1, 1e48, 1e80, 1e110, 1e200, 1e300]) t(scale);
> changed: 470
SELECT DISTINCT round(stddev_pop(y) / scale, 6) AS deviation, round(stddev(y) / scale, 6) AS of_sample, round(skewness(y), 6) AS skewness, round(kurtosis(y), 6) AS kurtosis FROM scaled GROUP BY scale;
> deviation | of_sample | skewness | kurtosis
> 671.553423 | 678.813671 | 0.626628 | -0.833549
SELECT DISTINCT round(corr(y, x), 6) AS of_both, round(corr(y, plain), 6) AS of_first, round(corr(plain, y), 6) AS of_second FROM scaled GROUP BY scale;
> of_both | of_first | of_second
> 0.969549 | 0.969549 | 0.969549
SELECT DISTINCT round(regr_slope(y, x), 6) AS slope, round(regr_slope(y, plain) / scale, 6) AS of_first, round(regr_slope(plain, x) * scale, 6) AS of_second,
    round(regr_intercept(y, x) / scale, 6) AS intercept, round(regr_intercept(y, plain) / scale, 6) AS by_plain FROM scaled GROUP BY scale;
> slope | of_first | of_second | intercept | by_plain
> 48.0 | 48.0 | 1.0 | -392.0 | -392.0
SELECT round(var_pop(y * 1e151) / 1e302, 4) AS variance, round(var_samp(y * 1e-140) * 1e280, 4) AS of_sample, round(regr_intercept(y * 1e-200, sqrt(y) * 1e200) * 1e200, 6) AS intercept,
    corr(huge, y * 1e200) AS correlation, regr_slope(y * 1e200, huge) AS slope, regr_slope(huge, y * 1e200) AS level, skewness(huge) AS skewness FROM same;
> variance | of_sample | intercept | correlation | slope | level | skewness
> 450984.0 | 460788.0 | -392.0 | NULL | NULL | 0.0 | NaN

-- A window reads its state after each row, and here the scale changes on the way.
SELECT round(skewness(x) OVER w, 6) AS skewness, round(kurtosis(x) OVER w, 6) AS kurtosis FROM (VALUES 0, 1e-200, 1, 1e200, 1e300) t(x) WINDOW w AS (ORDER BY x) ORDER BY x OFFSET 2;
> skewness | kurtosis
> 0.707107 | NULL
> 1.154701 | 4.0
> 1.5 | 5.0

-- These are at the ends of the type, and beyond.
SELECT stddev_pop(x * 1.5e308) AS greatest, round(corr(x * 1.5e308, x * -1.5e308), 6) AS correlation, var_pop(x * 1e200) AS beyond FROM (VALUES -1, 1) t(x);
> greatest | correlation | beyond
> 1.5E308 | -1.0 | Infinity
SELECT stddev(x) AS deviation, skewness(x) AS skewness, covar_pop(x, 1) AS covariance, corr(x, x) AS correlation, regr_slope(x, x) AS slope FROM (VALUES 1e200, -1e200, infinity(), 1) t(x);
> deviation | skewness | covariance | correlation | slope
> NaN | NaN | NaN | NULL | NULL
SELECT regr_slope(y * 1e200, y * 1e-200) FROM same;
> ERROR: The slope or the intercept is beyond the range of a double; scale the numbers
SELECT regr_intercept(x * 1e308, x + 100) FROM (VALUES -1, 1) t(x);
> ERROR: The slope or the intercept is beyond the range of a double; scale the numbers
SELECT covar_pop(y * 1e151, y * 1e151) FROM same;
> ERROR: The numbers are too far apart for a covariance; scale them down
SELECT covar_samp(x * 1.5e308, x * 1e-300) FROM (VALUES -1, 1) t(x);
> ERROR: The numbers are too far apart for a covariance; scale them down

-- The exact versions hold squares that no double can.
SET SESSION repeatable_results = true;
SELECT stddev(huge) AS deviation, variance(huge) AS variance FROM same;
> deviation | variance
> 0.0 | 0.0
SELECT stddev_pop(x * 1e200) AS huge, stddev_pop(x * 1e-200) AS tiny, var_pop(x * 1e200) AS beyond FROM (VALUES -1, 1) t(x);
> huge | tiny | beyond
> 1.0E200 | 1.0E-200 | Infinity
