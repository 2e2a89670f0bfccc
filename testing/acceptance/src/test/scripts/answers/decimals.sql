-- A quotient or a cast that does not fit is refused.
CREATE TABLE wide AS SELECT CAST('30000000000000000000000000000000000000' AS decimal(38, 0)) AS huge, CAST(100000 AS decimal(18, 0)) AS divisor,
    CAST(100 AS decimal(38, 18)) AS hundred, CAST('0.5' AS decimal(38, 38)) AS half, CAST(-9223372036854775808 AS bigint) AS least;
> changed: 1
SELECT huge / divisor FROM wide;
> ERROR: Decimal overflow
SELECT -huge / divisor FROM wide;
> ERROR: Decimal overflow
SELECT huge / (divisor - 100000) FROM wide;
> ERROR: Division by zero
SELECT CAST(least AS decimal(18, 0)) FROM wide;
> ERROR: Cannot cast BIGINT '-9223372036854775808' to DECIMAL(18, 0)
SELECT huge * hundred FROM wide;
> ERROR: Decimal overflow

-- A result that fits is given, however many digits its way there takes.
SELECT hundred * -hundred AS square, CAST('99999999999999999999.999999999999999995' AS decimal(38, 18)) * (divisor / 100000) AS rounded,
    half * 0.9 AS part, TRY(3 / half) AS quotient FROM wide;
> square | rounded | part | quotient
> -10000.000000 | 100000000000000000000.000000 | 0.45000000000000000000000000000000000000 | 6.000000
SELECT divisor + half AS total, half - divisor AS difference, huge % (half * 0.1) = 0 AS divides FROM wide;
> total | difference | divides
> 100000.50000000000000000000 | -99999.50000000000000000000 | true
SELECT floor(half) AS below, ceil(half) AS above, floor(-half) AS minus_below, ceil(-half) AS minus_above, round(hundred, -30) = 0 AS vanishes FROM wide;
> below | above | minus_below | minus_above | vanishes
> 0 | 1 | -1 | 0 | true

-- TRY catches the overflow of an implicit cast, and of a division by a constant.
SELECT TRY(CAST(least AS decimal(38, 30))) AS widened, TRY(huge < half) AS compared, TRY(least / -1) AS negated, TRY(huge / 0.1) AS tenfold FROM wide;
> widened | compared | negated | tenfold
> NULL | NULL | NULL | NULL

-- The sum behind a mean may pass 128 bits, in either direction.
SELECT avg(CAST(IF(i <= 3, DECIMAL '700000000000000000000000000000000000', 0) AS decimal(38, 2))) AS large,
    avg(CAST(50 AS decimal(38, 34))) AS fifty, avg(CAST(-50 - i % 2 AS decimal(38, 34))) AS negative
FROM UNNEST(sequence(1, 1000)) t(i);
> large | fifty | negative
> 2100000000000000000000000000000000.00 | 50.0000000000000000000000000000000000 | -50.5000000000000000000000000000000000
SELECT DISTINCT avg(CAST(50 AS decimal(38, 34))) OVER (ORDER BY i ROWS 500 PRECEDING) AS fifty FROM UNNEST(sequence(1, 1000)) t(i);
> fifty
> 50.0000000000000000000000000000000000
SELECT avg(DECIMAL '-85070591730234615865843651857942052864') AS least FROM (VALUES 1, 2);
> least
> -85070591730234615865843651857942052864
