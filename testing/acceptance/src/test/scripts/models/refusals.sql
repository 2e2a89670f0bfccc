-- Bad input gets one clear line, and changes nothing.
CREATE TABLE points AS SELECT sin(i) AS x, cos(i) AS y, sin(i) > 0 AS above FROM UNNEST(sequence(1, 200)) t(i);
> changed: 200

-- Syntax
CREATE MODEL refused WITH (label = above) AS SELECT * FROM points;
> ERROR: line 1:36: Expected a number, 'text', true, false, ARRAY[...] or MAP(...), but found 'above'
CREATE MODEL refused WITH (label = 'above', label = 'x') AS SELECT * FROM points;
> ERROR: line 1:45: Option 'label' is given twice
CREATE MODEL refused WITH (label = 'above');
> ERROR: line 1:44: Expected AS, but found the end of the statement
CREATE MODEL main.refused WITH (label = 'above') AS SELECT * FROM points;
> ERROR: line 1:14: A model is a schema of its own, so its name has no schema in front
TRAIN MODEL refused;
> ERROR: line 1:20: Expected FOR n ITERATIONS, FOR n EPOCHS, FOR INTERVAL or TO VERSION n, but found the end of the statement
TRAIN MODEL refused FOR -1 ITERATIONS;
> ERROR: line 1:25: Expected a number of iterations or epochs, or INTERVAL, but found '-'
TRAIN MODEL refused FOR 1.5 ITERATIONS;
> ERROR: line 1:25: '1.5' is not a whole number from 0 to 281474976710656
TRAIN MODEL refused FOR INTERVAL '1' MONTH;
> ERROR: line 1:38: Expected SECOND, MINUTE, HOUR or DAY, but found 'MONTH'
EXPLAIN (TYPE IO) TRAIN MODEL refused;
> ERROR: line 1:15: EXPLAIN TRAIN takes either (TYPE LOGICAL), or ANALYZE and (FORMAT JSON)

-- Options
CREATE MODEL refused WITH (label = 'above', learn_rate = 0.1) AS SELECT * FROM points;
> ERROR: Unknown option 'learn_rate'; did you mean 'learning_rate'?
CREATE MODEL refused WITH (label = 'above', hidden_units = ARRAY[4]) AS SELECT * FROM points;
> ERROR: Unknown option 'hidden_units'; did you mean 'hidden'?
CREATE MODEL refused WITH (label = 'above', hidden = ARRAY[4, 0]) AS SELECT * FROM points;
> ERROR: Option 'hidden' must be an array of positive whole numbers, such as ARRAY[256, 64]
CREATE MODEL refused WITH (label = 'above', optimizer = 'lion') AS SELECT * FROM points;
> ERROR: Option 'optimizer' must be one of 'auto', 'sgd', 'momentum', 'adam', 'adamw', 'muon'
CREATE MODEL refused WITH (label = 'above', dropout = 1) AS SELECT * FROM points;
> ERROR: Option 'dropout' must be at least 0 and below 1
CREATE MODEL refused WITH (label = 'above', batch_size = 0) AS SELECT * FROM points;
> ERROR: Option 'batch_size' must be a whole number from 1 to 1048576
CREATE MODEL refused WITH (label = 'above', geometry = 'blocks = 4') AS SELECT * FROM points;
> ERROR: Option geometry has no part 'blocks'; its parts are block, nodes, layout, micro_batch and skip_zeros
CREATE MODEL refused WITH (label = 'x', task = 'regression', class_weights = MAP(ARRAY['a'], ARRAY[2])) AS SELECT * FROM points;
> ERROR: Option 'class_weights' needs a classification with a label
CREATE MODEL refused AS SELECT * FROM points;
> ERROR: Option 'label' is missing: it names the column to predict
CREATE MODEL refused WITH (hidden = ARRAY[4]) AS SELECT * FROM points USING RECURSIVE w[0] AS (SELECT 1);
> ERROR: Option 'hidden' describes the standard network, which USING RECURSIVE replaces

-- The source
CREATE MODEL refused WITH (label = 'above') AS SELECT * FROM points WHERE x > 2;
> ERROR: The model's source is empty: its query returns no rows
CREATE MODEL refused WITH (label = 'above') AS SELECT random() AS x, above FROM points;
> ERROR: A model's query cannot call random(): training must be able to read the same rows again
CREATE MODEL refused WITH (label = 'below') AS SELECT * FROM points;
> ERROR: The model needs a column 'below', but there are only: x, y, above
CREATE MODEL refused WITH (label = 'above') AS SELECT * FROM nowhere;
> ERROR: line 1:62: Table 'weft.models_refusals.nowhere' does not exist

-- A mistake in the program is reported at its place in the statement.
CREATE MODEL refused AS SELECT x FROM points
USING RECURSIVE
    w[0] AS (SELECT r, c, m FROM TABLE(zero_blocks(1, 1))),
    w[i:1...] AS (SELECT r, c, m FROM v[i-1]);
> ERROR: line 4:39: unknown table v

