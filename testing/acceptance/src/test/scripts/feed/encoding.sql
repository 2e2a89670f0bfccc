CREATE TABLE parcels (id BIGINT, kg DOUBLE, price DECIMAL(6, 2), carrier VARCHAR, fragile BOOLEAN, sent DATE,
    shocks ARRAY(REAL), tags ARRAY(VARCHAR), contents MAP(VARCHAR, INTEGER), size INTEGER);
INSERT INTO parcels VALUES
    (1, 1, 10.5, 'north', true, DATE '2026-01-01', ARRAY[1, 5], ARRAY['cold', 'heavy'], MAP(ARRAY['glass'], ARRAY[2]), 10),
    (2, 3, 10.5, 'east', false, DATE '2026-01-03', ARRAY[3, NULL], ARRAY['cold', NULL], NULL, 9),
    (3, NULL, 10.5, NULL, NULL, NULL, NULL, NULL, MAP(ARRAY['books', 'glass'], ARRAY[1, 1]), 100),
    (4, 999, 1, 'unlabelled', true, DATE '1999-01-01', ARRAY[99, 99], ARRAY['unlabelled'], NULL, NULL);
> changed: 4

-- Every kind of column. The row without a label has no say.
CREATE MODEL enc_all WITH (label = 'size', id = 'id', hidden = ARRAY[8], batch_size = 6, learning_rate = 0.05) AS SELECT * FROM parcels;
SELECT * FROM enc_all.inputs ORDER BY position;
> position | column_name | category | mean | scale
> 0 | kg | NULL | 2.0 | 1.0
> 1 | kg | (null) | 0.0 | 1.0
> 2 | price | NULL | 10.5 | 1.0
> 3 | carrier | east | 0.0 | 1.0
> 4 | carrier | north | 0.0 | 1.0
> 5 | carrier | (other) | 0.0 | 1.0
> 6 | carrier | (null) | 0.0 | 1.0
> 7 | fragile | false | 0.0 | 1.0
> 8 | fragile | true | 0.0 | 1.0
> 9 | fragile | (other) | 0.0 | 1.0
> 10 | sent | sin(week) | 0.0 | 1.0
> 11 | sent | cos(week) | 0.0 | 1.0
> 12 | sent | (null) | 0.0 | 1.0
> 13 | shocks | 1 | 2.0 | 1.0
> 14 | shocks | 2 | 5.0 | 1.0
> 15 | shocks | 1 (null) | 0.0 | 1.0
> 16 | shocks | 2 (null) | 0.0 | 1.0
> 17 | tags | cold | 0.0 | 1.0
> 18 | tags | heavy | 0.0 | 1.0
> 19 | tags | (other) | 0.0 | 1.0
> 20 | contents | books | 0.0 | 1.0
> 21 | contents | glass | 0.0 | 1.5811388300841898
> 22 | contents | (other) | 0.0 | 1.0

-- A batch is full even when the source is smaller, and each pass has every labelled row once.
-- quiet
TRAIN MODEL enc_all FOR 60 ITERATIONS;
SELECT position / 3 AS pass, array_sort(array_agg(id)) AS ids FROM TABLE(training_batch('enc_all', 60)) GROUP BY 1 ORDER BY 1;
> pass | ids
> 0 | [1, 2, 3]
> 1 | [1, 2, 3]

-- Classes are in the order of their type, and predictions have that type.
SELECT id, size, prediction, typeof(prediction) AS type, cardinality(probabilities) AS classes, model_version
FROM TABLE(predict(model => 'enc_all', input => TABLE(parcels))) WHERE id < 4 ORDER BY id;
> id | size | prediction | type | classes | model_version
> 1 | 10 | 10 | integer | 3 | 60
> 2 | 9 | 9 | integer | 3 | 60
> 3 | 100 | 100 | integer | 3 | 60

SELECT row_count, skipped_rows, accuracy, classes, confusion_matrix FROM TABLE(evaluate('enc_all', TABLE(parcels)));
> row_count | skipped_rows | accuracy | classes | confusion_matrix
> 3 | 1 | 1.0 | [9, 10, 100] | [[1, 0, 0], [0, 1, 0], [0, 0, 1]]

CREATE MODEL enc_raw WITH (label = 'size', hidden = ARRAY[2], standardize = false) AS SELECT kg, kg * 2, size FROM parcels;
SELECT * FROM enc_raw.inputs ORDER BY position;
> position | column_name | category | mean | scale
> 0 | kg | NULL | 0.0 | 1.0
> 1 | _col1 | NULL | 0.0 | 1.0

-- With too many values to count in one pass, the commonest are still found.
CREATE MODEL enc_many WITH (label = 'odd', hidden = ARRAY[2], max_categories = 256) AS
SELECT CASE WHEN n <= 600 THEN 'z' || CAST(n % 300 AS VARCHAR) ELSE CAST(n AS VARCHAR) END AS word,
    ARRAY['z', CAST(n AS VARCHAR)] AS words, n % 2 = 1 AS odd
FROM TABLE(sequence(1, 20000)) AS numbers(n);
SELECT column_name, count(*) AS inputs, count_if(category LIKE 'z%') AS common FROM enc_many.inputs GROUP BY 1 ORDER BY 1;
> column_name | inputs | common
> word | 257 | 256
> words | 2050 | 1

