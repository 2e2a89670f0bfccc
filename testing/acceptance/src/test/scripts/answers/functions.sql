CREATE TABLE t AS SELECT TIMESTAMP '1969-07-20 20:17:40.250' AS landed, TIMESTAMP '1969-07-21 00:00:00.250000001' AS midnight,
    VARCHAR 'ok 😀!_' AS note, ARRAY[1, 1, NULL, 2, NULL] AS tags, '[{"to": {"city": "Oslo"}, "city": "Lima"}]' AS legs, '$.city' AS path,
    CAST('DE' AS varchar(2)) AS country, JSON '"x"' AS word, JSON '[1]' AS list;
> changed: 1

-- The time of day before 1970.
SELECT CAST(CAST(landed AS time(3)) AS varchar) AS landed, CAST(CAST(midnight AS time(9)) AS varchar) AS midnight FROM t;
> landed | midnight
> 20:17:40.250 | 00:00:00.250000001

-- An emoji is one character to LIKE.
SELECT note LIKE '%😀__' AS two, note LIKE '%😀_' AS one, note LIKE '_%😀%_' AS runs, note LIKE '%_😀_#_' ESCAPE '#' AS escaped,
    note LIKE '%_😀#__' ESCAPE '#' AS escaped_elsewhere, CAST(note AS char(8)) LIKE '%😀____' AS padded
FROM t;
> two | one | runs | escaped | escaped_elsewhere | padded
> true | false | true | true | false | true

-- A prefix may be longer than its column.
SELECT count(*) AS n FROM t WHERE country LIKE 'DEU%' OR starts_with(country, 'DEU');
> n
> 0

SELECT array_except(tags, filter(tags, tag -> tag > 5)) AS once FROM t;
> once
> [1, NULL, 2]

-- A lambda over an array of JSON reads what it names.
SELECT transform(CAST(json_parse(legs) AS array(json)), leg -> json_extract_scalar(json_extract(leg, '$.to'), '$.city')) AS inner_city FROM t;
> inner_city
> [Oslo]
SELECT transform(CAST(json_parse(legs) AS array(json)), leg -> json_extract_scalar(leg, path)) AS by_column FROM t;
> by_column
> [Lima]

-- TRY catches whatever fails inside it.
SELECT TRY(CAST(word AS row(a integer)).a) AS field, TRY(CAST(list AS varchar)) AS text, TRY(tags < tags) AS ordered FROM t;
> field | text | ordered
> NULL | NULL | NULL

-- The values that max_by keeps may be NULL.
SELECT cardinality(max_by(r, id, 2)) AS of_rows, min_by(a, id, 2) AS of_arrays, cardinality(max_by(m, id, 2)) AS of_maps
FROM (VALUES (1, ROW('a', 1), ARRAY['a'], map(ARRAY['a'], ARRAY[1])), (2, NULL, NULL, NULL)) x(id, r, a, m);
> of_rows | of_arrays | of_maps
> 2 | [[a], NULL] | 2

-- A CASE of NULL can take a branch, and a year may be compared with any number.
SELECT count(*) AS n FROM t WHERE CASE CAST(NULL AS varchar) WHEN IS DISTINCT FROM note THEN true ELSE false END;
> n
> 1
SELECT year(landed) < 99999999999 AS far, year(landed) < 9999999 AS nearer FROM t;
> far | nearer
> true | true

-- The last year of a type has no end, which must not matter to a comparison with it.
SELECT date_trunc('year', CAST(landed AS timestamp(3))) <= TIMESTAMP '294247-01-02 00:00:00' AS by_millis,
    date_trunc('year', CAST(landed AS timestamp(9))) <= TIMESTAMP '294247-01-02 00:00:00' AS by_nanos,
    date_trunc('year', date_add('day', 1, CAST(landed AS date))) < DATE '5881580-07-11' AS by_days
FROM t;
> by_millis | by_nanos | by_days
> true | true | true

-- Timestamps and intervals neither wrap round nor stop at the ends of their types.
SELECT TIMESTAMP '2020-01-01 00:00:00.000000' + INTERVAL '106751000' DAY;
> ERROR: The timestamp is out of range
SELECT TIMESTAMP '1020-01-01 00:00:00.000000000' - INTERVAL '106751000' DAY;
> ERROR: The timestamp is out of range
SELECT CAST(TIMESTAMP '200000-01-01 00:00:00' - TIMESTAMP '-200000-01-01 00:00:00' AS varchar) AS apart;
> apart
> 146097000 00:00:00.000
SELECT TRY(INTERVAL '1' DAY * 1e30) IS NULL AS product, TRY(-1e30 * INTERVAL '1' DAY) IS NULL AS swapped, TRY(INTERVAL '1' DAY / 1e-30) IS NULL AS quotient;
> product | swapped | quotient
> true | true | true

