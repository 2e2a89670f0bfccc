-- A condition is not dropped because another makes its two sides the same.
CREATE TABLE pairs AS SELECT * FROM (VALUES (CAST(NULL AS bigint), BIGINT '1'), (2, 0), (3, 5)) x(a, b);
> changed: 3
SELECT l.a AS found, r.b FROM (VALUES BIGINT '0', 1) l(a) RIGHT JOIN pairs r ON l.a = r.b AND (r.a, r.b) = (r.a, l.a) ORDER BY 2;
> found | b
> 0 | 0
> NULL | 1
> NULL | 5
SELECT l.a AS found, r.b FROM (VALUES BIGINT '0', 1) l(a) RIGHT JOIN pairs r ON l.a = r.b AND r.a + r.b = r.a + l.a ORDER BY 2;
> found | b
> 0 | 0
> NULL | 1
> NULL | 5

-- Values that are equal but not alike do not stand in for each other.
CREATE TABLE london AS SELECT TIMESTAMP '2026-01-01 10:00:00 Europe/London' AS t, 0e0 AS d;
> changed: 1
CREATE TABLE tokyo AS SELECT TIMESTAMP '2026-01-01 19:00:00 Asia/Tokyo' AS t, -0e0 AS d;
> changed: 1
SELECT hour(l.t) AS here, hour(r.t) AS there, 1 / l.d > 0 AS plus, 1 / r.d < 0 AS minus FROM london l JOIN tokyo r ON l.t = r.t AND l.d = r.d;
> here | there | plus | minus
> 10 | 19 | true | true
SELECT count(*) AS n FROM london l, tokyo r WHERE l.t = r.t AND hour(r.t) > 10;
> n
> 1
SELECT count(*) AS n FROM london l JOIN tokyo r ON l.d = r.d WHERE 1 / l.d > 0;
> n
> 1
SELECT count(r.t) AS n FROM london l LEFT JOIN tokyo r ON l.t = r.t WHERE hour(l.t) < 12;
> n
> 1
SELECT count(*) AS n FROM london WHERE hour(t) < 12 AND t IN (SELECT t FROM tokyo);
> n
> 1
SELECT count(*) AS n FROM london l WHERE hour(t) < 12 AND NOT EXISTS (SELECT 1 FROM tokyo r WHERE r.t = l.t);
> n
> 0

-- A filter that tells them apart takes no rows out of their group.
CREATE TABLE cities AS SELECT * FROM london UNION ALL SELECT * FROM tokyo;
> changed: 2
SELECT n FROM (SELECT t, count(*) OVER (PARTITION BY t) AS n FROM cities) WHERE hour(t) = 10;
> n
> 2
SELECT count(*) AS n FROM (SELECT t, rank() OVER (PARTITION BY t ORDER BY hour(t)) AS place FROM cities) WHERE place = 1 AND hour(t) = 19;
> n
> 0
SELECT count(*) AS split FROM (SELECT t, count(*) AS n FROM cities GROUP BY t) WHERE hour(t) = 10 AND n < 2;
> split
> 0

-- Nor is a subquery's condition on the outer row left with one of them for both.
SELECT h, (SELECT count(DISTINCT t) FROM cities WHERE hour(t) = h) AS instants FROM (VALUES 10, 19) x(h) ORDER BY h;
> h | instants
> 10 | 1
> 19 | 1
SELECT h, n FROM (VALUES 10, 19) x(h), LATERAL (SELECT count(*) AS n FROM cities WHERE hour(t) = h GROUP BY t) ORDER BY h;
> h | n
> 10 | 1
> 19 | 1
SELECT count(*) AS n FROM cities l WHERE EXISTS (SELECT 1 FROM cities r WHERE r.t = l.t AND hour(r.t) = hour(l.t));
> n
> 2
SELECT (SELECT r.d FROM cities r WHERE r.t = l.t AND hour(r.t) = hour(l.t) ORDER BY r.d LIMIT 1) FROM cities l;
> ERROR: line 1:9: Given correlated subquery is not supported
CREATE TABLE readings AS SELECT * FROM UNNEST(ARRAY[REAL '0', REAL '0', REAL '1'], ARRAY[5, 4, 3]) x(r, n);
> changed: 3
SELECT (SELECT n FROM readings WHERE r = d ORDER BY n LIMIT 1) AS least FROM cities;
> least
> 4
> 4

-- Below a DISTINCT, a join gives each of the partners that can be told apart.
SELECT DISTINCT CAST(b.x AS varchar) AS partner FROM (VALUES 0e0, 5e0) a(x) LEFT JOIN (VALUES 0e0, -0e0) b(x) ON a.x = b.x ORDER BY 1;
> partner
> -0E0
> 0E0
> NULL

-- Maps are not distinct if their keys are not.
SELECT count(DISTINCT m) n, min(m IS NOT DISTINCT FROM m) alike FROM (SELECT map(ARRAY[nan(), 1], ARRAY[n / 2, 0]) m FROM UNNEST(sequence(0, 3)) t(n));
> n | alike
> 2 | true

-- Variants are grouped by their own bytes, wherever they lie in their block.
SELECT count(DISTINCT words) lists, count(DISTINCT word) words FROM (
    SELECT transform(sequence(1, 3), k -> CAST(lpad('', n % 20 * k, 'x') AS variant)) words FROM UNNEST(sequence(1, 60)) t(n)), UNNEST(words) u(word);
> lists | words
> 20 | 40
