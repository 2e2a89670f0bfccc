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
