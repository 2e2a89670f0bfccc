CREATE TABLE readings AS SELECT * FROM (VALUES (1, 1, 1e30), (2, 1, 1e0), (3, 1, -1e30), (4, 2, 2e0), (5, 2, 4e0)) AS rows(id, sensor, value);
> changed: 5
CREATE VIEW lucky AS SELECT * FROM readings WHERE random() < 0.5;
CREATE VIEW some_two AS SELECT * FROM readings LIMIT 2;

-- Chance and order are refused by name, also inside views.
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM lucky;
> ERROR: A model's query cannot call random(): training must be able to read the same rows again
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM some_two;
> ERROR: A model's query cannot use LIMIT without ORDER BY: it picks other rows each time
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, uuid() AS name FROM readings;
> ERROR: A model's query cannot call uuid(): training must be able to read the same rows again
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT DISTINCT sensor, value FROM readings LIMIT 3;
> ERROR: A model's query cannot use LIMIT without ORDER BY: it picks other rows each time
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM readings OFFSET 1;
> ERROR: A model's query cannot use OFFSET without ORDER BY: it picks other rows each time
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM readings TABLESAMPLE BERNOULLI (50);
> ERROR: A model's query cannot use TABLESAMPLE: it picks other rows each time, and training takes its own sample anyway
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, arbitrary(value) AS value FROM readings GROUP BY 1;
> ERROR: A model's query cannot use arbitrary() or any_value(): its result depends on the order in which rows arrive
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, skewness(value) AS value FROM readings GROUP BY 1;
> ERROR: A model's query cannot use skewness(): its result depends on the order in which rows arrive
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, array_agg(value) AS value FROM readings GROUP BY 1;
> ERROR: A model's query cannot use array_agg(): its result depends on the order in which rows arrive; give it an ORDER BY
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, approx_percentile(value, 0.5) AS value FROM readings GROUP BY 1;
> ERROR: A model's query cannot use approx_percentile(): its result depends on the order in which rows arrive
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, approx_distinct(value) AS value FROM readings GROUP BY 1;
> ERROR: A model's query cannot use approx_distinct(): its result depends on the order in which rows arrive; count(DISTINCT value) does not
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, last_value(value) OVER (ORDER BY sensor) AS value FROM readings;
> ERROR: A model's query cannot use last_value() with this frame: its result depends on the order of tied rows; give it a ROWS frame
CREATE VIEW rep_drawn AS SELECT n, n % 2 AS y FROM TABLE(sequence(1, random(1000) + 1000)) t(n);
CREATE MODEL rep_bad WITH (label = 'y') AS SELECT * FROM rep_drawn;
> ERROR: A model's query cannot call random(): training must be able to read the same rows again
DROP VIEW rep_drawn;
CREATE MODEL rep_bad WITH (label = 'y') AS SELECT n, n % 2 AS y FROM TABLE(sequence(1, random(1000) + 1000)) t(n);
> ERROR: A model's query cannot call random(): training must be able to read the same rows again
CREATE MODEL rep_bad WITH (label = 'alive') AS SELECT stored_bytes, alive FROM weft.system.nodes;
> ERROR: A model's query cannot read weft.system.nodes, which has no snapshots; copy it into a table first, with CREATE TABLE nodes AS SELECT * FROM weft.system.nodes

-- Sums are exact, so they are the same in any order. Plain addition would lose the 1.
CREATE MODEL rep_sums WITH (label = 'sensor', hidden = ARRAY[2]) AS
SELECT sensor, sum(value) AS total, avg(CAST(value AS REAL)) * 3 AS thrice_mean FROM readings GROUP BY 1 HAVING sensor = 1;
SELECT column_name, mean FROM rep_sums.inputs ORDER BY position;
> column_name | mean
> total | 1.0
> thrice_mean | 1.0

-- Anyone can see a query as a model would.
SET SESSION repeatable_results = true;
SELECT sensor, sum(value) AS total, var_pop(id) AS variance, stddev(id * 1e0) AS deviation, max(ROW(id, value))[2] AS latest,
    array_agg(-id ORDER BY sensor) AS ids
FROM readings GROUP BY 1 ORDER BY 1;
> sensor | total | variance | deviation | latest | ids
> 1 | 1.0 | 0.6666666666666666 | 1.0 | -1.0E30 | [-3, -2, -1]
> 2 | 6.0 | 0.25 | 0.7071067811865476 | 4.0 | [-5, -4]

-- Among thousands of groups, some need more than two doubles for their sums, and some overflow on the way.
SELECT count(*) AS sums, count_if(total = k + 1e-20 * k AND mean = total / 8) AS exact
FROM (SELECT k, sum(x) AS total, avg(x) AS mean
      FROM TABLE(sequence(1, 3000)) AS numbers(k)
      CROSS JOIN UNNEST(ARRAY[1e40, k, if(k % 2 = 0, 1.7e308, 0), if(k % 2 = 0, 1.7e308, 0), 1e-20 * k, -1e40,
                              if(k % 2 = 0, -1.7e308, 0), if(k % 2 = 0, -1.7e308, 0)]) AS terms(x)
      GROUP BY k);
> sums | exact
> 3000 | 3000

