-- The zeros at the end of a NUMBER count as digits.
SELECT CAST(NUMBER '1' / NUMBER '10000000' AS varchar) AS tenth, CAST(NUMBER '1' / NUMBER '2000000' AS varchar) AS half,
    CAST(NUMBER '2' / NUMBER '3' AS varchar) AS thirds, CAST(NUMBER '1e300' / NUMBER '4' AS varchar) AS large;
> tenth | half | thirds | large
> 1E-7 | 5E-7 | 0.666667 | 2.5E+299
SELECT NUMBER '1' / NUMBER '0';
> ERROR: Division by zero

-- Squares may overflow or vanish, although the result does not.
SELECT euclidean_distance(ARRAY[1e200], ARRAY[0e0]) AS far, euclidean_distance(ARRAY[1e-200], ARRAY[0e0]) AS near,
    euclidean_distance(ARRAY[3e0, 0], ARRAY[0, 4e0]) AS plain, round(cosine_similarity(ARRAY[3e200, 4e200], ARRAY[1e200, 0]), 9) AS large,
    round(cosine_distance(ARRAY[3e-200, 4e-200], ARRAY[1e0, 0]), 9) AS small;
> far | near | plain | large | small
> 1.0E200 | 1.0E-200 | 5.0 | 0.6 | 0.4
SELECT cosine_similarity(ARRAY[0e0], ARRAY[1e0]);
> ERROR: Vector magnitude cannot be zero

SELECT format_number(1e20) AS large, format_number(nan()) AS nan, format_number(12345e0) AS plain,
    bitwise_right_shift(TINYINT '-1', -64) AS tiny, bitwise_right_shift(SMALLINT '-1', -64) AS small, bitwise_right_shift(-1, -64) AS whole;
> large | nan | plain | tiny | small | whole
> 100000Q | NaN | 12.3K | -1 | -1 | -1

SELECT beta_cdf(1e17, 1e17, 0.5);
> ERROR: a, b must be between 1e-150 and 1e12
SELECT width_bucket(0.5, ARRAY[0.0, NULL, 10.0]);
> ERROR: A bin cannot be NULL
SELECT values_at_quantiles(tdigest_agg(x), ARRAY[NULL, 0.5]) FROM (VALUES 1e0) t(x);
> ERROR: A quantile cannot be NULL
SELECT values_at_quantiles(qdigest_agg(x), ARRAY[NULL, 0.5]) FROM (VALUES 1e0) t(x);
> ERROR: A quantile cannot be NULL
