-- The label depends on the customer, on the port and on one of the tags, and on no number.
CREATE TABLE orders AS
SELECT n AS id, n % 7 AS weight, customer, port, tags, (customer % 2 + length(port) % 2 + IF(contains(tags, 'fragile'), 1, 0)) >= 2 AS late
FROM (SELECT n, NULLIF(n * 7919 % 500, 499) * 1000000007 AS customer, 'p' || CAST(n * 31 % 397 AS VARCHAR) AS port,
             IF(n % 3 = 0, ARRAY['fragile', 'box', 'box'], ARRAY['t' || CAST(n % 11 AS VARCHAR)]) AS tags
      FROM UNNEST(sequence(1, 10000)) AS t(n));
> changed: 10000

-- The port has more than 256 values, so it is embedded without being named.
CREATE MODEL keyed WITH (
    label = 'late', id = 'id', embed = ARRAY['customer', 'tags'], embedding_size = 4, hidden = ARRAY[16], learning_rate = 0.01,
    batch_size = 300, seed = 5)
AS SELECT * FROM orders;

SHOW CREATE MODEL keyed;
> create model
> CREATE MODEL keyed WITH (
>     label = 'late',
>     id = 'id',
>     task = 'classification',
>     hidden = ARRAY[16],
>     activation = 'relu',
>     optimizer = 'adam',
>     weight_decay = 0,
>     dropout = 0,
>     learning_rate = 0.01,
>     batch_size = 300,
>     seed = 5,
>     standardize = true,
>     extrapolate_dates = false,
>     embed = ARRAY['customer', 'tags', 'port'],
>     embedding_size = 4,
>     keep_versions = 3,
>     keep_jobs = 7,
>     geometry = 'block = 128',
>     precision = 'float32')
> AS SELECT * FROM orders

SELECT position, column_name, category FROM keyed.inputs ORDER BY position;
> position | column_name | category
> 0 | weight | NULL
> 1 | weight | near 0.0
> 2 | weight | near 1.0
> 3 | weight | near 2.0
> 4 | weight | near 3.0
> 5 | weight | near 4.0
> 6 | weight | near 5.0
> 7 | weight | near 6.0
> 8 | customer | (no key)
> 9 | port | (no key)
> 10 | tags | (no key)

-- quiet
TRAIN MODEL keyed TO VERSION 200 WITH (commit_every = 7);

SELECT row_count, accuracy > 0.99 AS learned FROM TABLE(evaluate(model => 'keyed', input => TABLE(orders)));
> row_count | learned
> 9980 | true

SELECT version, layer, count(*) AS keys, count(DISTINCT key_id) AS different, max(matrix_cols(block)) AS size
FROM keyed.embeddings GROUP BY 1, 2 ORDER BY 2;
> version | layer | keys | different | size
> 200 | 1 | 499 | 499 | 4
> 200 | 2 | 13 | 13 | 4
> 200 | 3 | 397 | 397 | 4

-- A key's id is the number itself, or the xxHash64 of the text.
SELECT count(*) AS alike
FROM TABLE(embeddings(model => 'keyed', feature => 'customer', input => TABLE(SELECT DISTINCT customer FROM orders)))
JOIN keyed.embeddings e ON e.layer = 1 AND e.key_id = customer AND to_array(e.block)[1] = embedding;
> alike
> 499

SELECT count(*) AS alike
FROM TABLE(embeddings(model => 'keyed', feature => 'port', input => TABLE(SELECT DISTINCT port FROM orders)))
JOIN keyed.embeddings e ON e.layer = 3 AND e.key_id = from_big_endian_64(xxhash64(to_utf8(port)))
    AND to_array(e.block)[1] = embedding;
> alike
> 397

SELECT customer, embedding
FROM TABLE(embeddings(model => 'keyed', feature => 'customer', input => TABLE(VALUES 12345, NULL) AS t(customer))) ORDER BY 1;
> customer | embedding
> 12345 | [0.0, 0.0, 0.0, 0.0]
> NULL | NULL

-- The same bits on other nodes, with other commits, and in two jobs. A refactor must not change this fingerprint.
CREATE MODEL keyed_again WITH (
    label = 'late', id = 'id', embed = ARRAY['customer', 'tags', 'port'], embedding_size = 4, hidden = ARRAY[16],
    learning_rate = 0.01, batch_size = 300, seed = 5, geometry = 'layout = data')
AS SELECT * FROM orders;

-- quiet
TRAIN MODEL keyed_again TO VERSION 90 WITH (nodes = 3, commit_every = 20);

-- quiet
TRAIN MODEL keyed_again TO VERSION 200 WITH (nodes = 2);

SELECT a.fingerprint, a.fingerprint = b.fingerprint AS alike, a.bytes = b.bytes AS as_large
FROM keyed.versions a JOIN keyed_again.versions b USING (version) WHERE version = 200;
> fingerprint | alike | as_large
> 9282c044096a21fc | true | true

SELECT count(*) AS alike FROM keyed.embeddings a JOIN keyed_again.embeddings b USING (layer, key_id)
WHERE to_array(a.block) = to_array(b.block);
> alike
> 909

-- Two customers that first appear tonight are told apart tonight, and the earlier version stays as it was.
INSERT INTO orders SELECT 10000 + n, 1, n % 2 - 2, 'p1', ARRAY['fragile'], n % 2 = 0 FROM UNNEST(sequence(1, 400)) AS t(n);
> changed: 400

SELECT count(DISTINCT probabilities) AS opinions
FROM TABLE(predict(model => 'keyed', input => TABLE(SELECT * FROM orders WHERE id > 10000)));
> opinions
> 1

