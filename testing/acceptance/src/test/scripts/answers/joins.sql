-- CHAR is joined to VARCHAR without its padding.
CREATE TABLE ports AS SELECT * FROM (VALUES (VARCHAR 'Oslo', 'NO'), ('Lima', 'PE'), ('Rome', 'IT')) x(port, country);
> changed: 3
CREATE TABLE shipments AS
SELECT id, CAST(ARRAY['Oslo', 'Lima', 'Rome', 'Bern'][id % 4 + 1] AS char(10)) AS port FROM UNNEST(sequence(1, 1000)) x(id);
> changed: 1000
SELECT count(*) AS n FROM shipments s JOIN ports p ON s.port = p.port WHERE country <> 'IT';
> n
> 500
SELECT count(*) AS n FROM shipments WHERE port IN (SELECT port FROM ports WHERE country <> 'IT');
> n
> 500

-- A join without rows has no groups.
CREATE TABLE regions AS SELECT * FROM (VALUES 'north', 'south') x(region);
> changed: 2
CREATE TABLE sales AS SELECT * FROM (VALUES (1, 10), (2, 20), (3, 30)) x(day, amount);
> changed: 3
CREATE TABLE nothing (amount integer);
SELECT region, sum(amount) AS total FROM regions CROSS JOIN sales WHERE day = 77 GROUP BY 1;
> region | total
SELECT region, count(amount) AS n FROM regions, nothing GROUP BY 1;
> region | n

-- A row without a match in a left join is one row, and has only NULLs on the right.
CREATE TABLE t AS SELECT * FROM (VALUES (1, 5), (2, 0)) x(id, a);
> changed: 2
CREATE TABLE s AS SELECT * FROM (VALUES (1, 3), (2, NULL)) x(a, b);
> changed: 2
SELECT d.id, count(*) AS n FROM (SELECT DISTINCT id FROM t) d LEFT JOIN s ON s.a = 99 GROUP BY 1 ORDER BY 1;
> id | n
> 1 | 1
> 2 | 1
SELECT d.id, count(*) AS n FROM s RIGHT JOIN (SELECT DISTINCT id FROM t) d ON s.a = 99 GROUP BY 1 ORDER BY 1;
> id | n
> 1 | 1
> 2 | 1
SELECT id, found, b FROM t LEFT JOIN LATERAL (SELECT 'yes' AS found, coalesce(s.b, 0) AS b FROM s WHERE s.a < t.a GROUP BY s.b) ON true
ORDER BY 1, 3;
> id | found | b
> 1 | yes | 0
> 1 | yes | 3
> 2 | NULL | NULL

-- A correlation that cannot become a join is refused in plain words.
SELECT id, x FROM t, LATERAL (SELECT DISTINCT t.a AS x FROM s WHERE s.a = t.a);
> ERROR: line 1:31: Given correlated subquery is not supported

-- In a full join, a side of one row that finds no match adds a row, even if none of its columns is used.
SELECT l.name FROM (VALUES ('a', false)) l(name, joins) FULL JOIN (SELECT max(a) AS most FROM s) r ON l.joins ORDER BY 1;
> name
> a
> NULL

-- An outer column that a lateral subquery merely passes on is NULL there too for a row without a match.
SELECT id, again, b FROM t LEFT JOIN LATERAL (SELECT t.a AS again, s.b FROM s WHERE s.a = t.id + 1 GROUP BY s.b) ON true ORDER BY 1;
> id | again | b
> 1 | 5 | NULL
> 2 | NULL | NULL
SELECT id, again FROM t LEFT JOIN LATERAL (SELECT t.a AS again FROM UNNEST(IF(id = 1, ARRAY[7], ARRAY[]))) ON true ORDER BY 1;
> id | again
> 1 | 5
> 2 | NULL
SELECT id, (SELECT t.a FROM UNNEST(IF(id = 1, ARRAY[7], ARRAY[]))) AS again, (SELECT t.a) AS always FROM t ORDER BY 1;
> id | again | always
> 1 | 5 | 5
> 2 | NULL | 0

-- A right or full join shows each unmatched row of a LATERAL, an UNNEST or a JSON_TABLE once.
SELECT id, x FROM t RIGHT JOIN LATERAL (VALUES 1, 7) u(x) ON id = x ORDER BY x;
> id | x
> 1 | 1
> NULL | 7
CREATE TABLE nobody (id bigint);
SELECT (SELECT count(*) FROM nobody FULL JOIN LATERAL (VALUES 1, 7) ON true) AS listed,
    (SELECT count(*) FROM nobody RIGHT JOIN UNNEST(ARRAY[1, 7]) WITH ORDINALITY u(x, place) ON true) AS unnested,
    (SELECT count(*) FROM nobody RIGHT JOIN JSON_TABLE('[1, 7]', 'lax $[*]' COLUMNS (x int PATH 'lax $')) ON true) AS parsed,
    (SELECT count(*) FROM t FULL JOIN UNNEST(CAST(ARRAY[] AS array(int))) u(x) ON true) AS unmatched;
> listed | unnested | parsed | unmatched
> 2 | 2 | 2 | 2
SELECT id FROM t RIGHT JOIN UNNEST(ARRAY[a]) u(x) ON true;
> ERROR: line 1:42: LATERAL reference not allowed in RIGHT JOIN

