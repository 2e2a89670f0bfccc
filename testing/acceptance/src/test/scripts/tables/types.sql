-- Every type comes back as it went in, alone or nested.
CREATE VIEW source AS SELECT * FROM (VALUES
  (true, TINYINT '-128', SMALLINT '32767', -2147483648, 9223372036854775807, REAL '1.5', -1e300,
   DECIMAL '-1.25', DECIMAL '123456789012.345', DECIMAL '-12345678901234567890123456.789',
   'žluťoučký', CAST('ab' AS CHAR(4)), x'00ff', JSON '{"a":[1]}', UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59', IPADDRESS '10.0.0.1',
   DATE '1066-10-14', TIME '01:02:03.456789012', TIME '01:02:03+05:30', TIME '01:02:03.123456789012-01:00',
   TIMESTAMP '1969-12-31 23:59:59', TIMESTAMP '1969-12-31 23:59:59.999', TIMESTAMP '2027-01-04 10:00:00.123456', TIMESTAMP '2900-01-04 10:00:00.123456789012',
   TIMESTAMP '2027-01-04 10:00:00.123 Asia/Tokyo', TIMESTAMP '2027-01-04 10:00:00.123456 Europe/Prague', INTERVAL '3' DAY, INTERVAL '-5' MONTH,
   ARRAY[ARRAY[1, NULL], NULL, ARRAY[]], MAP(ARRAY['a', 'b'], ARRAY[1.5e0, NULL]), ROW(1, ROW('x', NULL IS NULL)),
   MAP(ARRAY[TIMESTAMP '2027-01-04 10:00:00 Asia/Tokyo'], ARRAY[ARRAY[ROW(UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59', DECIMAL '12345678901234567890.5'), NULL]]),
   CAST(ROW(1, 'y') AS ROW("Mixed Case" INTEGER, b VARCHAR))),
  (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL,
   NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL))
  t(bool, i8, i16, i32, i64, f32, f64, d9, d18, d38, text, padded, bytes, doc, id, ip, day, t9, ttz, ttz12,
    ts0, ts3, ts6, ts12, tz3, tz6, days, months, list, dict, anonymous, deep, named);
CREATE TABLE stored AS SELECT * FROM source;
> changed: 2
SELECT count(*) FROM (SELECT * FROM stored INTERSECT SELECT * FROM source);
> _col0
> 2
SELECT CAST(tz3 AS VARCHAR), CAST(tz6 AS VARCHAR), CAST(ts12 AS VARCHAR), named."Mixed Case", dict['a'], cardinality(deep[TIMESTAMP '2027-01-04 01:00:00 UTC']) FROM stored WHERE bool;
> _col0 | _col1 | _col2 | Mixed Case | _col4 | _col5
> 2027-01-04 10:00:00.123 Asia/Tokyo | 2027-01-04 10:00:00.123456 Europe/Prague | 2900-01-04 10:00:00.123456789012 | 1 | 1.5 | 2

-- Bounds of every kind let the row through.
SELECT count(*) FROM stored
WHERE bool AND i8 = -128 AND i16 = 32767 AND i32 = -2147483648 AND i64 = 9223372036854775807 AND f32 = REAL '1.5' AND f64 = -1e300
  AND d9 = -1.25 AND d18 = 123456789012.345 AND d38 = -12345678901234567890123456.789 AND text = 'žluťoučký' AND padded = CAST('ab' AS CHAR(4))
  AND bytes = x'00ff' AND id = UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59' AND day = DATE '1066-10-14'
  AND ts0 = TIMESTAMP '1969-12-31 23:59:59' AND ts3 = TIMESTAMP '1969-12-31 23:59:59.999' AND ts6 = TIMESTAMP '2027-01-04 10:00:00.123456'
  AND ts12 = TIMESTAMP '2900-01-04 10:00:00.123456789012' AND tz3 = TIMESTAMP '2027-01-04 01:00:00.123 UTC' AND tz6 = TIMESTAMP '2027-01-04 09:00:00.123456 UTC';
> _col0
> 1

-- Rewriting a file keeps them too.
UPDATE stored SET i8 = i8;
> changed: 2
SELECT count(*) FROM (SELECT * FROM stored INTERSECT SELECT * FROM source);
> _col0
> 2

-- NaN and the two zeros, each in a file and a bucket of its own.
CREATE TABLE floats (x DOUBLE, y REAL) WITH (partitioned_by = ARRAY['y'], bucketed_by = ARRAY['x'], bucket_count = 64);
INSERT INTO floats VALUES (nan(), nan()), (-0e0, REAL '-0.0'), (1, 1), (-infinity(), -1), (NULL, NULL);
> changed: 5
SELECT count(*) FROM floats WHERE x = 0 AND y = 0;
> _col0
> 1
SELECT count(*) FROM floats WHERE x <> 1;
> _col0
> 3
SELECT count(*) FROM floats WHERE x IS DISTINCT FROM 1;
> _col0
> 4
SELECT count(*) FROM floats WHERE NOT (y > 0);
> _col0
> 3
SELECT count(*) FROM floats WHERE x IS NOT NULL;
> _col0
> 4

-- Long text, whose bounds are cut short.
CREATE TABLE texts AS SELECT rpad('', 100, 'é') || suffix AS text FROM (VALUES 'a', 'z') t(suffix);
> changed: 2
SELECT count(*) FROM texts WHERE text = rpad('', 100, 'é') || 'z';
> _col0
> 1

CREATE TABLE blocks AS SELECT 1 AS r, to_matrix(ARRAY[ARRAY[REAL '1', REAL '2'], ARRAY[REAL '3', REAL '4']]) AS m;
> changed: 1
SELECT to_array(matmul(m, m)) FROM blocks;
> _col0
> [[7.0, 10.0], [15.0, 22.0]]

-- Vectors keep their NULLs, NaNs and lengths.
CREATE VIEW made AS SELECT n, CASE
    WHEN n % 97 = 0 THEN NULL
    WHEN n % 89 = 0 THEN ARRAY[]
    WHEN n % 83 = 0 THEN ARRAY[REAL '-0.0', NULL, CAST(nan() AS REAL), from_ieee754_32(x'ffa5a5a5')]
    ELSE transform(sequence(1, 1 + n % 70), i -> CAST(n AS REAL) / i) END AS v
  FROM UNNEST(sequence(1, 9000)) t(n);
CREATE TABLE vectors AS SELECT * FROM made;
> changed: 9000
INSERT INTO vectors SELECT n + 9000, ARRAY[REAL '1.5', NULL] FROM made WHERE n <= 8000;
> changed: 8000
DELETE FROM vectors WHERE n % 10 = 1;
> changed: 1700
SELECT count(*) AS total, count_if(vectors.v IS NOT DISTINCT FROM made.v) AS same FROM vectors JOIN made USING (n);
> total | same
> 8100 | 8100
SELECT v, count(*) FROM vectors WHERE n > 9000 OR n IN (83, 89, 97) GROUP BY v ORDER BY min(n);
> v | _col1
> [-0.0, NULL, NaN, NaN] | 1
> [] | 1
> NULL | 1
> [1.5, NULL] | 7200

-- A cast that both rounds and adds a zone can be compared with.
CREATE TABLE nanos AS SELECT * FROM (VALUES TIMESTAMP '2026-07-24 23:59:59.999999999', TIMESTAMP '2026-07-26 03:00:00.000000001') t(ts);
> changed: 2
DELETE FROM nanos WHERE CAST(ts AS TIMESTAMP(6) WITH TIME ZONE) < CAST(TIMESTAMP '2026-07-25 00:00:00' AS TIMESTAMP(6) WITH TIME ZONE);
SELECT count(*) FROM nanos WHERE CAST(ts AS TIMESTAMP(3) WITH TIME ZONE) = CAST(TIMESTAMP '2026-07-25 00:00:00' AS TIMESTAMP(3) WITH TIME ZONE);
> _col0
> 1
