-- A moving sum depends only on the rows of its frame.
CREATE TABLE t AS SELECT id, IF(id = 1, 9.99e37, 20e0) AS marked, IF(id <= 3, id * 1e9 + 0.1e0, 0e0) AS money,
    IF(id = 1, 4000000000000000001, 1) AS whole, CASE id WHEN 1 THEN nan() WHEN 2 THEN infinity() WHEN 99 THEN NULL ELSE 1 END AS gaps
FROM UNNEST(sequence(1, 100)) x(id);
> changed: 100
SELECT * FROM (
    SELECT id, avg(marked) OVER w AS average, sum(money) OVER w AS money, avg(CAST(marked AS real)) OVER w AS real_average,
        sum(CAST(marked AS real)) OVER w AS real_sum, avg(whole) OVER w AS whole_average, sum(whole) OVER w AS whole_sum, sum(gaps) OVER w AS gaps,
        sum(marked) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS rest
    FROM t WINDOW w AS (ORDER BY id ROWS 6 PRECEDING))
WHERE id IN (8, 100) ORDER BY id;
> id | average | money | real_average | real_sum | whole_average | whole_sum | gaps | rest
> 8 | 20.0 | 5.0000000002E9 | 20.0 | 140.0 | 1.0 | 7 | Infinity | 1860.0
> 100 | 20.0 | 0.0 | 20.0 | 140.0 | 1.0 | 7 | 6.0 | 20.0

-- A sum of bigints is exact, or fails.
SELECT sum(whole) OVER (ORDER BY id) AS total FROM t ORDER BY id LIMIT 2;
> total
> 4000000000000000001
> 4000000000000000002
SELECT min(total) FROM (SELECT sum(1000000000000000000) OVER (ORDER BY id) AS total FROM t);
> ERROR: The sum of a window overflows a bigint; cast its values to decimal(38)

-- A range of times ends at midnight, and does not wrap round.
SELECT count(*) OVER (ORDER BY t RANGE BETWEEN CURRENT ROW AND INTERVAL '1' HOUR FOLLOWING) AS ahead,
    count(*) OVER (ORDER BY t RANGE INTERVAL '1' HOUR PRECEDING) AS behind,
    count(*) OVER (ORDER BY t DESC RANGE BETWEEN INTERVAL '10' MINUTE FOLLOWING AND INTERVAL '2' DAY FOLLOWING) AS earlier
FROM (VALUES TIME '00:00:00', TIME '00:30:00', TIME '12:00:00', TIME '23:30:00', TIME '23:50:00', NULL) x(t) ORDER BY t;
> ahead | behind | earlier
> 2 | 1 | 0
> 1 | 2 | 1
> 1 | 1 | 2
> 2 | 1 | 3
> 1 | 2 | 4
> 1 | 1 | 1
SELECT count(*) OVER (ORDER BY t RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND INTERVAL '1' HOUR FOLLOWING) AS near
FROM (VALUES TIME '00:10:00+00:00', TIME '02:40:00+02:00', TIME '00:30:00+01:00') x(t) ORDER BY t;
> near
> 2
> 2
> 1

