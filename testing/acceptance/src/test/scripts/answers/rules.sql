-- Rewrites of the planner that must not change an answer.
CREATE TABLE orders AS SELECT * FROM (VALUES (1, 100), (2, 200)) v(id, price);
> changed: 2
CREATE TABLE discounts AS SELECT 1 id, 10 percent;
> changed: 1

-- What is computed from a scalar subquery is also computed for an outer row without a match.
SELECT id, percent, unit, own FROM orders o, LATERAL (
    SELECT coalesce((SELECT percent FROM discounts d WHERE d.id = o.id), 0) percent, 'EUR' unit, o.price own) ORDER BY id;
> id | percent | unit | own
> 1 | 10 | EUR | 100
> 2 | 0 | EUR | 200
SELECT id, (SELECT coalesce((SELECT percent FROM discounts d WHERE d.id = o.id), 0)) percent FROM orders o ORDER BY id;
> id | percent
> 1 | 10
> 2 | 0
SELECT id, percent, drawn FROM orders o, LATERAL (
    SELECT coalesce((SELECT percent FROM discounts d WHERE d.id = o.id), 0) percent, random() < 2 drawn) ORDER BY id;
> id | percent | drawn
> 1 | 10 | true
> 2 | 0 | true
-- A subquery that cannot have two rows still has one of NULLs.
SELECT id, found FROM orders o, LATERAL (
    SELECT coalesce((SELECT d.id FROM discounts d WHERE d.id = o.id LIMIT 1), 0) found) WHERE found < 5 ORDER BY id;
> id | found
> 1 | 1
> 2 | 0
-- A correlated subquery of several columns is NULL without a match.
SELECT id, (SELECT d.id, percent FROM discounts d WHERE d.id = o.id) IS NULL lacking FROM orders o ORDER BY id;
> id | lacking
> 1 | false
> 2 | true

-- A join that may spill forgets that the rows of one outer row are together, and so that they have one value.
CREATE TABLE visits AS SELECT n id, n % 3 day FROM UNNEST(sequence(1, 12)) t(n);
> changed: 12
SELECT id, (SELECT percent FROM discounts d WHERE d.id = v.day) percent FROM visits v ORDER BY id DESC LIMIT 3;
> id | percent
> 12 | NULL
> 11 | NULL
> 10 | 10

-- A count of one row goes by its filter.
SELECT dear FROM (SELECT count(*) FILTER (WHERE total > 1000) dear, max(total) most FROM (SELECT sum(price) total FROM orders)) ORDER BY most;
> dear
> 0
SELECT count(*) FILTER (WHERE total > 1000) dear FROM (SELECT sum(price) total FROM orders) ORDER BY count(*);
> dear
> 0

-- MATCH compares in the type that holds both sides.
CREATE TABLE known AS SELECT CAST('DE' AS varchar(2)) code, 1 amount, DATE '2026-01-01' day;
> changed: 1
SELECT id, ROW(code) MATCH (SELECT code FROM known) by_code, amount MATCH (SELECT amount FROM known) by_amount,
    ROW(day, 1) MATCH UNIQUE (SELECT day, CAST(amount AS bigint) FROM known) by_day, ROW(3000000000) MATCH FULL (SELECT amount FROM known) wide
FROM (VALUES (1, 'DE', 1.0, TIMESTAMP '2026-01-01 00:00:00'), (2, 'DENMARK', 1.4, TIMESTAMP '2026-01-01 10:00:00')) v(id, code, amount, day) ORDER BY id;
> id | by_code | by_amount | by_day | wide
> 1 | true | true | true | false
> 2 | false | false | false | false

-- A recursion reads itself, and not an outer query of its name.
WITH t(n) AS (VALUES 100) SELECT sum(n) total FROM (WITH RECURSIVE t(n) AS (VALUES 1 UNION ALL SELECT n + 1 FROM t WHERE n < 3) TABLE t);
> total
> 6

-- A correlated subquery of several columns is NULL without a match, also within a LATERAL.
SELECT id, r IS NULL lacks FROM (VALUES 1, 2) a(id), LATERAL (SELECT (SELECT z, s FROM (VALUES (2, 5, 'a'), (4, 6, 'b')) c(id, z, s) WHERE c.id = a.id) r) ORDER BY id;
> id | lacks
> 1 | true
> 2 | false

-- PIVOT gives each key once.
SELECT * FROM (VALUES (1, 2, 'x', 5)) t(a, b, k, v) PIVOT (sum(v) FOR k IN ('x' AS x) GROUP BY GROUPING SETS ((a, b), (t.a))) ORDER BY b;
> A | B | X
> 1 | 2 | 5
> 1 | NULL | 5
