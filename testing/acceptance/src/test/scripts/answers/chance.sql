-- Each call of random() is one draw for each row that it is written for. A share of 10,000 rows is rounded to eighths, so its bounds lie 12 deviations away.
CREATE TABLE t AS SELECT a * 100 + b AS id, b % 20 AS k FROM UNNEST(sequence(0, 99)) p(a), UNNEST(sequence(0, 99)) q(b);
> changed: 10000
CREATE TABLE few AS SELECT id AS k FROM t WHERE id < 20;
> changed: 20

-- A draw is not repeated, so all rows pass.
SELECT count(*) AS n FROM t WHERE year(date_add('year', 2 * random(2), DATE '2031-05-01')) IN (2031, 2033);
> n
> 10000
SELECT count(*) AS n FROM t WHERE CASE WHEN nullif(random(2), 0) > 5 THEN false ELSE true END;
> n
> 10000
SELECT count(*) AS n FROM t WHERE CASE WHEN nullif(random(2), 0) > 5 THEN false WHEN id < 0 THEN NULL ELSE true END;
> n
> 10000
SELECT count(*) AS n FROM t WHERE nullif(id >= 0, nullif(random(2), 0) > 5);
> n
> 10000
SELECT count(*) AS n FROM t WHERE NOT (CAST(random(2) AS double) NOT IN (0e0, 1e0));
> n
> 10000
SELECT count(*) AS n FROM t WHERE random(2) IN (0, 1) AND random(3) BETWEEN SYMMETRIC 2 AND 0;
> n
> 10000
SELECT count(*) AS n FROM (SELECT random(5) AS r FROM t) WHERE r IN (0, 1, 2) OR r > 2;
> n
> 10000
SELECT count_if(c) AS n FROM (SELECT CASE k - k WHEN BETWEEN r AND r THEN false ELSE true END AS c FROM (SELECT k, 2 * random(2) - 1 AS r FROM t));
> n
> 10000
SELECT count_if(c) AS n FROM (SELECT CASE k - k WHEN BETWEEN SYMMETRIC 2 * random(2) - 1 AND 0 THEN true ELSE false END AS c FROM t);
> n
> 10000
SELECT count(*) AS n FROM t WHERE k - k BETWEEN SYMMETRIC 2 * random(2) - 1 AND 0;
> n
> 10000
SELECT count_if(c) AS n FROM (SELECT transform(ARRAY[1, 2], x -> r) IN (ARRAY[0, 0], ARRAY[1, 1]) AS c FROM (SELECT random(2) AS r FROM t));
> n
> 10000

-- Half of the rows pass, where a second draw would leave a quarter or three.
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE year(from_iso8601_date(IF(random(2) = 0, '2031-05-01'))) IS NOT DISTINCT FROM 2031;
> eighths
> 4.0
SELECT round(count(*) / 1250e0) AS eighths FROM t
WHERE date_trunc('month', from_iso8601_date(IF(random(2) = 0, '2031-05-07'))) IS NOT DISTINCT FROM DATE '2031-05-01';
> eighths
> 4.0
SELECT round(count(*) / 1250e0) AS eighths FROM t
WHERE CAST(date_add('day', nullif(random(2), 0), TIMESTAMP '2031-05-01 12:00:00') AS date) IS NOT DISTINCT FROM DATE '2031-05-02';
> eighths
> 4.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE CAST(date_add('day', random(2), TIMESTAMP '2031-05-01 12:00:00') AS date) <> DATE '2031-05-02';
> eighths
> 4.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE CAST(nullif(random(2), 0) AS decimal(20, 1)) <> 0.5;
> eighths
> 4.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE nullif(random(BIGINT '2'), 0) <> 0.5e0;
> eighths
> 4.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE NOT (nullif(random(BIGINT '2'), 0) = 0.5e0);
> eighths
> 4.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE (date_add('day', 10 * random(2), DATE '2031-05-01'), INTERVAL '1' DAY) OVERLAPS (DATE '2031-05-01', INTERVAL '1' DAY);
> eighths
> 4.0

-- Two draws do not become one: three quarters pass, or one.
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE random(2) = 0 OR random(2) = 1;
> eighths
> 6.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE random(2) IN (0, 7) OR id < 0 OR random(2) IN (0, 9);
> eighths
> 6.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE id - id = random(2) OR id - id = random(2);
> eighths
> 6.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE random(2) = 0 AND random(2) = 0;
> eighths
> 2.0
SELECT round(count(*) / 1250e0) AS eighths FROM t WHERE IF(k < 5, id >= 0 AND random(2) = 0 AND random(2) = 0, id >= 0 AND random(2) = 1 AND random(2) = 1);
> eighths
> 2.0
SELECT round(count(coalesce(nullif(random(2), 0), nullif(random(2), 0))) / 1250e0) AS eighths FROM t;
> eighths
> 6.0
SELECT round(count_if(a = b) / 1250e0) AS eighths FROM (SELECT random(2) AS a, random(2) AS b FROM t);
> eighths
> 4.0
SELECT (SELECT sum(id * id * id) FROM t TABLESAMPLE BERNOULLI (50)) = (SELECT sum(id * id * id) FROM t TABLESAMPLE BERNOULLI (50)) AS same;
> same
> false

