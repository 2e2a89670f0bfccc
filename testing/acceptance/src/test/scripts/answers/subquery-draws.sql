-- Each outer row has its own draws in a correlated subquery. A share is rounded to eighths, so its bounds lie at least 8 deviations away.
CREATE TABLE o AS SELECT a * 100 + b AS id, b % 2 AS k, ARRAY[1, 2] AS list FROM UNNEST(sequence(0, 99)) p(a), UNNEST(sequence(0, 99)) q(b);
> changed: 10000
CREATE TABLE s AS SELECT * FROM (VALUES (0, 1), (0, 2), (1, 1), (1, 2), (2, NULL), (3, 0)) t(k, v);
> changed: 6

-- Ten thousand different values.
SELECT count(DISTINCT (SELECT max(CAST(uuid() AS varchar)) FROM s WHERE s.k = o.k)) AS aggregated,
    count(DISTINCT (SELECT uuid() FROM s WHERE s.k = o.k AND v = 1)) AS projected,
    count(DISTINCT (SELECT CAST(uuid() AS varchar) || CAST(o.k AS varchar))) AS plain,
    count(DISTINCT (SELECT max(u) FROM (SELECT k, uuid() AS u FROM s) d WHERE d.k = o.k)) AS derived,
    count(DISTINCT (SELECT u FROM (SELECT k, max(uuid()) AS u FROM s GROUP BY k) d WHERE d.k = o.k)) AS grouped,
    count(DISTINCT (SELECT max((SELECT uuid() WHERE o.k >= 0)) FROM s WHERE s.k = o.k)) AS nested
FROM o;
> aggregated | projected | plain | derived | grouped | nested
> 10000 | 10000 | 10000 | 10000 | 10000 | 10000
SELECT count(*) AS n, count(DISTINCT u) AS different FROM o, LATERAL (SELECT uuid() AS u FROM s WHERE s.k = o.k);
> n | different
> 20000 | 20000
SELECT count(*) AS n, count(DISTINCT u) AS different FROM o, LATERAL (SELECT uuid() AS u, o.k AS unread);
> n | different
> 10000 | 10000
SELECT count(*) AS n, count(DISTINCT u) AS different FROM o, LATERAL (VALUES (uuid(), o.k)) t(u, k);
> n | different
> 10000 | 10000
SELECT count(*) AS n, count(DISTINCT u) AS different FROM o, LATERAL (SELECT uuid() AS u FROM UNNEST(o.list));
> n | different
> 20000 | 20000

-- Shares of the rows of one key.
SELECT round(count_if(EXISTS (SELECT 1 FROM s WHERE s.k = o.k AND random(2) = 0)) / 625e0) AS six,
    round(count_if(EXISTS (SELECT 1 FROM s WHERE s.k = o.k AND random(2) = o.k)) / 625e0) AS also_six,
    round(count_if(0 IN (SELECT random(2) FROM s WHERE s.k = o.k)) / 625e0) AS listed_six,
    round(count_if(1 > ALL (SELECT random(2) FROM s WHERE s.k = o.k)) / 625e0) AS two,
    round(count_if(1 = (SELECT v FROM s WHERE s.k = o.k ORDER BY random() LIMIT 1)) / 625e0) AS four,
    round(count_if(1 = (SELECT v FROM s WHERE s.k = o.k ORDER BY random() OFFSET 1)) / 625e0) AS skipped_four,
    round(count_if(2 = (SELECT count(*) FILTER (WHERE random(2) = 0) FROM s WHERE s.k = o.k)) / 625e0) AS filtered_two,
    round(count_if(2 = (SELECT count(DISTINCT random(2)) FROM s WHERE s.k = o.k)) / 625e0) AS distinct_four,
    round(count_if(1 = (SELECT x FROM UNNEST(shuffle(o.list)) WITH ORDINALITY t(x, i) WHERE i = 1)) / 625e0) AS shuffled_four,
    round(count_if(EXISTS (SELECT 1 FROM s WHERE s.k = o.k HAVING random(2) = 0)) / 625e0) AS having_four
FROM o WHERE k = 0;
> six | also_six | listed_six | two | four | skipped_four | filtered_two | distinct_four | shuffled_four | having_four
> 6.0 | 6.0 | 6.0 | 2.0 | 4.0 | 4.0 | 2.0 | 4.0 | 4.0 | 4.0
SELECT round(count_if(v = 1) / 1250e0) AS four, count(*) AS n
FROM o, LATERAL (SELECT v FROM (SELECT v, row_number() OVER (ORDER BY random()) AS place FROM s WHERE s.k = o.k) WHERE place = 1);
> four | n
> 4.0 | 10000
SELECT round(count_if(v IS NULL) / 1250e0) AS two, count(DISTINCT id) AS n FROM o LEFT JOIN LATERAL (SELECT v FROM s WHERE s.k = o.k AND random(2) = 0) ON true;
> two | n
> 2.0 | 10000

