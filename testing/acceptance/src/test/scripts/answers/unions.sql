SET SESSION small_queries_on_gateway = false;
CREATE TABLE t AS SELECT a * 1000 + b AS id FROM UNNEST(sequence(0, 99)) p(a), UNNEST(sequence(0, 999)) q(b);
> changed: 100000
CREATE TABLE small AS SELECT id FROM t WHERE id < 1000;
> changed: 1000

-- A table function may stand beside a table, another catalog's function or an aggregate, whatever reads the union.
CREATE TABLE u AS SELECT id FROM t UNION ALL SELECT * FROM TABLE(sequence(1, 9000));
> changed: 109000
SELECT count(*) AS n FROM (SELECT id FROM t UNION ALL SELECT * FROM TABLE(sequence(1, 9000))) JOIN small USING (id);
> n
> 1999
INSERT INTO u SELECT nationkey FROM tpch.tiny.nation UNION ALL SELECT id FROM TABLE(generate_examples(rows => 600, inputs => 4, classes => 2));
> changed: 625
INSERT INTO u SELECT * FROM TABLE(sequence(1, 9000)) UNION ALL SELECT id FROM TABLE(generate_examples(rows => 600, inputs => 4, classes => 2));
> changed: 9600
INSERT INTO u SELECT count(*) FROM t GROUP BY id % 7 UNION ALL SELECT * FROM TABLE(sequence(1, 9000));
> changed: 9007
CREATE MODEL united WITH (label = 'y') AS SELECT id / 1e5 AS x, id % 4 AS y FROM t UNION ALL SELECT n / 9e3, n % 4 FROM TABLE(sequence(1, 9000)) s(n);
DROP MODEL united;

-- So may a shared result, which comes from one node.
INSERT INTO u WITH s AS (SELECT id FROM t LIMIT 3) TABLE small UNION ALL TABLE s UNION ALL TABLE s;
> changed: 1006
INSERT INTO u WITH s AS (SELECT id FROM t LIMIT 3) TABLE s UNION ALL TABLE s UNION ALL TABLE small;
> changed: 1006
INSERT INTO u WITH s AS (SELECT id FROM t LIMIT 3) TABLE s UNION ALL TABLE s UNION ALL SELECT * FROM TABLE(sequence(1, 9000));
> changed: 9006
INSERT INTO u WITH s AS (SELECT id FROM t LIMIT 3) SELECT count(*) FROM t GROUP BY id % 7 UNION ALL TABLE s UNION ALL TABLE s;
> changed: 13
INSERT INTO u WITH s AS (SELECT id FROM t LIMIT 3) TABLE s UNION ALL SELECT count(*) FROM t GROUP BY id % 7 UNION ALL TABLE s;
> changed: 13
WITH s AS (SELECT id FROM small LIMIT 3) SELECT count(*) AS n FROM (TABLE t UNION ALL TABLE s) JOIN s USING (id);
> n
> 6

WITH RECURSIVE loan(day, debt) AS (
SELECT 0 AS day, 90 AS debt UNION ALL CORRESPONDING SELECT debt - 30 AS debt, day + 1 AS day FROM loan WHERE day < 3) SELECT * FROM loan;
> ERROR: line 2:29: A recursive query cannot use CORRESPONDING; list its step's columns in order