-- What cannot be encoded
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT CAST(ROW(kg) AS ROW(a DOUBLE)) AS nested, size FROM parcels;
> ERROR: Column 'nested' of type row("a" double) cannot be a feature: cast it to a number, text or an array of either
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT repeat(REAL '1', 0) AS hollow, size FROM parcels WHERE id < 3;
> ERROR: Column 'hollow' is always NULL or empty, so its length is unknown
CREATE MODEL enc_bad WITH (label = 'weight') AS SELECT kg, size FROM parcels;
> ERROR: The model needs a column 'weight', but there are only: kg, size
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT size FROM parcels;
> ERROR: The model's query has no feature: every column is the label or the id
CREATE MODEL enc_bad WITH (label = 'carrier', task = 'regression') AS SELECT kg, carrier FROM parcels;
> ERROR: Column 'carrier' of type varchar cannot be the label of a regression: it must be a number
CREATE MODEL enc_bad WITH (label = 'size', class_weights = MAP(ARRAY[11], ARRAY[2])) AS SELECT kg, size FROM parcels;
> ERROR: class_weights names '11', but the classes of 'size' are: 9, 10, 100
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT kg, size FROM parcels WHERE id > 10;
> ERROR: The model's source is empty: its query returns no rows
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT kg, size FROM parcels WHERE id = 4;
> ERROR: The model's source is empty: all 1 rows have a NULL label

-- What cannot be scored or listed
SELECT * FROM TABLE(predict('enc_all', TABLE(SELECT kg FROM parcels)));
> ERROR: The model needs a column 'price', but there are only: kg
SELECT * FROM TABLE(predict('enc_all', TABLE(SELECT *, kg * 2 AS kg FROM parcels)));
> ERROR: The model needs one column 'kg', but there are 2
SELECT * FROM TABLE(predict('enc_all', TABLE(SELECT carrier AS kg, price, carrier, fragile, sent, shocks, tags, contents FROM parcels)));
> ERROR: The model needs column 'kg' to be a number, not varchar
SELECT * FROM TABLE(predict('enc_all', TABLE(SELECT kg, price, carrier, fragile, sent, ARRAY[1e0] AS shocks, tags, contents FROM parcels)));
> ERROR: The model needs vectors of 2 elements in column 'shocks', but one has 1; if lengths may vary, REFIT it with that column in the option series
SELECT * FROM TABLE(predict('enc_all', TABLE(parcels), 7));
> ERROR: Model 'enc_all' has no version 7; the latest is 60, and enc_all.versions lists those that are kept
SELECT * FROM TABLE(predict('enc_raw', TABLE(parcels)));
> ERROR: Model 'enc_raw' has no version yet; TRAIN MODEL makes the first
SELECT * FROM TABLE(evaluate('enc_none', TABLE(parcels)));
> ERROR: Model 'enc_none' does not exist
SELECT * FROM TABLE(training_batch('enc_all', 61));
> ERROR: Model 'enc_all' has no batch 61: iterations count from 1, must be committed, and are forgotten once no version of their run is kept
SELECT * FROM TABLE(training_batch('enc_raw', 1));
> ERROR: Model 'enc_raw' has no id option, so its batches cannot be listed
SELECT * FROM TABLE(feed_scan('guess', TABLE(parcels)));
> ERROR: feed_scan is for the database's own use

-- An input that overflows the arithmetic has no likeliest class, and is not right by luck. Only a raw number can do that.
CREATE MODEL enc_unbounded WITH (label = 'size', hidden = ARRAY[8], standardize = false) AS SELECT kg, size FROM parcels;
-- quiet
TRAIN MODEL enc_unbounded FOR 1 ITERATION;
CREATE VIEW overflowing AS SELECT 1e300 AS kg, size FROM parcels WHERE id = 2;
SELECT prediction, probabilities FROM TABLE(predict('enc_unbounded', TABLE(overflowing), 1));
> prediction | probabilities
> NULL | [NaN, NaN, NaN]
SELECT row_count, accuracy, log_loss, confusion_matrix FROM TABLE(evaluate('enc_unbounded', TABLE(overflowing), 1));
> row_count | accuracy | log_loss | confusion_matrix
> 1 | 0.0 | NULL | [[0, 0, 0], [0, 0, 0], [0, 0, 0]]

-- No rows are a result too.
SELECT row_count, accuracy FROM TABLE(evaluate('enc_all', TABLE(SELECT * FROM parcels WHERE id > 10)));
> row_count | accuracy
> 0 | NULL
SELECT count(*) AS predictions FROM TABLE(predict('enc_all', TABLE(SELECT * FROM parcels WHERE id > 10)));
> predictions
> 0

-- A batch's ids have the type that they had in its run.
CREATE TABLE renumbered AS SELECT 7 AS id, 1 AS x, true AS y;
> changed: 1
CREATE MODEL enc_ids WITH (label = 'y', id = 'id', hidden = ARRAY[2], batch_size = 1) AS SELECT * FROM renumbered;
-- quiet
TRAIN MODEL enc_ids TO VERSION 1;
CREATE OR REPLACE TABLE renumbered AS SELECT 'seven' AS id, x, y FROM renumbered;
> changed: 1
-- quiet
TRAIN MODEL enc_ids TO VERSION 2;
SELECT (SELECT id + 1 FROM TABLE(training_batch('enc_ids', 1))) AS earlier, (SELECT id FROM TABLE(training_batch('enc_ids', 2))) AS later;
> earlier | later
> 8 | seven
