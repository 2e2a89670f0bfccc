-- A model from CREATE to DROP, and what its tables show on the way.
CREATE TABLE points AS
SELECT i AS id, sin(i) AS x, i % 3 = 0 AS flag, IF(i % 100 = 0, NULL, sin(i) > 0) AS above FROM UNNEST(sequence(1, 1000)) t(i);
> changed: 1000

CREATE MODEL lifecycle WITH (
    label = 'above', id = 'id', hidden = ARRAY[37, 1, 19], activation = 'TANH', learning_rate = 1e-2, batch_size = 32,
    class_weights = MAP(ARRAY[true], ARRAY[2.5]), seed = -7, keep_jobs = 0, geometry = 'nodes = 3, block = 16')
AS SELECT * FROM points /* using recursive */ WHERE 'using recursive' <> '';

SHOW CREATE MODEL lifecycle;
> create model
> CREATE MODEL lifecycle WITH (
>     label = 'above',
>     id = 'id',
>     task = 'classification',
>     hidden = ARRAY[37, 1, 19],
>     activation = 'tanh',
>     optimizer = 'adam',
>     weight_decay = 0,
>     dropout = 0,
>     learning_rate = 0.01,
>     batch_size = 32,
>     seed = -7,
>     class_weights = MAP(ARRAY['true'], ARRAY[2.5]),
>     standardize = true,
>     extrapolate_dates = false,
>     keep_versions = 3,
>     keep_jobs = 0,
>     geometry = 'block = 16, nodes = 3',
>     precision = 'float32')
> AS SELECT * FROM points /* using recursive */ WHERE 'using recursive' <> ''

-- CREATE MODEL fits the inputs and makes no weights.
SELECT position, column_name, category FROM lifecycle.inputs ORDER BY position;
> position | column_name | category
> 0 | x | NULL
> 1 | x | near -0.9802515835834019
> 2 | x | near -0.8268625876027196
> 3 | x | near -0.5587640495890891
> 4 | x | near -0.19344381715900788
> 5 | x | near 0.2021203593127912
> 6 | x | near 0.5660330877786267
> 7 | x | near 0.8318082081799767
> 8 | x | near 0.9802575443188444
> 9 | flag | false
> 10 | flag | true
> 11 | flag | (other)
SELECT (SELECT count(*) FROM lifecycle.weights) AS blocks, (SELECT count(*) FROM lifecycle.versions) AS versions;
> blocks | versions
> 0 | 0
SHOW TABLES FROM lifecycle;
> Table
> biases
> history
> input_columns
> inputs
> optimizer_state
> versions
> weights

-- quiet
TRAIN MODEL lifecycle TO VERSION 0;
SELECT version, min_copies, loss FROM lifecycle.versions;
> version | min_copies | loss
> 0 | 2 | NULL
SELECT sum(norm(block)) FROM lifecycle.biases;
> _col0
> 0.0

-- quiet
TRAIN MODEL lifecycle FOR 10 ITERATIONS WITH (commit_every = 4);
SELECT version, min_copies, source_snapshots FROM lifecycle.versions ORDER BY version;
> version | min_copies | source_snapshots
> 4 | 2 | [models_lifecycle.points@1]
> 8 | 2 | [models_lifecycle.points@1]
> 10 | 2 | [models_lifecycle.points@1]

-- Blocks are unpadded, and together make up each layer.
SELECT version, layer, count(*) AS blocks, max(row_offset + matrix_rows(block)) AS inputs,
       max(col_offset + matrix_cols(block)) AS outputs, sum(matrix_rows(block) * matrix_cols(block)) AS elements
FROM lifecycle.weights GROUP BY 1, 2 ORDER BY 2;
> version | layer | blocks | inputs | outputs | elements
> 10 | 1 | 3 | 12 | 37 | 444
> 10 | 2 | 3 | 37 | 1 | 37
> 10 | 3 | 2 | 1 | 19 | 19
> 10 | 4 | 2 | 19 | 2 | 38
SELECT row_block, col_block, row_offset, col_offset, matrix_rows(block), matrix_cols(block)
FROM lifecycle.weights WHERE layer = 1 AND col_offset > 0 ORDER BY col_block;
> row_block | col_block | row_offset | col_offset | _col4 | _col5
> 0 | 1 | 0 | 16 | 12 | 16
> 0 | 2 | 0 | 32 | 12 | 5
SELECT parameter, moment, count(*) FROM lifecycle.optimizer_state WHERE moment = 2 GROUP BY 1, 2 ORDER BY 1;
> parameter | moment | _col2
> biases | 2 | 7
> weights | 2 | 10

-- Older versions stay readable, up to keep_versions of them.
SELECT old.version, new.version, count(*), bool_and(norm(old.block - new.block) > 0) AS moved
FROM lifecycle.weights FOR VERSION AS OF 8 old JOIN lifecycle.weights new USING (layer, row_block, col_block) GROUP BY 1, 2;
> version | version | _col2 | moved
> 8 | 10 | 10 | true
SELECT count(*) FROM lifecycle.weights FOR VERSION AS OF 0;
> ERROR: Model 'lifecycle' has no version 0; the latest is 10, and lifecycle.versions lists those that are kept
SELECT count(*), min(iteration), max(iteration), bool_and(loss > 0 AND seconds > 0) FROM lifecycle.history;
> _col0 | _col1 | _col2 | _col3
> 10 | 1 | 10 | true
SELECT max(iteration) FROM lifecycle.history FOR VERSION AS OF 4;
> _col0
> 4
SELECT DISTINCT cardinality(array_distinct(machines)) FROM system.placement WHERE model = 'lifecycle';
> _col0
> 2
SELECT count(DISTINCT node), max(iteration), count_if(activity = 'products') > 0, min(micros) >= 0
FROM system.trace WHERE job_id = (SELECT max(job_id) FROM system.jobs WHERE model = 'lifecycle');
> _col0 | _col1 | _col2 | _col3
> 3 | 10 | true | true
-- Each message that has arrived is traced at both ends.
WITH hops AS (SELECT * FROM system.trace WHERE job_id = (SELECT max(job_id) FROM system.jobs WHERE model = 'lifecycle') AND iteration = 9)
SELECT count(*) > 0 AS arrived, count(*) = count(d.node) AS departed, bool_and(a.bytes = d.bytes) AS whole
FROM hops a LEFT JOIN hops d ON d.activity = 'departure' AND (d.node, d.peer, d.transfer, d.first_row) = (a.peer, a.node, a.transfer, a.first_row)
WHERE a.activity = 'arrival';
> arrived | departed | whole
> true | true | true

