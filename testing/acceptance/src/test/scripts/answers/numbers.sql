-- The zeros at the end of a NUMBER count as digits.
SELECT CAST(NUMBER '1' / NUMBER '10000000' AS varchar) AS tenth, CAST(NUMBER '1' / NUMBER '4000000' AS varchar) AS quarter,
    CAST(NUMBER '2' / NUMBER '3' AS varchar) AS thirds, CAST(NUMBER '1e300' / NUMBER '4' AS varchar) AS large;
> tenth | quarter | thirds | large
> 1E-7 | 2.5E-7 | 0.666667 | 2.5E+299
SELECT NUMBER '1' / NUMBER '0';
> ERROR: Division by zero

-- Squares may overflow or vanish, although the result does not.
SELECT euclidean_distance(ARRAY[7e250], ARRAY[0e0]) AS far, euclidean_distance(ARRAY[0e0], ARRAY[7e-250]) AS near,
    euclidean_distance(ARRAY[3e0, 0], ARRAY[0, 4e0]) AS plain, round(cosine_similarity(ARRAY[7e170, 24e170], ARRAY[2e190, 0]), 9) AS large,
    round(cosine_distance(ARRAY[7e-170, 24e-170], ARRAY[0, 2e0]), 9) AS small;
> far | near | plain | large | small
> 7.0E250 | 7.0E-250 | 5.0 | 0.28 | 0.04
SELECT cosine_similarity(ARRAY[0e0], ARRAY[1e0]);
> ERROR: Vector magnitude cannot be zero
SELECT size, round(cosine_similarity(MAP(ARRAY['a', 'b'], ARRAY[7 * size, 24 * size]), MAP(ARRAY['c', 'a'], ARRAY[0, size])), 9) AS of_maps,
    round(cosine_distance(MAP(ARRAY['a', 'b'], ARRAY[7 * size, 24 * size]), MAP(ARRAY['b'], ARRAY[1e0])), 9) AS distance,
    round(cosine_similarity(ARRAY[1, 7 * size, 24 * size], ARRAY[0, 1e0, 0]), 2) AS after_a_one
FROM (VALUES 1e-200, 1e0, 1e200) t(size) ORDER BY size;
> size | of_maps | distance | after_a_one
> 1.0E-200 | 0.28 | 0.04 | 0.0
> 1.0 | 0.28 | 0.04 | 0.28
> 1.0E200 | 0.28 | 0.04 | 0.28

-- With b = 1 the distribution is x to the power a, so a small quantile is known to all its digits.
SELECT count_if(abs(inverse_beta_cdf(a, 1, share) / pow(share, 1 / a) - 1) < 1e-11) AS exact
FROM (VALUES 0.25e0, 1, 3) p(a), (VALUES 1e-40, 1e-6, 0.3, 0.999) q(share);
> exact
> 12
SELECT inverse_beta_cdf(2, 3, 0) AS least, inverse_beta_cdf(2, 3, 1) AS greatest;
> least | greatest
> 0.0 | 1.0
SELECT inverse_beta_cdf(-2, 3, 0.5);
> ERROR: a, b must be > 0

SELECT format_number(1e20) AS large, format_number(nan()) AS nan, format_number(12345e0) AS plain,
    bitwise_right_shift(TINYINT '-1', -64) AS tiny, bitwise_right_shift(SMALLINT '-1', -64) AS small, bitwise_right_shift(-1, -64) AS whole;
> large | nan | plain | tiny | small | whole
> 100000Q | NaN | 12.3K | -1 | -1 | -1

SELECT beta_cdf(3e16, 3e16, 0.5);
> ERROR: A beta distribution cannot be computed for a parameter below 1e-150 or above 1e12
SELECT round(t_cdf(1, 1), 9) AS share, round(t_pdf(0, 1) * pi(), 9) AS density;
> share | density
> 0.75 | 1.0
SELECT t_cdf(1, 1e16);
> ERROR: A t distribution cannot be computed for over 1e12 degrees of freedom; use the normal distribution
SELECT t_pdf(1, 1e16);
> ERROR: A t distribution cannot be computed for over 1e12 degrees of freedom; use the normal distribution
SELECT width_bucket(-7e0, ARRAY[-20e0, NULL, 30e0, 40e0]);
> ERROR: A bin cannot be NULL
SELECT values_at_quantiles(tdigest_agg(x), ARRAY[NULL, 0.5]) FROM (VALUES 1e0) t(x);
> ERROR: A quantile cannot be NULL
SELECT values_at_quantiles(qdigest_agg(x), ARRAY[NULL, 0.5]) FROM (VALUES 1e0) t(x);
> ERROR: A quantile cannot be NULL
