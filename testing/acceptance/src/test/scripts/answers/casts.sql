-- A decimal that is too large for its type is refused, at any depth.
CREATE TABLE amounts (id integer, amount decimal(18, 8));
CREATE TABLE source AS SELECT CAST(190000000000 AS decimal(18, 2)) AS amount;
> changed: 1
INSERT INTO amounts VALUES (1, 1);
> changed: 1
INSERT INTO amounts SELECT 2, amount FROM source;
> ERROR: Cannot cast DECIMAL(18, 2) '190000000000.00' to DECIMAL(18, 8)
UPDATE amounts SET amount = -184467440738.00;
> ERROR: Cannot cast DECIMAL(14, 2) '-184467440738.00' to DECIMAL(18, 8)
MERGE INTO amounts USING source s ON id = 1 WHEN MATCHED THEN UPDATE SET amount = s.amount;
> ERROR: Cannot cast DECIMAL(18, 2) '190000000000.00' to DECIMAL(18, 8)
SELECT * FROM amounts;
> id | amount
> 1 | 1.00000000
SELECT TRY_CAST(amount AS decimal(18, 8)) AS plain, TRY_CAST(ARRAY[amount] AS array(decimal(18, 8))) AS nested,
    CAST(-amount AS decimal(18, 6)) AS fits
FROM source;
> plain | nested | fits
> NULL | NULL | -190000000000.000000

-- A comparison with a constant passes the same rows as one with a column.
CREATE TABLE fine AS SELECT TIMESTAMP '2026-05-01 12:00:00.000400' AS at6, TIMESTAMP '2026-05-01 12:00:00.400' AS at3,
    TIMESTAMP '2026-11-01 01:45:00.000' AS repeated, CAST('DE' AS varchar(2)) AS country;
> changed: 1
SET TIME ZONE 'UTC';
SELECT count(*) AS n FROM fine WHERE CAST(at6 AS timestamp with time zone) = TIMESTAMP '2026-05-01 12:00:00.000 UTC';
> n
> 1
SELECT count(*) AS n FROM fine WHERE CAST(at3 AS timestamp(0) with time zone) <= TIMESTAMP '2026-05-01 12:00:00 UTC';
> n
> 1
SET TIME ZONE 'America/New_York';
SELECT count(*) AS n FROM fine WHERE repeated < TIMESTAMP '2026-11-01 06:30:00.000 UTC';
> n
> 1
SELECT count(*) AS n FROM fine WHERE repeated BETWEEN TIMESTAMP '2026-11-01 05:00:00.000 UTC' AND TIMESTAMP '2026-11-01 06:00:00.000 UTC';
> n
> 1
SELECT count(*) AS n FROM fine WHERE CAST(country AS char(2)) = CHAR 'DE';
> n
> 1

-- A row that cannot be cast is NULL in each of its fields.
SELECT TRY_CAST(ROW(a, b) AS row(x int, y int)).x AS x FROM UNNEST(ARRAY['1', '2'], ARRAY['z', '3']) u(a, b) ORDER BY a;
> x
> NULL
> 2

-- A text is parsed as JSON before it is cast, so a key counts once and objects are equal in any order.
CREATE TABLE documents AS SELECT '{"a": 1, "a": 2}' AS twice, '[{"b": 1, "a": 2}]' AS unordered;
> changed: 1
SELECT CAST(json_parse(twice) AS map(varchar, integer))['a'] AS of_a_map, TRY(CAST(json_parse(twice) AS row(a integer))).a AS of_a_row,
    CAST(json_parse(unordered) AS array(json))[1] = JSON '{"a": 2, "b": 1}' AS is_equal FROM documents;
> of_a_map | of_a_row | is_equal
> 2 | 2 | true

-- Texts are compared as dates also if their years do not have four digits.
CREATE TABLE written AS SELECT * FROM (VALUES '300-01-01', '2020-01-01', '10000-01-01') x(day);
> changed: 3
SELECT day FROM written WHERE CAST(day AS date) < DATE '2019-01-01';
> day
> 300-01-01
SELECT day FROM written WHERE CAST(day AS date) >= DATE '2021-01-01';
> day
> 10000-01-01

