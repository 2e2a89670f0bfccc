-- Subqueries and expressions that nearly look alike are each computed.
CREATE TABLE pairs AS SELECT * FROM (VALUES (1, 7), (2, 7), (3, 7)) x(a, b);
> changed: 3
SELECT (SELECT count(*) FROM pairs JOIN pairs other USING (a)) AS by_a, (SELECT count(*) FROM pairs JOIN pairs other USING (b)) AS by_b;
> by_a | by_b
> 3 | 9
SELECT (SELECT count(*) FROM pairs WHERE false) AS of_no_rows, (SELECT count(*) FROM pairs HAVING false) AS no_count;
> of_no_rows | no_count
> 0 | NULL
SELECT a / 0e0 AS above, a / -0e0 AS below FROM pairs WHERE a = 1;
> above | below
> Infinity | -Infinity
SELECT (WITH pairs(a) AS (SELECT 1 UNION ALL SELECT a * 10 FROM pairs WHERE a < 4) SELECT sum(a) FROM pairs) AS of_the_table,
    (WITH RECURSIVE pairs(a) AS (SELECT 1 UNION ALL SELECT a * 10 FROM pairs WHERE a < 4) SELECT sum(a) FROM pairs) AS of_itself;
> of_the_table | of_itself
> 61 | 11
SELECT (SELECT min(m) FROM pairs MATCH_RECOGNIZE (ORDER BY a MEASURES count(*) AS m PATTERN (X ^) DEFINE X AS true)) AS before_the_start,
    (SELECT min(m) FROM pairs MATCH_RECOGNIZE (ORDER BY a MEASURES count(*) AS m PATTERN (X $) DEFINE X AS true)) AS before_the_end;
> before_the_start | before_the_end
> NULL | 1
SELECT (SELECT max(m) FROM pairs MATCH_RECOGNIZE (ORDER BY a MEASURES count(*) AS m PATTERN (X{2,}) DEFINE X AS true)) AS at_least_two,
    (SELECT max(m) FROM pairs MATCH_RECOGNIZE (ORDER BY a MEASURES count(*) AS m PATTERN (X{,2}) DEFINE X AS true)) AS at_most_two;
> at_least_two | at_most_two
> 3 | 2
SELECT (SELECT max(a) FROM (SELECT 1 a, 2 b UNION CORRESPONDING SELECT 3 b, 4 a)) AS by_name,
    (SELECT max(a) FROM (SELECT 1 a, 2 b UNION SELECT 3 b, 4 a)) AS by_place;
> by_name | by_place
> 4 | 3
SELECT (SELECT max(n) FROM (SELECT count(*) OVER (a) AS n FROM pairs WINDOW a AS (PARTITION BY b))) AS over_a_window,
    (SELECT max(n) FROM (SELECT count(*) OVER (PARTITION BY a) AS n FROM pairs WINDOW a AS (PARTITION BY b))) AS by_a_column;
> over_a_window | by_a_column
> 3 | 1
SELECT CAST(CAST(ROW(a) AS row("ID" integer)) AS json) AS capital, CAST(CAST(ROW(a) AS row(id integer)) AS json) AS small FROM pairs WHERE a = 1;
> capital | small
> {"ID":1} | {"id":1}

-- Those that are the same are still known to be.
SELECT (SELECT count(*) FROM pairs JOIN pairs other USING (a)) + p.b AS grouped FROM pairs p
GROUP BY (SELECT COUNT(*) FROM pairs JOIN pairs other USING (a)) + b;
> grouped
> 10

-- The case of a key of JSON counts, whether it is quoted or not. That of its column does not.
CREATE TABLE cased AS SELECT JSON '{"p": 10, "P": -3, "in": [{"q": 1, "Q": 2}]}' AS j;
> changed: 1
SELECT j."p".bigint() AS a, j."P".bigint() AS b, j.p AS c, j.P AS d, j."P" AS e, j."in"[0].q.bigint() AS f, j."in"[0].Q.bigint() AS g FROM cased;
> a | b | c | d | e | f | g
> 10 | -3 | [10] | [-3] | [-3] | 1 | 2
SELECT sum(j.p.bigint()) AS a, sum(j.P.bigint()) AS b FROM cased;
> a | b
> 10 | -3
SELECT J.p.bigint() AS a FROM cased GROUP BY j.p.bigint();
> a
> 10
SELECT j."P".bigint() FROM cased GROUP BY j."p".bigint();
> ERROR: line 1:8: 'j."P".bigint()' must be an aggregate expression or appear in GROUP BY clause
SELECT j.P FROM cased GROUP BY j.p;
> ERROR: line 1:8: 'j.P' must be an aggregate expression or appear in GROUP BY clause
SELECT (SELECT * FROM JSON_TABLE('{"a": 1, "A": 2}', 'lax $' COLUMNS (a bigint))) AS upper,
    (SELECT * FROM JSON_TABLE('{"a": 1, "A": 2}', 'lax $' COLUMNS ("a" bigint))) AS lower;