-- Ties are broken by the other columns, but not for functions that treat ties alike.
SELECT sensor, value FROM readings ORDER BY sensor LIMIT 2;
> sensor | value
> 1 | -1.0E30
> 1 | 1.0
SELECT sensor, value FROM readings ORDER BY sensor OFFSET 1 LIMIT 1;
> sensor | value
> 1 | 1.0
SELECT count(*) AS tied FROM (SELECT * FROM readings ORDER BY sensor FETCH FIRST ROW WITH TIES);
> tied
> 3
-- Rows that are all kept need no order, so they may hold maps, unless some are skipped afterwards.
CREATE TABLE tagged AS SELECT sensor, MAP(ARRAY['id'], ARRAY[id]) AS tags FROM readings;
> changed: 5
SELECT sum(tags['id']) AS ids FROM (SELECT * FROM tagged ORDER BY sensor FETCH FIRST ROW WITH TIES);
> ids
> 6
SELECT * FROM (SELECT * FROM tagged ORDER BY sensor FETCH FIRST ROW WITH TIES) OFFSET 1;
> ERROR: A model's query cannot use OFFSET without ORDER BY: it picks other rows each time
SELECT value, row_number() OVER by_sensor AS number, rank() OVER by_sensor AS rank, sum(value) OVER by_sensor AS total
FROM readings WINDOW by_sensor AS (ORDER BY sensor) ORDER BY value;
> value | number | rank | total
> -1.0E30 | 1 | 1 | 1.0
> 1.0 | 2 | 1 | 1.0
> 2.0 | 4 | 4 | 7.0
> 4.0 | 5 | 4 | 7.0
> 1.0E30 | 3 | 1 | 1.0

SELECT count(*) AS with_sensor FROM readings r WHERE EXISTS (SELECT 1 FROM readings o WHERE o.sensor = r.id LIMIT 1);
> with_sensor
> 2

-- A histogram's entries are in the order of their keys, not of their arrival.
SELECT map_keys(histogram(-id)) AS keys, histogram(id) FILTER (WHERE id > 9) IS NULL AS none FROM readings;
> keys | none
> [-5, -4, -3, -2, -1] | true
SELECT DISTINCT map_keys(histogram(-id) OVER ()) AS keys FROM readings;
> keys
> [-5, -4, -3, -2, -1]

-- So are those of map_agg and multimap_agg, whose ORDER BY only decides what each key gets.
SELECT count(*) AS customers, count_if(map_values(amounts) = sequence(0, 11)) AS sorted, count_if(flatten(map_values(lists)) = sequence(0, 11)) AS sorted_lists,
    count_if(map_keys(by_double) = CAST(sequence(0, 11) AS array(double))) AS sorted_doubles
FROM (SELECT map_agg(month, month ORDER BY month) AS amounts, multimap_agg(month / 2, month ORDER BY month) AS lists,
        map_agg(CAST(month AS double), month ORDER BY month) AS by_double
      FROM UNNEST(sequence(1, 2000)) c(customer), UNNEST(sequence(0, 11)) m(month) GROUP BY customer);
> customers | sorted | sorted_lists | sorted_doubles
> 2000 | 2000 | 2000 | 2000
SELECT DISTINCT map_values(map_agg(-id, nullif(id, 2) ORDER BY id) OVER ()) AS ids FROM readings;
> ids
> [5, 4, 3, NULL, 1]
SELECT map_agg(id, id ORDER BY id) IS NULL AS none FROM readings WHERE id > 9;
> none
> true

-- A NUMBER is rounded at each step of a sum.
SELECT sum(CAST(id AS number)) FROM readings;
> ERROR: A model's query cannot use sum(): its result depends on the order in which rows arrive; cast its argument to DOUBLE or DECIMAL
SELECT avg(CAST(id AS number)) OVER () FROM readings;
> ERROR: A model's query cannot use avg(): its result depends on the order in which rows arrive; cast its argument to DOUBLE or DECIMAL

-- Among rows that are equally near, NEAREST takes the same one in whatever order they come. The other side may have any types.
SELECT t.symbol, t.tags['n'] AS n, q.price
FROM (SELECT n AS symbol, 5 AS moment, MAP(ARRAY['n'], ARRAY[n]) AS tags FROM UNNEST(ARRAY[1, 2, 3]) u(n)) t
LEFT JOIN NEAREST (FROM (VALUES (1, 4, 7), (1, 4, 8), (1, 3, 1), (2, 4, 8), (2, 4, 7)) q(symbol, moment, price)
    WHERE q.symbol = t.symbol MATCH q.moment <= t.moment) ON true
ORDER BY 1;
> symbol | n | price
> 1 | 1 | 7
> 2 | 2 | 7
> 3 | 3 | NULL
SELECT count(DISTINCT CAST(q.price AS varchar)) AS signs FROM (VALUES (1, 5), (2, 5)) t(symbol, moment)
CROSS JOIN NEAREST (FROM (VALUES (1, 4, 0e0), (1, 4, -0e0), (2, 4, -0e0), (2, 4, 0e0)) q(symbol, moment, price)
    WHERE q.symbol = t.symbol MATCH q.moment <= t.moment);
> signs
> 1

-- A mean of intervals loses no short one beside a long one.
CREATE VIEW waits AS SELECT * FROM (VALUES INTERVAL '999999999' DAY, INTERVAL '0.003' SECOND, NULL, INTERVAL -'999999999' DAY) t(wait);
SELECT to_milliseconds(avg(wait)) AS mean, avg(wait) FILTER (WHERE wait IS NULL) IS NULL AS none FROM waits;
> mean | none
> 1 | true
SELECT DISTINCT to_milliseconds(avg(wait) OVER ()) AS mean FROM waits;
> mean
> 1