-- quiet
TRAIN MODEL keyed FOR 200 ITERATIONS;

SELECT accuracy FROM TABLE(evaluate(model => 'keyed', input => TABLE(SELECT * FROM orders WHERE id > 10000)));
> accuracy
> 1.0

SELECT count(*) AS keys FROM keyed.embeddings WHERE layer = 1
UNION ALL SELECT count(*) FROM keyed.embeddings FOR VERSION AS OF 200 WHERE layer = 1 ORDER BY 1;
> keys
> 499
> 501

-- A clone and a restored version have the vectors of their original, and train on from them alike.
ALTER MODEL keyed RESTORE VERSION 200;
> model | version | published | changes
> keyed | 401 | true | []

CREATE MODEL keyed_clone CLONE keyed;

SELECT count(*) AS alike FROM keyed_clone.embeddings a JOIN keyed_again.embeddings b USING (layer, key_id)
WHERE to_array(a.block) = to_array(b.block);
> alike
> 909

-- quiet
TRAIN MODEL keyed FOR 20 ITERATIONS WITH (nodes = 2);

-- quiet
TRAIN MODEL keyed_clone FOR 20 ITERATIONS WITH (nodes = 3);

SELECT (SELECT max_by(fingerprint, version) FROM keyed.versions) = (SELECT max_by(fingerprint, version) FROM keyed_clone.versions) AS alike;
> alike
> true

-- Held-out rows are scored with their keys.
CREATE MODEL checked WITH (
    label = 'late', id = 'id', embed = ARRAY['customer', 'tags'], hidden = ARRAY[16], learning_rate = 0.01, holdout = 0.1,
    validate_every = 100)
AS SELECT * FROM orders;

-- quiet
TRAIN MODEL checked TO VERSION 200;

SELECT holdout_loss < 0.05 AS learned FROM checked.versions WHERE version = 200;
> learned
> true

-- With a cap, text stays a category.
CREATE MODEL capped WITH (label = 'late', max_categories = 300, max_terms = 2) AS SELECT port, tags, late FROM orders;

SELECT column_name, count(*) AS inputs FROM capped.inputs GROUP BY 1 ORDER BY 1;
> column_name | inputs
> port | 301
> tags | 4

-- A program of one's own reads groups of columns, and keys, by name.
CREATE MODEL own WITH (
    label = 'late', embed = ARRAY['customer'], optimizer = 'adamw', clip_norm = 1, learning_rate = 0.05,
    inputs = MAP(ARRAY['buyer', 'cargo'], ARRAY[ARRAY['customer'], ARRAY['fragile', 'weight']]))
AS SELECT weight, customer, contains(tags, 'fragile') AS fragile, length(port) % 2 AS odd, late FROM orders WHERE id <= 10000
USING RECURSIVE
    v[0] AS (random_blocks(key_space, label_width, scale => 0.01)),
    u[0] AS (zero_blocks(cargo_width, label_width)),
    w[0] AS (zero_blocks(feature_width, label_width)),
    z[i:1...] AS (matmul(buyer[i], v[i-1]) + matmul(cargo[i], u[i-1]) + matmul(features[i], w[i-1])),
    cost[i:1...] AS (mean(cross_entropy(z[i], labels[i])))
MINIMIZE cost[i] OVER v, u, w PREDICT z[i];

SELECT position, column_name, category FROM own.inputs ORDER BY position;
> position | column_name | category
> 0 | customer | (no key)
> 1 | odd | NULL
> 2 | fragile | false
> 3 | fragile | true
> 4 | fragile | (other)
> 5 | weight | NULL

-- quiet
TRAIN MODEL own FOR 300 ITERATIONS;

SELECT accuracy > 0.99 AS learned FROM TABLE(evaluate(model => 'own', input => TABLE(
    SELECT *, contains(tags, 'fragile') AS fragile, length(port) % 2 AS odd FROM orders WHERE id <= 10000)));
> learned
> true

SELECT count(*) AS keys FROM own.v;
> keys
> 499

CREATE MODEL wrong WITH (label = 'late', embed = ARRAY['late']) AS SELECT * FROM orders;
> ERROR: Option 'embed' names column 'late', which is no feature or is named twice

CREATE MODEL wrong WITH (label = 'late', embed = ARRAY['x']) AS SELECT late, weight / 2e0 AS x FROM orders;
> ERROR: Column 'x' of type double cannot be embedded: cast it to a whole number, to text, or to an array of either

SELECT * FROM TABLE(embeddings(model => 'keyed', feature => 'weight', input => TABLE(orders)));
> ERROR: Model 'keyed' does not embed a column 'weight'; it embeds customer, tags, port

SELECT * FROM TABLE(embeddings(model => 'keyed', feature => 'customer', input => TABLE(VALUES '7') AS t(customer)));
> ERROR: The model needs column 'customer' to be a column of whole numbers, not varchar(1)

CREATE MODEL wrong WITH (embed = ARRAY['customer']) AS SELECT customer FROM orders
USING RECURSIVE
    v[0] AS (zero_blocks(key_space, 2)),
    v[i:1...] AS (0.9 * v[i-1]);
> ERROR: line 4:5: v would change the rows of all keys; join it to a scattered sum, so that it changes only those that the batch has

CREATE MODEL wrong WITH (embed = ARRAY['customer']) AS SELECT customer FROM orders
USING RECURSIVE
    v[0] AS (zero_blocks(key_space, 2)),
    cost[i:1...] AS (total(v[0]))
LOSS cost[i];
> ERROR: line 4:5: in cost[1], this would combine the rows of all keys; a table with key_space rows allows only element-wise work, and sums and maxima within a row