-- Only NaN is within a range of NaN, wherever it is sorted.
SELECT d, count(*) OVER (ORDER BY d NULLS FIRST RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS rising,
    count(*) OVER (ORDER BY d DESC NULLS FIRST RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS falling
FROM (VALUES nan(), nan(), 1, 2, 5, NULL) x(d) ORDER BY d;
> d | rising | falling
> 1.0 | 2 | 2
> 2.0 | 2 | 2
> 5.0 | 1 | 1
> NaN | 2 | 2
> NaN | 2 | 2
> NULL | 1 | 1

-- An infinite range reaches from one infinity to the other.
SELECT count(*) OVER (ORDER BY d RANGE BETWEEN infinity() PRECEDING AND infinity() FOLLOWING) AS around,
    count(*) OVER (ORDER BY d DESC NULLS FIRST RANGE infinity() PRECEDING) AS above
FROM (VALUES -infinity(), 1, infinity(), nan(), NULL) x(d) ORDER BY d;
> around | above
> 3 | 3
> 3 | 2
> 3 | 1
> 1 | 1
> 1 | 1

-- A range of millions of years holds all times of day.
SELECT count(*) OVER (ORDER BY t RANGE INTERVAL '999999999' DAY PRECEDING) AS so_far,
    count(*) OVER (ORDER BY t RANGE BETWEEN INTERVAL '999999999' DAY FOLLOWING AND UNBOUNDED FOLLOWING) AS beyond
FROM (VALUES TIME '00:00:00', TIME '23:59:59') x(t) ORDER BY t;
> so_far | beyond
> 1 | 0
> 2 | 0

-- An offset with more places than a key of 38 digits is not rounded.
SELECT count(*) OVER (ORDER BY k RANGE BETWEEN 0.6 PRECEDING AND 1.5 FOLLOWING) AS around,
    count(*) OVER (ORDER BY k RANGE BETWEEN 0.4 FOLLOWING AND UNBOUNDED FOLLOWING) AS above,
    count(*) OVER (ORDER BY k DESC RANGE BETWEEN UNBOUNDED PRECEDING AND 1.0 PRECEDING) AS above_too
FROM (SELECT CAST(n AS decimal(38, 0)) k FROM (VALUES 1, 2, 3) x(n)) ORDER BY k;
> around | above | above_too
> 2 | 2 | 2
> 2 | 1 | 1
> 1 | 0 | 0

-- The mean of bigints is exact too.
SELECT DISTINCT avg(x) OVER () AS mean FROM (VALUES 9000000000000000000, 4, -9000000000000000000, 4) t(x);
> mean
> 2.0

-- Offsets may differ from row to row, and be larger than any partition.
SELECT id, sum(id) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND o PRECEDING) AS before,
    sum(id) OVER (ORDER BY id ROWS BETWEEN o FOLLOWING AND UNBOUNDED FOLLOWING) AS after,
    sum(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND o PRECEDING) AS just_before
FROM (VALUES (1, 0), (2, 5), (3, 1)) t(id, o) ORDER BY id;
> id | before | after | just_before
> 1 | 1 | 6 | 1
> 2 | NULL | NULL | NULL
> 3 | 3 | NULL | 2
SELECT p, id, sum(id) OVER (PARTITION BY p ORDER BY id ROWS BETWEEN o FOLLOWING AND 9 FOLLOWING) AS after
FROM (VALUES (1, 1, 7), (1, 2, 0), (2, 1, 1), (2, 2, 1)) t(p, id, o) ORDER BY p, id;
> p | id | after
> 1 | 1 | NULL
> 1 | 2 | 2
> 2 | 1 | 2
> 2 | 2 | NULL
SELECT id, sum(id) OVER (ORDER BY id GROUPS BETWEEN CURRENT ROW AND o FOLLOWING) AS ahead
FROM (VALUES (1, 0), (2, 9223372036854775807), (3, 0), (4, 3000000000)) t(id, o) ORDER BY id;
> id | ahead
> 1 | 1
> 2 | 9
> 3 | 3
> 4 | 4
SELECT i, sum(i) OVER (ORDER BY i ROWS CAST(1 AS decimal(25, 0)) PRECEDING) AS two, sum(i) OVER (ORDER BY i GROUPS DECIMAL '100000000000000000000' PRECEDING) AS so_far
FROM (VALUES 1, 2, 3) t(i) ORDER BY i;
> i | two | so_far
> 1 | 1 | 1
> 2 | 3 | 3
> 3 | 5 | 6

-- At each row an attempt tries a decoy, which joins the first row's list and so fails. The other attempts do not see its value.
SELECT rows_matched, spares FROM UNNEST(sequence(1, 1100)) t(n) MATCH_RECOGNIZE (
    ORDER BY n MEASURES count(*) AS rows_matched, count(spare.n) AS spares
    PATTERN (^ checked+ (decoy | spare) checked $)
    DEFINE checked AS multimap_agg(n = 1 OR CLASSIFIER() = 'DECOY', n)[true] = ARRAY[1]);
> rows_matched | spares
> 1100 | 1

-- A pattern computes for itself what it shares with its window: here the 3, and x * 2, which PREV takes from another row.
SELECT id, sum(x * 2) OVER w AS doubled, peak OVER w AS peak FROM (VALUES (1, 5), (2, 1), (3, 4), (4, 6), (5, 2), (6, 7)) t(id, x)
WINDOW w AS (ORDER BY id MEASURES LAST(x * 2) + 3 AS peak ROWS BETWEEN CURRENT ROW AND 3 FOLLOWING AFTER MATCH SKIP TO NEXT ROW
    PATTERN (high rising*) DEFINE high AS x > 3 OR x IN (SELECT 1), rising AS x * 2 > PREV(x * 2)) ORDER BY id;
> id | doubled | peak
> 1 | 10 | 13
> 2 | 22 | 15
> 3 | 20 | 15
> 4 | 12 | 15
> 5 | NULL | NULL
> 6 | 14 | 17
SELECT * FROM (VALUES 1) t(x) MATCH_RECOGNIZE (MEASURES count(*) AS n PATTERN (a) DEFINE a AS x > ALL (SELECT 0));
> ERROR: line 1:97: A row pattern cannot use ALL, ANY, MATCH or UNIQUE. Compute that as a column of its input

-- An aggregate over a pattern cannot have DISTINCT or an order of its own.
SELECT sum(DISTINCT x) OVER (ORDER BY x ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING PATTERN (a+) DEFINE a AS x > 0) FROM (VALUES 1, 1) t(x);
> ERROR: line 1:8: An aggregate over a window with a PATTERN cannot have DISTINCT or ORDER BY. Collect the values with array_agg, and sort them or remove repeats afterwards
SELECT array_agg(x ORDER BY x DESC) OVER w FROM (VALUES 1, 2) t(x)
WINDOW w AS (ORDER BY x ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING PATTERN (a+) DEFINE a AS x > 0);
> ERROR: line 1:8: An aggregate over a window with a PATTERN cannot have DISTINCT or ORDER BY. Collect the values with array_agg, and sort them or remove repeats afterwards

-- Two ways to label the same rows are both followed, if a later definition can tell them apart.
SELECT labels FROM (VALUES 1, 2, 3, 4) t(x) MATCH_RECOGNIZE (ORDER BY x MEASURES array_join(array_agg(CLASSIFIER()), '') AS labels
    PATTERN ((a | b) c) DEFINE c AS PREV(CLASSIFIER()) = 'B');
> labels
> BC
> BC
SELECT labels FROM (VALUES 1, 2, 3, 4) t(x) MATCH_RECOGNIZE (ORDER BY x MEASURES array_join(array_agg(CLASSIFIER()), '') AS labels
    PATTERN (a* b+ c) DEFINE c AS x > FIRST(b.x, 2));
> labels
> BBBC
SELECT labels FROM (VALUES 1, 2, 3, 4) t(x) MATCH_RECOGNIZE (ORDER BY x MEASURES array_join(array_agg(CLASSIFIER()), '') AS labels
    PATTERN ((a | b) (a | b) d c) DEFINE c AS PREV(FIRST(CLASSIFIER(d)), 2) = 'B');
> labels
> BADC
SELECT labels FROM (VALUES 1, 2, 3, 4) t(x) MATCH_RECOGNIZE (ORDER BY x MEASURES array_join(array_agg(CLASSIFIER()), '') AS labels
    PATTERN ((a | b) (a | b) d c) DEFINE c AS NEXT(FIRST(CLASSIFIER(b)), 2) = 'D');
> labels
> BADC

-- A pattern over the rows of an equal one is matched anew. Each keeps the first row of two.
SELECT x FROM (
    SELECT x FROM UNNEST(sequence(1, 8)) t(x) MATCH_RECOGNIZE (ORDER BY x ALL ROWS PER MATCH PATTERN (a {- b -}) DEFINE a AS true)
) MATCH_RECOGNIZE (ORDER BY x ALL ROWS PER MATCH PATTERN (a {- b -}) DEFINE a AS true) ORDER BY x;
> x
> 1
> 5
