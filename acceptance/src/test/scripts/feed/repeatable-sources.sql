CREATE TABLE readings AS SELECT * FROM (VALUES (1, 1, 1e30), (2, 1, 1e0), (3, 1, -1e30), (4, 2, 2e0), (5, 2, 4e0)) AS rows(id, sensor, value);
CREATE VIEW lucky AS SELECT * FROM readings WHERE random() < 0.5;
CREATE VIEW some_two AS SELECT * FROM readings LIMIT 2;

-- Chance and order are refused by name, also inside views.
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM lucky;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM some_two;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, uuid() AS name FROM readings;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT DISTINCT sensor, value FROM readings LIMIT 3;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM readings OFFSET 1;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT * FROM readings TABLESAMPLE BERNOULLI (50);
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, arbitrary(value) AS value FROM readings GROUP BY 1;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, max_by(value, id) AS value FROM readings GROUP BY 1;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, array_agg(value) AS value FROM readings GROUP BY 1;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, approx_percentile(value, 0.5) AS value FROM readings GROUP BY 1;
CREATE MODEL rep_bad WITH (label = 'sensor') AS SELECT sensor, last_value(value) OVER (ORDER BY sensor) AS value FROM readings;
CREATE MODEL rep_bad WITH (label = 'alive') AS SELECT stored_bytes, alive FROM weft.system.nodes;

-- Sums are exact, so they are the same in any order. Plain addition would lose the 1.
CREATE MODEL rep_sums WITH (label = 'sensor', hidden = ARRAY[2]) AS
SELECT sensor, sum(value) AS total, avg(CAST(value AS REAL)) * 3 AS thrice_mean FROM readings GROUP BY 1 HAVING sensor = 1;
SELECT column_name, mean FROM rep_sums.inputs ORDER BY position;

-- Anyone can see a query as a model would.
SET SESSION repeatable_results = true;
SELECT sensor, sum(value) AS total, var_pop(id) AS variance, stddev(id * 1e0) AS deviation, max(ROW(id, value))[2] AS latest,
    array_agg(-id ORDER BY sensor) AS ids
FROM readings GROUP BY 1 ORDER BY 1;

-- Ties are broken by the other columns, but not for functions that treat ties alike.
SELECT sensor, value FROM readings ORDER BY sensor LIMIT 2;
SELECT sensor, value FROM readings ORDER BY sensor OFFSET 1 LIMIT 1;
SELECT count(*) AS tied FROM (SELECT * FROM readings ORDER BY sensor FETCH FIRST ROW WITH TIES);
SELECT value, row_number() OVER by_sensor AS number, rank() OVER by_sensor AS rank, sum(value) OVER by_sensor AS total
FROM readings WINDOW by_sensor AS (ORDER BY sensor) ORDER BY value;

SELECT count(*) AS first_of_many FROM readings r WHERE EXISTS (SELECT 1 FROM readings o WHERE o.sensor = r.sensor AND o.id > r.id LIMIT 1);