-- TO VERSION is safe to send again.
-- quiet
TRAIN MODEL lifecycle TO VERSION 10;
-- quiet
TRAIN MODEL lifecycle TO VERSION 3;
SELECT state, start_version, target_version, committed_version, progress FROM system.jobs WHERE model = 'lifecycle' ORDER BY job_id;
> state | start_version | target_version | committed_version | progress
> finished | 0 | 0 | 0 | 1.0
> finished | 0 | 10 | 10 | 1.0

-- A later run sees today's rows, and may have another learning rate and other blocks.
INSERT INTO points VALUES (1001, 0.5, true, true);
> changed: 1
ALTER MODEL lifecycle SET (learning_rate = 0, geometry = 'block = 32', keep_versions = 2);
SELECT version FROM lifecycle.versions ORDER BY version;
> version
> 8
> 10
-- quiet
TRAIN MODEL lifecycle FOR 300 ITERATIONS WITH (commit_every = 1000);
SELECT version, learning_rate, source_snapshots FROM lifecycle.versions ORDER BY version;
> version | learning_rate | source_snapshots
> 10 | 0.01 | [models_lifecycle.points@1]
> 310 | 0.0 | [models_lifecycle.points@2]
SELECT count(*), count(DISTINCT iteration), max(iteration) FROM lifecycle.history;
> _col0 | _col1 | _col2
> 310 | 310 | 310
WITH cells AS (
    SELECT version, layer, row_offset + i AS i, col_offset + j AS j, value
    FROM (SELECT * FROM lifecycle.weights UNION ALL SELECT * FROM lifecycle.weights FOR VERSION AS OF 10),
         UNNEST(to_array(block)) WITH ORDINALITY r(cells, i), UNNEST(cells) WITH ORDINALITY c(value, j))
SELECT count(*) AS weights, bool_and(versions = 2 AND distinct_values = 1) AS unchanged_at_rate_0
FROM (SELECT count(*) AS versions, count(DISTINCT value) AS distinct_values FROM cells GROUP BY layer, i, j);
> weights | unchanged_at_rate_0
> 538 | true

-- A model outlives its source, but cannot be trained without it.
DROP TABLE points;
SELECT max(version) FROM lifecycle.weights;
> _col0
> 310
TRAIN MODEL lifecycle FOR 1 ITERATION;
> ERROR: Cannot run the model's query: Table 'weft.models_lifecycle.points' does not exist

CREATE MODEL IF NOT EXISTS lifecycle WITH (label = 'y') AS SELECT 1 AS x, 2 AS y;
SELECT max(version) FROM lifecycle.versions;
> _col0
> 310
CREATE OR REPLACE MODEL lifecycle WITH (label = 'y', task = 'regression') AS SELECT 1 AS x, 2 AS y;
SELECT count(*) FROM lifecycle.versions;
> _col0
> 0
DROP MODEL lifecycle;
DROP MODEL IF EXISTS lifecycle;
SELECT * FROM lifecycle.weights;
> ERROR: line 1:15: Schema 'lifecycle' does not exist

-- The state of a program written by hand is readable under its own names.
CREATE MODEL halving WITH (batch_size = 4) AS SELECT 1 AS x
USING RECURSIVE
    v[0][k:1...2][j:1...2] AS (SELECT r, c, m + 8 * k + j AS m FROM TABLE(zero_blocks(1, 2))),
    v[i:1...][k:1...2][j:1...2] AS (SELECT r, c, m / 2 AS m FROM v[i-1][k][j]);
-- quiet
TRAIN MODEL halving FOR 2 ITERATIONS;
SELECT version, layer, indices, to_array(block) FROM halving.v ORDER BY indices;
> version | layer | indices | _col3
> 2 | 1 | [1, 1] | [[2.25, 2.25]]
> 2 | 1 | [1, 2] | [[2.5, 2.5]]
> 2 | 2 | [2, 1] | [[4.25, 4.25]]
> 2 | 2 | [2, 2] | [[4.5, 4.5]]
SHOW CREATE MODEL halving;
> create model
> CREATE MODEL halving WITH (
>     task = 'classification',
>     learning_rate = 0.001,
>     batch_size = 4,
>     seed = 0,
>     standardize = true,
>     extrapolate_dates = false,
>     keep_versions = 3,
>     keep_jobs = 7,
>     geometry = 'block = 128',
>     precision = 'float32')
> AS SELECT 1 AS x
> USING RECURSIVE
>     v[0][k:1...2][j:1...2] AS (SELECT r, c, m + 8 * k + j AS m FROM TABLE(zero_blocks(1, 2))),
>     v[i:1...][k:1...2][j:1...2] AS (SELECT r, c, m / 2 AS m FROM v[i-1][k][j])
DROP MODEL halving;