-- Months are counted in a timestamp's own zone, however precise it is.
SELECT date_diff('month', TIMESTAMP '2020-05-01 00:00:00.000000 Asia/Tokyo', TIMESTAMP '2020-05-31 00:00:00.000000 Asia/Tokyo') AS months;
> months
> 0

-- A unit counts only when it is complete, however little it lacks.
SELECT date_diff('day', a, b) AS days, date_diff('day', b, a) AS back, date_diff('millisecond', a, b) AS millis,
    date_diff('day', CAST(a AS timestamp(6)), CAST(b AS timestamp(6))) AS in_micros, date_diff('day', with_timezone(a, 'UTC'), with_timezone(b, 'UTC')) AS zoned
FROM (VALUES (1, TIMESTAMP '1969-12-31 00:00:00.000900', TIMESTAMP '1970-01-01 00:00:00.000100'),
    (2, TIMESTAMP '2020-01-01 00:00:00.000000002', TIMESTAMP '2020-01-02 00:00:00.000000001'),
    (3, TIMESTAMP '2020-01-01 00:00:00.000100', TIMESTAMP '2020-01-02 00:00:00.000100'),
    (4, TIMESTAMP '2020-01-01 00:00:00.000900', TIMESTAMP '2020-01-01 00:00:00.000100')) t(n, a, b) ORDER BY n;
> days | back | millis | in_micros | zoned
> 0 | 0 | 86399999 | 0 | 0
> 0 | 0 | 86399999 | 1 | 0
> 1 | -1 | 86400000 | 1 | 1
> 0 | 0 | 0 | 0 | 0

-- The last moment of a day is formatted as that day.
SELECT date_format(at, '%Y-%m-%d') AS one_way, format_datetime(at, 'yyyy-MM-dd') AS another, date_format(with_timezone(at, 'UTC'), '%Y-%m-%d') AS zoned
FROM (VALUES TIMESTAMP '1969-12-31 23:59:59.999999', TIMESTAMP '2020-12-31 23:59:59.999999') x(at) ORDER BY at;
> one_way | another | zoned
> 1969-12-31 | 1969-12-31 | 1969-12-31
> 2020-12-31 | 2020-12-31 | 2020-12-31

-- A slice of any length ends with its array.
SELECT array_join(slice(ARRAY[1, 2, 3], 2, 9223372036854775807), ' ') AS rest;
> rest
> 2 3

-- Nor does format put the last moment of a day into the next.
SELECT format('%tF', TIMESTAMP '2020-12-31 23:59:59.999999999999') AS plain, format('%tF', TIMESTAMP '2020-12-31 23:59:59.9999999995 UTC') AS zoned,
    format('%tN', TIMESTAMP '2020-12-31 23:59:59.1234567894') AS nanos, format('%tT', TIME '23:59:59.999999999999') AS clock;
> plain | zoned | nanos | clock
> 2020-12-31 | 2020-12-31 | 123456789 | 23:59:59

-- A part of any length ends with its value.
SELECT substr('abc', -2, 2147483647) AS text, length(substr(CAST('ab' AS char(4)), -3, 2147483647)) AS padded,
    to_hex(substr(X'0A0B0C', 2, 2147483647)) AS bytes;
> text | padded | bytes
> bc | 3 | 0B0C

-- A sequence of timestamps stays within its ends, however precise they are.
SELECT cardinality(sequence(TIMESTAMP '2020-01-01 00:00:00.000900', TIMESTAMP '2020-03-01 00:00:00.000100', INTERVAL '1' MONTH)) AS months,
    cardinality(sequence(TIMESTAMP '2020-03-01 00:00:00.0000001', TIMESTAMP '2020-01-01 00:00:00.0000009', INTERVAL '-1' MONTH)) AS back,
    cardinality(sequence(TIMESTAMP '2020-01-01 00:00:00.0000009', TIMESTAMP '2020-01-03 00:00:00.0000001', INTERVAL '1' DAY)) AS days,
    cardinality(sequence(TIMESTAMP '2020-01-01 00:00:00.0000009', TIMESTAMP '2020-01-03 00:00:00.0000009', INTERVAL '1' DAY)) AS to_the_end;
> months | back | days | to_the_end
> 2 | 2 | 2 | 3

-- NaN is no time.
SELECT TRY(from_unixtime(nan())) AS plain, TRY(from_unixtime(nan(), 'UTC')) AS zoned, TRY(from_unixtime(nan(), 1, 0)) AS shifted;
> plain | zoned | shifted
> NULL | NULL | NULL

-- A value within the bounds is in one of the buckets, however wide those are.
SELECT width_bucket(0, -1e308, 1e308, 2) AS wide, width_bucket(-1e307, 1e308, -1e308, 2) AS falling, width_bucket(5e307, 0, 1e308, 10) AS many,
    width_bucket(-1e-20, -1, 0, 2) AS near, width_bucket(1e308, -1e308, 1e308, 2) AS beyond;
> wide | falling | many | near | beyond
> 2 | 2 | 6 | 2 | 3
