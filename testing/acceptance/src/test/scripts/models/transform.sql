-- Derived features that are kept with the model, and the importance of each feature.
CREATE TABLE legs WITH (bucketed_by = ARRAY['id'], bucket_count = 4) AS
SELECT id, km, hours, noise, ARRAY['A', 'b'] AS stops, DATE '2026-01-01' + id % 300 * INTERVAL '1' DAY AS shipped, km / hours > 60 AS fast
FROM (SELECT id, 500 + 400 * sin(id) AS km, 9 + 5 * cos(3 * id) AS hours, sin(7919e0 * id) AS noise FROM UNNEST(sequence(1, 6000)) t(id));
> changed: 6000

-- The holdout's condition sees the query's columns, of which only those in TRANSFORM reach the model.
-- verbose
CREATE MODEL derived WITH (label = 'fast', hidden = ARRAY[8], learning_rate = 0.03, holdout = 'month(shipped) = 10')
TRANSFORM (ln(km / hours) AS pace, noise, transform(stops, stop -> lower(stop) || CAST(id % 2 AS varchar)) AS stops, fast)
AS SELECT * FROM legs;
> column_name | type | role | encoding | inputs | null_share | other_share | warning
> pace | double | feature | number, less 3.882 and divided by 0.8516, and in 10 bins | 11 | 0.0 | NULL | NULL
> noise | double | feature | number, less -0.00003864 and divided by 0.7071, and in 10 bins | 11 | 0.0 | NULL | NULL
> stops | array(varchar) | feature | bag of 4 terms, and (other) | 6 | 0.0 | 0.0 | NULL
> fast | boolean | label | one of 2 classes | 0 | 0.0 | NULL | NULL

CREATE VIEW by_hand AS
SELECT id, shipped, ln(km / hours) AS pace, noise, transform(stops, stop -> lower(stop) || CAST(id % 2 AS varchar)) AS stops, fast FROM legs;
CREATE MODEL plain WITH (label = 'fast', hidden = ARRAY[8], learning_rate = 0.03) AS SELECT pace, noise, stops, fast FROM by_hand WHERE month(shipped) <> 10;
-- quiet
TRAIN MODEL derived TO VERSION 200;
-- quiet
TRAIN MODEL plain TO VERSION 200;

-- Raw rows get the same bits as rows that were prepared by hand. They need no label, and come back as they were.
SELECT count(*) AS alike, count(km) AS passed_through
FROM TABLE(predict('derived', TABLE(SELECT id, km, hours, noise, stops FROM legs)))
JOIN TABLE(predict('plain', TABLE(by_hand))) USING (id, probabilities);
> alike | passed_through
> 6000 | 6000

SELECT accuracy > 0.97 AS good FROM TABLE(evaluate(model => 'derived', input => TABLE(legs), tag => 'published'));
> good
> true

SELECT prediction FROM TABLE(predict('derived', TABLE(SELECT 1 AS id, 900 AS km, 3 AS hours, 0 AS noise, ARRAY['A'] AS stops)));
> prediction
> true

SELECT prediction FROM TABLE(predict('derived', TABLE(by_hand)));
> ERROR: The model's TRANSFORM needs other input: Column 'km' cannot be resolved

-- The division is one of doubles, as in training, and its infinity counts as NULL.
SELECT prediction FROM TABLE(predict('derived', TABLE(SELECT 1 AS id, 900 AS km, 0 AS hours, 0 AS noise, ARRAY['A'] AS stops)));
> prediction
> false

SELECT column_name, importance > 1 AS matters, abs(importance) < 0.01 AS idle, row_count, model_version
FROM TABLE(feature_importance(model => 'derived', input => TABLE(legs))) ORDER BY column_name;
> column_name | matters | idle | row_count | model_version
> noise | false | true | 4096 | 200
> pace | true | false | 4096 | 200
> stops | false | true | 4096 | 200

-- The sample does not depend on the order of the rows, or on where they are read.
SELECT count(*) AS alike FROM TABLE(feature_importance('derived', TABLE(legs)))
JOIN TABLE(feature_importance('plain', TABLE(SELECT * FROM by_hand ORDER BY noise LIMIT 6000))) USING (column_name, importance, loss);
> alike
> 3

SELECT fast, count(*) AS features, max(row_count) AS row_count FROM TABLE(feature_importance('derived', TABLE(SELECT * FROM legs WHERE id <= 100) PARTITION BY fast)) GROUP BY 1 ORDER BY 1;
> fast | features | row_count
> false | 3 | 52
> true | 3 | 48

SELECT * FROM TABLE(feature_importance('derived', TABLE(SELECT * FROM legs WHERE id < 0)));
> column_name | importance | loss | row_count | model_version

CREATE MODEL copied CLONE derived;
SELECT count(*) FROM TABLE(predict('copied', TABLE(legs)));
> _col0
> 6000

DROP MODEL copied;
DROP MODEL plain;
DROP MODEL derived;

CREATE MODEL derived WITH (label = 'fast') TRANSFORM (*, km / hours AS speed) AS SELECT km, hours, fast FROM legs;
SELECT column_name FROM derived.input_columns;
> column_name
> km
> hours
> fast
> speed
DROP MODEL derived;

-- Each kind of expression means in scoring what it meant in training.
CREATE MODEL derived WITH (label = 'fast', holdout = 'id > 5000')
TRANSFORM (CASE WHEN km BETWEEN 200 AND 600 THEN 'mid' ELSE 'far' END AS band, stops[1] LIKE 'A%' AND id % 7 IN (1, 2, 5) AS chosen,
           extract(DOW FROM shipped) AS weekday, try(10 / (id % 3)) AS share, coalesce(nullif(id % 4, 0), 9) * 1.5 AS step,
           regexp_replace(CAST(shipped AS varchar), '.*-0?') AS day, shipped < current_date + INTERVAL '100' YEAR AS past,
           hour(with_timezone(CAST(shipped AS timestamp), 'Asia/Tokyo') AT TIME ZONE 'UTC') + noise AS hour, fast)
AS TABLE legs;
-- quiet
TRAIN MODEL derived TO VERSION 20;
SELECT CAST(log_loss AS real) = (SELECT CAST(holdout_loss AS real) FROM derived.versions WHERE version = 20) AS alike
FROM TABLE(evaluate('derived', TABLE(SELECT * FROM legs WHERE id > 5000)));
> alike
> true
DROP MODEL derived;

-- Scoring sees one row at a time.
CREATE MODEL derived WITH (label = 'fast') TRANSFORM (km - avg(km) OVER () AS excess, fast) AS SELECT * FROM legs;
> ERROR: In TRANSFORM: An expression may use only the columns of its own row, and not a window
CREATE MODEL derived WITH (label = 'fast') TRANSFORM (max(km) AS km, bool_or(fast) AS fast) AS SELECT * FROM legs;
> ERROR: In TRANSFORM: An expression may use only the columns of its own row, and not an aggregate
CREATE MODEL derived WITH (label = 'fast') TRANSFORM (km / (SELECT max(km) FROM legs) AS km, fast) AS SELECT * FROM legs;
> ERROR: In TRANSFORM: An expression may use only the columns of its own row, and not a subquery
CREATE MODEL derived WITH (label = 'fast') TRANSFORM (km / hours, fast) AS SELECT * FROM legs;
> ERROR: In TRANSFORM: Each expression needs a name, given with AS
CREATE MODEL derived WITH (label = 'fast') TRANSFORM (miles, fast) AS SELECT * FROM legs;
> ERROR: In TRANSFORM: Column 'miles' cannot be resolved
