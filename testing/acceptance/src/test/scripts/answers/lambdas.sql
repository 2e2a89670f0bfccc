-- NULLIF and BETWEEN name their first operand if it is computed. That works inside lambdas, TRY, routines and recursive queries.
CREATE TABLE t AS SELECT 1 AS a, 3 AS b, VARCHAR 'x, ,y' AS list;
> changed: 1
SELECT transform(split(list, ','), x -> nullif(trim(x), '')) AS words, filter(ARRAY[a, b], x -> x + a BETWEEN 1 AND b) AS small,
    TRY(10 / nullif(b - a, 0)) AS ratio, transform(ARRAY[a, b], x -> filter(ARRAY[a, b], y -> nullif(x + y, 4) BETWEEN a AND 5)) AS nested
FROM t;
> words | small | ratio | nested
> [x, NULL, y] | [1] | 5 | [[1], []]
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE nullif(n + 1, 9) BETWEEN 0 AND 3) SELECT n FROM r ORDER BY n;
> n
> 1
> 2
> 3
WITH FUNCTION blanks(words array(varchar)) RETURNS array(varchar) RETURN transform(words, x -> nullif(trim(x), ''))
SELECT blanks(split(list, ',')) AS words FROM t;
> words
> [x, NULL, y]

-- A simple CASE compares through a lambda too, which may capture a column.
SELECT CASE a WHEN b THEN 'same' ELSE 'other' END AS compared FROM t;
> compared
> other
SELECT CASE a WHEN 1 THEN transform(ARRAY[1], x -> x + b) END AS captured,
    nullif(a + 1, CASE a WHEN 1 THEN 2 END) AS named
FROM t;
> captured | named
> [4] | NULL

-- Its operand stays NULL, whatever is computed after WHEN.
CREATE TABLE gaps AS SELECT * FROM (VALUES (1, NULL, 0, true), (2, 0, 0, false), (3, NULL, NULL, NULL)) x(id, a, b, f);
> changed: 3
SELECT id, CASE a WHEN IF(f, b, b * 2) THEN 'same' ELSE 'other' END AS chosen, CASE a WHEN nullif(b, 7) THEN 'same' ELSE 'other' END AS named,
    CASE a + 0 WHEN coalesce(b, 0) THEN 'same' WHEN IS NULL THEN 'none' END AS defaulted,
    CASE a WHEN NOT BETWEEN b + 1 AND 5 THEN 'outside' ELSE 'other' END AS ranged
FROM gaps ORDER BY id;
> id | chosen | named | defaulted | ranged
> 1 | other | other | none | other
> 2 | same | same | same | outside
> 3 | other | other | none | other

-- The checks of an assignment name their value inside lambdas.
CREATE TABLE features (weights map(varchar(10), real), legs array(row(name varchar(10), x array(real))));
INSERT INTO features (weights) VALUES (map(ARRAY['a'], ARRAY[1e0]));
> changed: 1
INSERT INTO features (legs) VALUES (ARRAY[ROW('a', ARRAY[1e0])]);
> changed: 1
INSERT INTO features (weights) VALUES (map(ARRAY['a'], ARRAY[1e300]));
> ERROR: A value for column 'weights' does not fit in real

-- A join may have fewer partitions than the planner would choose at the least.
SET SESSION max_hash_partition_count = 1;
SET SESSION join_distribution_type = 'PARTITIONED';
SELECT count(*) AS n FROM t one JOIN t other ON one.a = other.a;
> n
> 1
CREATE TABLE joined AS SELECT one.a FROM t one JOIN t other ON one.a = other.a;
> changed: 1
