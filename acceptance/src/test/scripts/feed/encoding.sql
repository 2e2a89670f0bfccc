CREATE TABLE parcels (id BIGINT, kg DOUBLE, price DECIMAL(6, 2), carrier VARCHAR, fragile BOOLEAN, sent DATE,
    shocks ARRAY(REAL), tags ARRAY(VARCHAR), contents MAP(VARCHAR, INTEGER), size INTEGER);
INSERT INTO parcels VALUES
    (1, 1, 10.5, 'north', true, DATE '2026-01-01', ARRAY[1, 5], ARRAY['cold', 'heavy'], MAP(ARRAY['glass'], ARRAY[2]), 10),
    (2, 3, 10.5, 'east', false, DATE '2026-01-03', ARRAY[3, NULL], ARRAY['cold', NULL], NULL, 9),
    (3, NULL, 10.5, NULL, NULL, NULL, NULL, NULL, MAP(ARRAY['books', 'glass'], ARRAY[1, 1]), 100),
    (4, 999, 1, 'unlabelled', true, DATE '1999-01-01', ARRAY[99, 99], ARRAY['unlabelled'], NULL, NULL);

-- Every kind of column. The row without a label has no say.
CREATE MODEL enc_all WITH (label = 'size', id = 'id', hidden = ARRAY[8], batch_size = 6, learning_rate = 0.05) AS SELECT * FROM parcels;
SELECT * FROM enc_all.inputs ORDER BY position;

-- A batch is full even when the source is smaller, and each pass has every labelled row once.
TRAIN MODEL enc_all FOR 60 ITERATIONS;
SELECT position / 3 AS pass, array_sort(array_agg(id)) AS ids FROM TABLE(training_batch('enc_all', 60)) GROUP BY 1 ORDER BY 1;

-- Classes are in the order of their type, and predictions have that type.
SELECT id, size, prediction, typeof(prediction) AS type, cardinality(probabilities) AS classes, model_version
FROM TABLE(predict(model => 'enc_all', input => TABLE(parcels))) WHERE id < 4 ORDER BY id;

SELECT row_count, skipped_rows, accuracy, classes, confusion_matrix FROM TABLE(evaluate('enc_all', TABLE(parcels)));

CREATE MODEL enc_raw WITH (label = 'size', hidden = ARRAY[2], standardize = false) AS SELECT kg, kg * 2, size FROM parcels;
SELECT * FROM enc_raw.inputs ORDER BY position;

-- With too many values to count in one pass, the commonest are still found.
CREATE MODEL enc_many WITH (label = 'odd', hidden = ARRAY[2]) AS
SELECT CASE WHEN n <= 600 THEN 'z' || CAST(n % 300 AS VARCHAR) ELSE CAST(n AS VARCHAR) END AS word,
    ARRAY['z', CAST(n AS VARCHAR)] AS words, n % 2 = 1 AS odd
FROM TABLE(sequence(1, 20000)) AS numbers(n);
SELECT column_name, count(*) AS inputs, count_if(category LIKE 'z%') AS common FROM enc_many.inputs GROUP BY 1 ORDER BY 1;

-- What cannot be encoded
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT CAST(ROW(kg) AS ROW(a DOUBLE)) AS nested, size FROM parcels;
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT repeat(REAL '1', CAST(id AS INTEGER)) AS ragged, size FROM parcels WHERE id < 3;
CREATE MODEL enc_bad WITH (label = 'weight') AS SELECT kg, size FROM parcels;
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT size FROM parcels;
CREATE MODEL enc_bad WITH (label = 'carrier', task = 'regression') AS SELECT kg, carrier FROM parcels;
CREATE MODEL enc_bad WITH (label = 'size', class_weights = MAP(ARRAY[11], ARRAY[2])) AS SELECT kg, size FROM parcels;
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT kg, size FROM parcels WHERE id > 10;
CREATE MODEL enc_bad WITH (label = 'size') AS SELECT kg, size FROM parcels WHERE id = 4;

-- What cannot be scored or listed
SELECT * FROM TABLE(predict('enc_all', TABLE(SELECT kg FROM parcels)));
SELECT * FROM TABLE(predict('enc_all', TABLE(SELECT carrier AS kg, price, carrier, fragile, sent, shocks, tags, contents FROM parcels)));
SELECT * FROM TABLE(predict('enc_all', TABLE(SELECT kg, price, carrier, fragile, sent, ARRAY[1e0] AS shocks, tags, contents FROM parcels)));
SELECT * FROM TABLE(predict('enc_all', TABLE(parcels), version => 7));
SELECT * FROM TABLE(predict('enc_raw', TABLE(parcels)));
SELECT * FROM TABLE(evaluate('enc_none', TABLE(parcels)));
SELECT * FROM TABLE(training_batch('enc_all', 61));
SELECT * FROM TABLE(training_batch('enc_raw', 1));
SELECT * FROM TABLE(feed_scan('guess', TABLE(parcels)));

-- No rows are a result too.
SELECT row_count, accuracy FROM TABLE(evaluate('enc_all', TABLE(SELECT * FROM parcels WHERE id > 10)));
SELECT count(*) AS predictions FROM TABLE(predict('enc_all', TABLE(SELECT * FROM parcels WHERE id > 10)));