-- None of that made a model.
TRAIN MODEL refused FOR 1 ITERATION;
> ERROR: Model 'refused' does not exist
STOP TRAINING refused;
> ERROR: Model 'refused' does not exist
SHOW CREATE MODEL refused;
> ERROR: Model 'refused' does not exist
DROP MODEL refused;
> ERROR: Model 'refused' does not exist

-- Models and schemas share their names.
CREATE MODEL refused WITH (label = 'above') AS SELECT * FROM points;
CREATE MODEL refused WITH (label = 'above') AS SELECT * FROM points;
> ERROR: Model 'refused' already exists
CREATE MODEL models_refusals WITH (label = 'above') AS SELECT * FROM points;
> ERROR: A model is a schema of its own, and schema 'models_refusals' already exists
CREATE MODEL system WITH (label = 'above') AS SELECT * FROM points;
> ERROR: A model is a schema of its own, and schema 'system' already exists
CREATE SCHEMA refused;
> ERROR: line 1:1: Schema 'weft.refused' already exists
CREATE TABLE refused.mine (x INTEGER);
> ERROR: Schema 'refused' is read-only
DELETE FROM refused.weights;
> ERROR: Table 'refused.weights' is read-only

ALTER MODEL refused SET (batch_size = 4);
> ERROR: Option 'batch_size' cannot be altered; these can: learning_rate, weight_decay, clip_norm, warmup_iterations, decay_iterations, decay_shape, decay_to, embedding_epsilon, dropout, holdout_rows, validate_every, patience, min_delta, restore_best, keep_versions, keep_jobs, publish_margin, max_skipped_share, geometry, precision, class_chances
ALTER MODEL refused SET (learning_rate = 'fast');
> ERROR: Option 'learning_rate' must be a number of at least 0
TRAIN MODEL refused FOR 1 ITERATION WITH (commit_evry = 1);
> ERROR: Unknown option 'commit_evry'; did you mean 'commit_every'?

-- A model that is being trained takes no other orders.
-- quiet
TRAIN MODEL refused FOR INTERVAL '1' HOUR WITH (wait = false);
TRAIN MODEL refused FOR 1 ITERATION;
> ERROR: Model 'refused' is being trained; wait for that to end, or STOP TRAINING refused
ALTER MODEL refused SET (learning_rate = 0.1);
> ERROR: Model 'refused' is being trained; wait for that to end, or STOP TRAINING refused
CREATE OR REPLACE MODEL refused WITH (label = 'above') AS SELECT * FROM points;
> ERROR: Model 'refused' is being trained; wait for that to end, or STOP TRAINING refused
DROP MODEL refused;
> ERROR: Model 'refused' is being trained; wait for that to end, or STOP TRAINING refused
-- quiet
STOP TRAINING refused;
SELECT state FROM system.jobs WHERE model = 'refused';
> state
> stopped
DROP MODEL refused;

-- Numbers that leave the range of floats stop the job, and the last good version stays.
CREATE MODEL runaway WITH (batch_size = 4) AS SELECT 1 AS x
USING RECURSIVE
    w[0] AS (SELECT r, c, m + 1 AS m FROM TABLE(zero_blocks(1, 1))),
    w[i:1...] AS (SELECT r, c, m * 1e4 AS m FROM w[i-1]);
TRAIN MODEL runaway FOR 100 ITERATIONS WITH (commit_every = 4);
> ERROR: Training diverged: the loss or a weight is NaN or infinite at iteration 10. Model 'runaway' stays at version 8
SELECT version, to_array(block)[1][1] BETWEEN 0.9e32 AND 1.1e32 FROM runaway.w;
> version | _col1
> 8 | true
DROP MODEL runaway;

CREATE MODEL undefined_loss WITH (batch_size = 4) AS SELECT 1 AS x
USING RECURSIVE
    w[0] AS (SELECT r, c, m + 6.5 AS m FROM TABLE(zero_blocks(1, 1))),
    w[i:1...] AS (SELECT r, c, m - 1 AS m FROM w[i-1]),
    cost[i:1...] AS (SELECT sum(total(sqrt(m))) FROM w[i])
LOSS cost[i];
TRAIN MODEL undefined_loss FOR 100 ITERATIONS WITH (commit_every = 1);
> ERROR: Training diverged: the loss or a weight is NaN or infinite at iteration 7. Model 'undefined_loss' stays at version 6
SELECT state, committed_version, error FROM system.jobs WHERE model = 'undefined_loss';
> state | committed_version | error
> failed | 6 | Training diverged: the loss or a weight is NaN or infinite at iteration 7
DROP MODEL undefined_loss;

-- State must not take the name of a table that every model has.
CREATE MODEL refused AS SELECT x FROM points USING RECURSIVE
    history[0] AS (SELECT r, c, m FROM TABLE(zero_blocks(1, 1))), history[i:1...] AS (SELECT r, c, m + 1 FROM history[i-1]);
> ERROR: The state 'history' needs another name: models have a table of that one