-- A LATERAL cannot be joined with USING, and the error says so.
SELECT * FROM t JOIN LATERAL (SELECT t.id) u USING (id);
> ERROR: line 1:22: A LATERAL cannot be joined with USING; write the condition with ON
SELECT * FROM t RIGHT JOIN LATERAL (SELECT 1 AS id) USING (id);
> ERROR: line 1:28: A LATERAL cannot be joined with USING; write the condition with ON
SELECT count(*) AS pairs FROM LATERAL (SELECT 1 AS id) u JOIN t USING (id);
> pairs
> 1

-- Keys that hold NULL or NaN do not filter the other side's rows away.
CREATE TABLE wide AS SELECT id, id % 20 AS k, CAST(NULL AS integer) AS absent, ARRAY[1e0 * id] AS point FROM UNNEST(sequence(0, 9999)) t(id);
> changed: 10000
CREATE TABLE narrow AS SELECT * FROM (VALUES (BIGINT '1', CAST(NULL AS integer), ARRAY[nan()]), (2, NULL, ARRAY[5e0])) t(k, absent, point);
> changed: 2
SELECT count(*) AS n FROM wide JOIN narrow ON wide.k = narrow.k AND wide.absent IS NOT DISTINCT FROM narrow.absent;
> n
> 1000
SELECT count(*) AS n FROM wide JOIN narrow ON wide.k IS NOT DISTINCT FROM narrow.k AND wide.absent IS NOT DISTINCT FROM narrow.absent;
> n
> 1000
SELECT count(*) AS n FROM wide JOIN narrow ON wide.absent IS NOT DISTINCT FROM narrow.absent;
> n
> 20000
SELECT count(*) AS n FROM wide JOIN narrow ON ARRAY[wide.absent] IS NOT DISTINCT FROM ARRAY[narrow.absent];
> n
> 20000
SELECT count(*) AS n FROM wide JOIN narrow ON CAST(IF(id < 7, nan(), -id) AS number) IS NOT DISTINCT FROM CAST(narrow.point[1] AS number);
> n
> 7
SELECT count(*) AS n FROM wide JOIN narrow ON wide.point < narrow.point;
> n
> 5

-- A subquery's first rows are those of all its files.
INSERT INTO wide SELECT id + 10000, k, absent, point FROM wide;
> changed: 10000
INSERT INTO wide SELECT id + 20000, k, absent, point FROM wide;
> changed: 20000
SELECT count(*) AS n, min(id) > 39994 AS last FROM (SELECT a.id FROM (SELECT id FROM wide ORDER BY id DESC LIMIT 5) a LEFT JOIN narrow b ON a.id = b.k LIMIT 4);
> n | last
> 4 | true
SELECT count(*) AS n, count_if(id < 39994) AS others
FROM (SELECT * FROM ((SELECT id FROM wide ORDER BY id DESC LIMIT 5) UNION ALL (SELECT id FROM wide ORDER BY id DESC LIMIT 6)) LIMIT 4);
> n | others
> 4 | 0

-- Each of three rows with one key has partners that just fill a page.
SET SESSION spill_enabled = false;
SET SESSION join_reordering_strategy = 'NONE';
SET SESSION join_distribution_type = 'BROADCAST';
SELECT count(*) AS n, count(DISTINCT a.id) AS left_rows, max(b.id) AS last
FROM (SELECT id, k FROM (SELECT id FROM wide WHERE id < 3), (SELECT min(k) AS k FROM narrow)) a JOIN (SELECT id, 1 + id / 8192 AS k FROM wide) b ON a.k = b.k;
> n | left_rows | last
> 24576 | 3 | 8191
-- The one key of a page may be NULL.
SELECT count(*) AS n, count(b.k) AS partners FROM wide a LEFT JOIN narrow b ON a.absent = b.k;
> n | partners
> 40000 | 0
RESET SESSION spill_enabled;
RESET SESSION join_reordering_strategy;
RESET SESSION join_distribution_type;

-- NaN is in no order with any number, and hides none from a join that searches its right side.
CREATE TABLE bounds AS SELECT 1 AS k, x, CAST(x AS real) AS short FROM UNNEST(ARRAY[-infinity(), 0, 1, nan(), NULL]) t(x);
> changed: 5
CREATE TABLE measured AS SELECT 1 AS k, x, CAST(x AS real) AS short
FROM UNNEST(ARRAY[-infinity(), 0, 2, infinity(), NULL] || repeat(nan(), 20)) t(x);
> changed: 25
SET SESSION join_reordering_strategy = 'NONE';
SET SESSION join_distribution_type = 'BROADCAST';
SELECT count(m.k) AS n FROM bounds b LEFT JOIN measured m ON b.k = m.k AND b.x < m.x;
> n
> 7
SELECT count(m.k) AS n FROM bounds b LEFT JOIN measured m ON b.k = m.k AND b.short <= m.short;
> n
> 9
SELECT count(m.k) AS n FROM bounds b LEFT JOIN measured m ON b.k = m.k AND m.x BETWEEN b.x AND b.x + 2;
> n
> 4
SELECT count(m.k) AS n FROM bounds b LEFT JOIN measured m ON b.k = m.k AND CAST(b.x AS number) < CAST(m.x AS number);
> n
> 7
SELECT count(m.k) AS n FROM bounds b
LEFT JOIN measured m ON b.k = m.k AND ARRAY[coalesce(b.x, nan())] < ARRAY[coalesce(m.x, nan())];
> n
> 7
RESET SESSION join_reordering_strategy;
RESET SESSION join_distribution_type;
