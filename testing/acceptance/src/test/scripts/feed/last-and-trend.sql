-- Each of 300 devices has the same readings, in an order of its own. The last three tie, and so do the first two.
CREATE TABLE gauges AS
SELECT device, moment, level, MAP(ARRAY['level'], ARRAY[level]) AS tagged
FROM UNNEST(sequence(1, 300)) d(device)
CROSS JOIN (VALUES (1, 1, 0e0), (2, 1, -0e0), (3, 2, 1e17), (4, 3, 0.1e0), (5, 2, -1e17), (6, 4, 7e0), (7, 4, NULL), (8, 4, 9e0), (9, NULL, 99e0)) r(n, moment, level)
ORDER BY xxhash64(to_big_endian_64(device * 10 + n));
> changed: 2700

CREATE MODEL gauged WITH (label = 'odd', hidden = ARRAY[2]) AS
SELECT device % 2 AS odd, max_by(level, moment) AS latest, regr_slope(level, moment) AS trend FROM gauges GROUP BY device;
SELECT column_name, mean FROM gauged.inputs ORDER BY position;
> column_name | mean
> latest | 9.0
> trend | 2.5941176470588236

SET SESSION repeatable_results = true;
CREATE VIEW by_key AS
SELECT CAST(max_by(level, moment) AS varchar) AS latest, CAST(min_by(level, moment) AS varchar) AS earliest,
    array_join(max_by(level, moment, 4), ' ', '?') AS latest_four, array_join(min_by(level, moment, 3), ' ') AS earliest_three,
    max_by(tagged, moment) FILTER (WHERE level > 0)['level'] AS of_map, max_by(level, moment ORDER BY level) AS by_own_order,
    max_by(level, moment) FILTER (WHERE moment IS NULL) AS without_key, cardinality(max_by(DISTINCT moment, moment, 9)) AS moments,
    json_format(CAST(array_agg(ROW(CAST(level AS varchar), moment) ORDER BY moment) FILTER (WHERE moment <> 2) AS json)) AS series,
    CAST(array_agg(ROW(level, moment) ORDER BY moment)[1][1] AS varchar) AS first_zero
FROM gauges GROUP BY device;
SELECT DISTINCT * FROM by_key;
> latest | earliest | latest_four | earliest_three | of_map | by_own_order | without_key | moments | series | first_zero
> 9.0E0 | -0E0 | 9.0E0 7.0E0 ? 1.0E-1 | -0E0 0E0 -1.0E17 | 9.0 | 7.0 | NULL | 4 | [{"":"-0E0","":1},{"":"0E0","":1},{"":"1.0E-1","":3},{"":"7.0E0","":4},{"":"9.0E0","":4},{"":null,"":4}] | 0E0
SELECT DISTINCT max_by(level, moment) OVER (PARTITION BY device) AS latest, regr_slope(level, moment) OVER (PARTITION BY device) AS trend FROM gauges;
> latest | trend
> 9.0 | 2.5941176470588236
SELECT DISTINCT min_by(level, -moment ORDER BY level DESC) AS of_min, array_join(max_by(level, moment, 1 ORDER BY level), ' ') AS of_one FROM gauges GROUP BY device;
> of_min | of_one
> 9.0 | 7.0E0
SELECT DISTINCT max_by(level, moment ORDER BY level) OVER (PARTITION BY device) AS in_window FROM gauges;
> in_window
> 7.0
SELECT max_by(DISTINCT level, moment, 2) FROM gauges;
> ERROR: A model's query cannot use max_by(DISTINCT value, key, n) of this type: select the distinct rows in a subquery instead

-- Plain arithmetic would lose the small readings beside the two large ones.
SELECT DISTINCT regr_slope(level, moment) AS slope, regr_intercept(level, moment) AS intercept, covar_pop(level, moment) AS of_all,
    covar_samp(level, moment) AS of_sample, corr(level, moment) AS correlation, regr_slope(CAST(level AS real), CAST(moment AS real)) AS of_reals
FROM gauges GROUP BY device;
> slope | intercept | of_all | of_sample | correlation | of_reals
> 2.5941176470588236 | -4.0 | 3.6 | 4.2 | 5.71715684173009E-17 | 2.5941176
SELECT regr_slope(level, moment) AS slope, regr_slope(DISTINCT level, moment) AS of_distinct FROM gauges;
> slope | of_distinct
> 2.5941176470588236 | 2.9136363636363636

-- What is not defined is NULL or NaN, as in any query.
SELECT k, regr_slope(y, x) AS slope, regr_intercept(y, x) AS intercept, corr(y, x) AS correlation, covar_pop(y, x) AS of_all, covar_samp(y, x) AS of_sample
FROM (VALUES (1, 1e0, 1e0), (2, 1, 0.1), (2, 2, 0.1), (3, 5, 1), (3, 5, 2), (4, infinity(), 1), (4, 1, 2), (5, NULL, 1), (6, 1e200, 1e-50), (6, -1e200, -1e-50)) t(k, y, x)
GROUP BY 1 ORDER BY 1;
> k | slope | intercept | correlation | of_all | of_sample
> 1 | NULL | NULL | NULL | 0.0 | NULL
> 2 | NULL | NULL | NULL | 0.0 | 0.0
> 3 | 0.0 | 5.0 | NULL | 0.0 | 0.0
> 4 | NULL | NULL | NULL | NaN | NaN
> 5 | NULL | NULL | NULL | NULL | NULL
> 6 | 1.0E250 | 0.0 | 1.0 | 1.0E150 | 2.0E150