-- A join's condition is drawn for each pair, so each of the few finds partners, and about as many as the others.
SELECT count(DISTINCT few.k) AS n FROM t JOIN few ON id + 1000000 > random(2000000) + few.k;
> n
> 20
SELECT count(DISTINCT few.k) AS n FROM t JOIN few ON t.k = few.k + random(2) * 100;
> n
> 20
SELECT count(DISTINCT few.k) AS n FROM t LEFT JOIN few ON t.k = few.k + random(2) * 100;
> n
> 20
SELECT count(DISTINCT few.k) AS n FROM t JOIN few ON t.k = few.k AND random(2) + few.k - few.k = 0;
> n
> 20
SELECT count(*) AS n, min(partners) > 150 AND max(partners) < 350 AS even
FROM (SELECT t.k, count(*) AS partners FROM t JOIN few ON t.k = few.k AND random(2) + few.k > t.k GROUP BY t.k);
> n | even
> 20 | true
SELECT count(*) AS n, min(partners) > 150 AND max(partners) < 350 AS even
FROM (SELECT f.k, count(t.k) AS partners FROM (SELECT DISTINCT k FROM few) f LEFT JOIN t ON t.k = f.k AND random(2) = 0 GROUP BY f.k);
> n | even
> 20 | true

-- A filter below joins is drawn for each of its own rows, which keep all their partners or none.
SET SESSION join_reordering_strategy = 'ELIMINATE_CROSS_JOINS';
SELECT count_if(partners <> 500) AS torn FROM (
    SELECT a.k, count(*) AS partners FROM (SELECT k FROM few WHERE random(2) = 0) a, few b, t WHERE a.k = t.k AND b.k = t.id % 20 GROUP BY a.k);
> torn
> 0
SELECT count_if(partners <> 500) AS torn FROM (
    SELECT a.k, count(*) AS partners FROM (SELECT x.k FROM few x JOIN few y ON x.k = y.k AND random(2) = 0) a, few b, t WHERE a.k = t.k AND b.k = t.id % 20 GROUP BY a.k);
> torn
> 0
RESET SESSION join_reordering_strategy;
SELECT count_if(partners <> 500) AS torn FROM (
    SELECT a.k, count(*) AS partners FROM (SELECT x.k FROM few x JOIN few y ON x.k = y.k AND random(2) = 0) a JOIN t ON a.k = t.k GROUP BY a.k);
> torn
> 0
SELECT count_if(partners <> 500) AS torn FROM (
    SELECT a.k, count(*) AS partners FROM (SELECT x.k FROM few x JOIN few y ON x.k = y.k AND random(2) = 0) a, few b, t WHERE a.k = t.k AND b.k = t.id % 20 GROUP BY a.k);
> torn
> 0
SELECT count(DISTINCT r) AS n FROM (SELECT k, uuid() AS r FROM few) a JOIN t ON a.k = t.k;
> n
> 20

-- A filter above a grouping, a window or an UNNEST is drawn for each row that these give.
SELECT count_if(n <> 500) AS torn FROM (SELECT k, count(*) AS n FROM t GROUP BY k HAVING random(2) = 0);
> torn
> 0
SELECT count_if(n <> 500) AS torn FROM (SELECT count(*) OVER (PARTITION BY k) AS n FROM t) WHERE random(2) = 0;
> torn
> 0
SELECT count(DISTINCT k) AS n FROM few, UNNEST(sequence(1, 100 + k)) u(i) WHERE random(2) = 0;
> n
> 20
SELECT count(DISTINCT k) AS n FROM t WHERE k IN (SELECT k FROM few) AND random(2) + k > k;
> n
> 20

-- A write stores the value that it has checked.
CREATE TABLE w AS SELECT id, CAST(0 AS tinyint) AS v, CAST('' AS varchar(1)) AS s FROM t;
> changed: 10000
UPDATE w SET v = random(2), s = CAST(random(2) AS varchar) WHERE random(2) IN (0, 1);
> changed: 10000
SELECT round(count_if(v = 1) / 1250e0) AS eighths, round(count_if(CAST(v AS varchar) = s) / 1250e0) AS alike FROM w;
> eighths | alike
> 4.0 | 4.0
-- quiet
MERGE INTO w USING t ON w.id = t.id WHEN MATCHED AND random(2) = 0 THEN UPDATE SET v = 2 WHEN MATCHED THEN UPDATE SET v = 3;
SELECT count(*) AS n, round(count_if(v = 2) / 1250e0) AS first, round(count_if(v = 3) / 1250e0) AS second FROM w;
> n | first | second
> 10000 | 4.0 | 4.0