-- Empty subqueries, NULLs and rows that are dropped. The draws change nothing here, so the answers are those without them.
SELECT k, (SELECT count(*) + random(1) FROM s WHERE s.k = o.k AND random() < 2) AS n, (SELECT array_agg(v ORDER BY v) FROM s WHERE s.k = o.k AND random() < 2) AS vs,
    (SELECT 7 + random(1) FROM s WHERE s.k = o.k AND v = 2) AS seven, (SELECT sum(2 / v) FROM s WHERE s.k = o.k AND v > random(1)) AS divided,
    EXISTS (SELECT 1 FROM s WHERE s.k = o.k AND random() < 2) AS found, 1 IN (SELECT v + random(1) FROM s WHERE s.k = o.k) AS listed,
    (1, k) NOT IN (SELECT v + random(1), k FROM s WHERE s.k = o.k) AS unlisted, 1 > ALL (SELECT v + random(1) FROM s WHERE s.k = o.k) AS above,
    (SELECT count(*) FROM s WHERE s.k = o.k AND random() < 2 AND v IN (SELECT k FROM s)) AS among
FROM (VALUES 0, 2, 3, 4, NULL) o(k) ORDER BY k;
> k | n | vs | seven | divided | found | listed | unlisted | above | among
> 0 | 2 | [1, 2] | 7 | 3 | true | true | false | false | 2
> 2 | 1 | [NULL] | NULL | NULL | true | NULL | NULL | NULL | 0
> 3 | 1 | [0] | NULL | NULL | true | false | true | true | 1
> 4 | 0 | NULL | NULL | NULL | false | false | true | true | 0
> NULL | 0 | NULL | NULL | NULL | false | false | true | true | 0
SELECT o.k, t.* FROM (VALUES 0, 3, 4) o(k) LEFT JOIN LATERAL (SELECT v, count(*) AS n, 5 AS five FROM s WHERE s.k = o.k AND random() < 2 GROUP BY v) t ON v > 0 ORDER BY 1, 2;
> k | v | n | five
> 0 | 1 | 1 | 5
> 0 | 2 | 1 | 5
> 3 | NULL | NULL | NULL
> 4 | NULL | NULL | NULL
SELECT o.k, v FROM (VALUES 0, 4) o(k), LATERAL (SELECT v FROM s WHERE s.k = o.k ORDER BY random(1) FETCH FIRST ROW WITH TIES) ORDER BY 1, 2;
> k | v
> 0 | 1
> 0 | 2
SELECT (SELECT random() FROM s WHERE s.k = o.k) FROM o;
> ERROR: Scalar sub-query has returned multiple rows

-- What refers to no outer row has one result.
CREATE VIEW tagged AS SELECT k, uuid() AS u FROM s;
WITH w AS (SELECT k, uuid() AS u FROM s)
SELECT count(DISTINCT (SELECT max(u) FROM w WHERE w.k = o.k)) AS of_with, count(DISTINCT (SELECT max(u) FROM tagged WHERE tagged.k = o.k)) AS of_view,
    count(DISTINCT (SELECT uuid())) AS uncorrelated
FROM o;
> of_with | of_view | uncorrelated
> 2 | 2 | 1
WITH w AS (SELECT k, uuid() AS u FROM s)
SELECT count(DISTINCT a) AS shared, count(DISTINCT b) AS own FROM o, LATERAL (SELECT u AS a, uuid() AS b FROM w WHERE w.k = o.k);
> shared | own
> 4 | 20000

SELECT (SELECT max(r) FROM (SELECT k, random() AS r FROM s UNION ALL SELECT 1, 0) d WHERE d.k = o.k) FROM o;
> ERROR: A correlated subquery cannot draw for each outer row below a join, a set operation, grouping sets, a pattern or a table function; call random() above those, or in a WITH query to draw once for all outer rows

-- A write draws for each row too.
UPDATE o SET k = (SELECT v FROM s WHERE s.k = o.k ORDER BY random() LIMIT 1) + 10 * k;
> changed: 10000
SELECT k, round(count(*) / 1250e0) AS eighths FROM o GROUP BY k ORDER BY k;
> k | eighths
> 1 | 2.0
> 2 | 2.0
> 11 | 2.0
> 12 | 2.0