> upper | lower
> 2 | 1
SELECT json_value('0', 'lax $x' PASSING 1 AS "x", 2 AS "X") AS a, json_value('0', 'lax $x' PASSING 1 AS "X", 2 AS "x") AS b;
> a | b
> 1 | 2

-- What stands before a method may be a column, a column of the result or a lambda's argument, all of one name.
CREATE TABLE receivers AS SELECT * FROM (VALUES ('a', 'xxx', JSON '{"n": 1}', JSON '{"n": 4}'), ('bbb', 'y', JSON '{"n": 2}', JSON '{"n": 3}')) t(s, k, j, other);
> changed: 2
SELECT s.length() AS own, transform(ARRAY['zz'], s -> s.length())[1] AS of_argument FROM receivers GROUP BY s.length() ORDER BY 1;
> own | of_argument
> 1 | 2
> 3 | 2
SELECT k AS s, s.length() AS n FROM receivers ORDER BY s.length();
> s | n
> y | 3
> xxx | 1
SELECT k AS s FROM receivers GROUP BY k, s.length() ORDER BY s.length();
> s
> y
> xxx
SELECT other AS j, j.n.bigint() AS n FROM receivers ORDER BY j.n.bigint();
> j | n
> {"n":3} | 2
> {"n":4} | 1
SELECT DISTINCT s, s.length() AS n FROM receivers ORDER BY s.length();
> s | n
> a | 1
> bbb | 3
SELECT DISTINCT j, j.n.bigint() AS n FROM receivers ORDER BY j.n.bigint();
> j | n
> {"n":1} | 1
> {"n":2} | 2
SELECT r.j.n.bigint() AS n, count(*) AS c FROM receivers r WHERE r.j.n.bigint() > 1 GROUP BY r.j.n.bigint() ORDER BY r.j.n.bigint();
> n | c
> 2 | 1
SELECT j, j.n.bigint() AS n, count(*) AS c FROM receivers GROUP BY j ORDER BY j.n.bigint() DESC;
> j | n | c
> {"n":2} | 2 | 1
> {"n":1} | 1 | 1
SELECT transform(ARRAY[k], x -> x.length())[1] AS n, (SELECT max(s.length()) FROM receivers) AS most FROM receivers GROUP BY transform(ARRAY[k], x -> x.length()) ORDER BY 1;
> n | most
> 1 | 3
> 3 | 3
SELECT (SELECT s.length()) FROM receivers GROUP BY k;
> ERROR: line 1:16: Subquery uses 's' which must appear in GROUP BY clause

-- Two routines differ if their callees do, if only in what they do with NULL.
WITH FUNCTION filled(x bigint) RETURNS bigint CALLED ON NULL INPUT RETURN coalesce(x, -7),
    FUNCTION caller(x bigint) RETURNS bigint RETURN filled(x)
SELECT caller(nullif(n, 1)) AS result FROM UNNEST(sequence(1, 1)) t(n);
> result
> -7
WITH FUNCTION filled(x bigint) RETURNS bigint RETURNS NULL ON NULL INPUT RETURN coalesce(x, -7),
    FUNCTION caller(x bigint) RETURNS bigint RETURN filled(x)
SELECT caller(nullif(n, 1)) AS result FROM UNNEST(sequence(1, 1)) t(n);
> result
> NULL
WITH FUNCTION lenient(x bigint) RETURNS bigint CALLED ON NULL INPUT RETURN coalesce(x, -7),
    FUNCTION strict(x bigint) RETURNS bigint RETURNS NULL ON NULL INPUT RETURN coalesce(x, -7)
SELECT lenient(nullif(n, 1)) AS one, strict(nullif(n, 1)) AS other FROM UNNEST(sequence(1, 1)) t(n);
> one | other
> -7 | NULL