-- A huge exponent is not written out.
SELECT text, TRY_CAST(text AS decimal(10, 2)) AS narrow, TRY_CAST(text AS decimal(30, 2)) AS wide, TRY_CAST(json_parse(text) AS decimal(10, 2)) AS of_json,
    TRY_CAST(CAST(text AS json) AS decimal(30, 2)) AS of_string, TRY_CAST(CAST(text AS variant) AS decimal(10, 2)) AS of_variant
FROM (VALUES '0e99999999', '1E-99999999', '1e99999999', '5e-0003') x(text) ORDER BY text;
> text | narrow | wide | of_json | of_string | of_variant
> 0e99999999 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00
> 1E-99999999 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00
> 1e99999999 | NULL | NULL | NULL | NULL | NULL
> 5e-0003 | 0.01 | 0.01 | 0.01 | 0.01 | 0.01

-- A decimal becomes the nearest real.
SELECT CAST(CAST(exact AS real) AS bigint) AS nearest FROM (VALUES -16777217.000000001, 16777217.000000000, 16777217.000000001, 16777218.999999999) x(exact) ORDER BY exact;
> nearest
> -16777218
> 16777216
> 16777218
> 16777218

-- A constant that is not finite is not rounded to the type of a column.
CREATE TABLE endless AS SELECT * FROM (VALUES (1, REAL '1'), (2, REAL 'Infinity'), (3, REAL '-Infinity')) x(id, size);
> changed: 3
SELECT id FROM endless WHERE size IN (infinity(), 1e0) ORDER BY id;
> id
> 1
> 2
SELECT id FROM endless WHERE size NOT IN (-infinity(), 1e0);
> id
> 2
SELECT id FROM endless WHERE id NOT IN (nan(), 1e0) ORDER BY id;
> id
> 2
> 3

-- Nor is the key of a join.
CREATE TABLE ends AS SELECT * FROM (VALUES infinity(), -infinity()) x(wide);
> changed: 2
INSERT INTO endless SELECT id, id FROM UNNEST(sequence(4, 10000)) x(id);
> changed: 9997
SELECT id FROM endless JOIN ends ON size = wide ORDER BY id;
> id
> 2
> 3

-- A time's text is cut to its type, at any depth, and a shorter CHAR has no spaces at its end.
SELECT CAST(t AS varchar(10)) AS day, CAST(CAST(t AS timestamp(9)) AS varchar(7)) AS month, CAST(with_timezone(t, 'Asia/Tokyo') AS varchar(13)) AS hour,
    CAST(TIME '08:30:00+01:00' AS varchar(5)) AS clock, CAST(ARRAY[t] AS array(varchar(4))) AS years, CAST(t AS varchar(30)) AS whole, CAST(c AS char(2)) = 'a' AS same
FROM UNNEST(ARRAY[TIMESTAMP '2026-01-01 08:00:00'], ARRAY[CAST('a b' AS char(5))]) u(t, c);
> day | month | hour | clock | years | whole | same
> 2026-01-01 | 2026-01 | 2026-01-01 08 | 08:30 | [2026] | 2026-01-01 08:00:00 | true

-- A timestamp that gains a zone is rounded once.
SELECT second(CAST(TIMESTAMP '2026-12-31 23:59:59.499600' AS timestamp(0) with time zone)) whole,
    millisecond(CAST(TIMESTAMP '1960-01-01 10:00:00.1246' AS timestamp(2) with time zone)) hundredths;
> whole | hundredths
> 59 | 120

-- A REAL gains no digits in a VARIANT.
SELECT CAST(v AS varchar) text, CAST(v AS decimal(20, 12)) number FROM (SELECT CAST(REAL '0.1' AS variant) v);
> text | number
> 1.0E-1 | 0.100000000000

SELECT minute(CAST(TIMESTAMP '2026-03-01 08:14:59.99999999996' AS timestamp(8) with time zone)) carried;
> carried
> 15
