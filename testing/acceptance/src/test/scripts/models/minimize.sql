-- Programs without a backward pass, the options of the standard network, and epochs.
CREATE TABLE points AS
SELECT id, sin(id) AS x, cos(id * 3) AS y, if(id % 10 > 0, 2 * sin(id) - cos(id * 3)) AS height
FROM UNNEST(sequence(1, 1000)) t(id);
> changed: 1000

CREATE MODEL plane WITH (label = 'height', task = 'regression', standardize = false, optimizer = 'momentum', learning_rate = 0.05, batch_size = 64)
AS SELECT x, y, height FROM points
USING RECURSIVE
    w[0]         AS (SELECT r, c, m FROM TABLE(zero_blocks(feature_width, 1))),
    z[i:1...]    AS (SELECT x.r, w.c, sum(matmul(x.m, w.m)) AS m FROM features[i] x JOIN w[i-1] w ON x.c = w.r GROUP BY x.r, w.c),
    cost[i:1...] AS (SELECT sum(total(pow(z.m - y.m, 2))) / batch_size FROM z[i] z JOIN labels[i] y USING (r, c))
MINIMIZE cost[i] OVER w PREDICT z[i];

-- The derived steps are joins and aggregations.
EXPLAIN (TYPE LOGICAL) TRAIN MODEL plane;
> query plan
> CREATE MODEL plane WITH (
>     label = 'height',
>     task = 'regression',
>     learning_rate = 0.05,
>     batch_size = 64,
>     seed = 0,
>     standardize = false,
>     standardize_label = false,
>     extrapolate_dates = false,
>     mask_rate = 0.02,
>     keep_versions = 3,
>     keep_jobs = 7,
>     geometry = 'block = 128',
>     precision = 'float32')
> AS SELECT x, y, height FROM points
> USING RECURSIVE
>     w[0]         AS (SELECT r, c, m FROM TABLE(zero_blocks(feature_width, 1))),
>     z[i:1...]    AS (SELECT x.r, w.c, sum(matmul(x.m, w.m)) AS m FROM features[i] x JOIN w[i-1] w ON x.c = w.r GROUP BY x.r, w.c),
>     cost[i:1...] AS (SELECT sum(total(pow(z.m - y.m, 2))) / batch_size FROM z[i] z JOIN labels[i] y USING (r, c)),
>
>     -- Minimizing cost[i] by MOMENTUM
>     t1[i:1...] AS (SELECT x1.r, 0 AS c, x1.m - x2.m AS m
>         FROM z[i] x1 JOIN labels[i] x2 ON x2.r = x1.r),
>     d_z[i:1...] AS (SELECT x1.r, 0 AS c, (2 * x1.m) / 64 AS m FROM t1[i] x1),
>     w_gradient[i:1...] AS (
>         SELECT a.c AS r, b.c AS c, sum(matmul(transpose(a.m), b.m)) AS m
>         FROM features[i] a JOIN d_z[i] b ON a.r = b.r GROUP BY a.c, b.c),
>     w_moment1[i:0...0] AS (SELECT r, c, m FROM TABLE(constant_blocks(2, 1, 0))),
>     w_moment1[i:1...] AS (
>         SELECT r, c, 0.9 * p.m + g.m AS m
>         FROM w_moment1[i-1] p JOIN w_gradient[i] g USING (r, c)),
>     w[i:1...] AS (
>         SELECT r, c, p.m - learning_rate * g.m AS m
>         FROM w[i-1] p JOIN w_moment1[i] g USING (r, c))
> LOSS cost[i] PREDICT z[i]

-- An epoch is the 900 rows that have a label, and every batch is full: 10 epochs are 140.6 batches.
-- quiet
TRAIN MODEL plane FOR 10 EPOCHS;
SELECT version, transform(flatten(to_array(block)), w -> round(w, 2)) AS weights FROM plane.w;
> version | weights
> 141 | [2.0, -1.0]
SELECT DISTINCT parameter, moment FROM plane.optimizer_state;
> parameter | moment
> w | 1

-- Epochs count the rows that the source has now.
INSERT INTO points SELECT id + 1000, x, y, height FROM points;
> changed: 1000
-- quiet
TRAIN MODEL plane FOR 0.5 EPOCHS;
SELECT max(version) FROM plane.versions;
> _col0
> 156

-- A schedule goes by the version, so it carries on across runs: after its decay to 0, a later run changes nothing.
ALTER MODEL plane SET (warmup_iterations = 10, decay_iterations = 150, decay_to = 0, weight_decay = 1);
-- quiet
TRAIN MODEL plane TO VERSION 160;
-- quiet
TRAIN MODEL plane TO VERSION 165;
SELECT norm(new.block - before.block) > 0 AS moved_at_first, norm(new.block - old.block) AS moved_later
FROM plane.w new, plane.w FOR VERSION AS OF 160 old, plane.w FOR VERSION AS OF 156 before;
> moved_at_first | moved_later
> true | 0.0
ALTER MODEL plane SET (optimizer = 'adam');
> ERROR: Option 'optimizer' cannot be altered; these can: learning_rate, weight_decay, clip_norm, warmup_iterations, decay_iterations, decay_shape, decay_to, embedding_epsilon, dropout, holdout_rows, validate_every, patience, min_delta, restore_best, keep_versions, keep_jobs, publish_margin, max_skipped_share, geometry, precision, class_chances
DROP MODEL plane;

-- The standard network is a forward pass and MINIMIZE.
CREATE MODEL ninetieth WITH (
    label = 'noisy', task = 'regression', quantile = 0.9, hidden = ARRAY[16, 32, 16], residual = true,
    optimizer = 'adamw', learning_rate = 0.01, warmup_iterations = 20, decay_iterations = 380, clip_norm = 1)
AS SELECT x, x + id % 100 / 100e0 AS noisy FROM points;
EXPLAIN (TYPE LOGICAL) TRAIN MODEL ninetieth WITH (derived = false);
> query plan
> CREATE MODEL ninetieth WITH (
>     label = 'noisy',
>     task = 'regression',
>     quantile = 0.9,
>     optimizer = 'adamw',
>     weight_decay = 0.01,
>     clip_norm = 1,
>     warmup_iterations = 20,
>     decay_iterations = 380,
>     decay_shape = 'cosine',
>     decay_to = 0.1,
>     learning_rate = 0.01,
>     batch_size = 256,
>     seed = 0,
>     standardize = true,
>     standardize_label = true,
>     extrapolate_dates = false,
>     max_bins = 512,
>     keep_versions = 3,
>     keep_jobs = 7,
>     geometry = 'block = 128',
>     precision = 'float32')
> AS SELECT x, x + id % 100 / 100e0 AS noisy FROM points
> USING RECURSIVE
>     -- Version 0
>     weights[0][l:1...4] AS (
>         SELECT r, c, m FROM TABLE(random_blocks(
>             ARRAY[feature_width, 16, 32, 16][l], ARRAY[16, 32, 16, label_width][l],
>             stream => l, scale => sqrt(if(l < 4, 2e0, 1e0) / ARRAY[feature_width, 16, 32, 16][l])))),
>     biases[0][l:1...4] AS (
>         SELECT r, c, m FROM TABLE(zero_blocks(1, ARRAY[16, 32, 16, label_width][l]))),
>     norm_gains[0][l:1...1] AS (constant_blocks(1, 16, 1)),
>     norm_gains[0][l:3...3] AS (constant_blocks(1, 16, 1)),
>     norm_biases[0][l:1...1] AS (constant_blocks(1, 16, 0)),
>     norm_biases[0][l:3...3] AS (constant_blocks(1, 16, 0)),
>
>     -- Forward
>     a[i:1...][0] AS (SELECT r, c, m FROM features[i]),
>     weighted[i:1...][l:1...4] AS (
>         SELECT a.r, w.c, sum(matmul(a.m, w.m)) AS m
>         FROM a[i][l-1] a JOIN weights[i-1][l] w ON a.c = w.r GROUP BY a.r, w.c),
>     z[i:1...][l:1...2] AS (
>         SELECT s.r, s.c, s.m + b.m AS m FROM weighted[i][l] s JOIN biases[i-1][l] b ON s.c = b.c),
>     z[i:1...][l:3...3] AS (z[i][l-2] + (weighted[i][l] + biases[i-1][l])),
>     z[i:1...][l:4...4] AS (
>         SELECT s.r, s.c, s.m + b.m AS m FROM weighted[i][l] s JOIN biases[i-1][l] b ON s.c = b.c),
>     a[i:1...][l:1...1] AS (relu(layer_norm(z[i][l]) * norm_gains[i-1][l] + norm_biases[i-1][l])),
>     a[i:1...][l:2...2] AS (SELECT r, c, relu(m) AS m FROM z[i][l]),
>     a[i:1...][l:3...3] AS (relu(layer_norm(z[i][l]) * norm_gains[i-1][l] + norm_biases[i-1][l])),
>
>     -- The quantile loss
>     miss[i:1...] AS (SELECT r, c, z.m - y.m AS m FROM z[i][4] z JOIN labels[i] y USING (r, c)),
>     cost[i:1...] AS (mean(maximum(-0.9 * miss[i], (1 - 0.9) * miss[i])))
> MINIMIZE cost[i] OVER weights, biases, norm_gains, norm_biases PREDICT z[i][4]
-- quiet
TRAIN MODEL ninetieth FOR 400 ITERATIONS WITH (nodes = 3);
SELECT DISTINCT parameter FROM ninetieth.optimizer_state ORDER BY 1;
> parameter
> biases
> norm_biases
> norm_gains
> weights
SELECT avg(if(noisy <= prediction, 1e0, 0)) BETWEEN 0.85 AND 0.95 AS nine_in_ten_are_below
FROM TABLE(predict('ninetieth', TABLE(SELECT x, x + id % 100 / 100e0 AS noisy FROM points)));
> nine_in_ten_are_below
> true
SELECT abs(quantile_loss - pinball) < 1e-9 AS same_loss, coverage = covered AS same_coverage
FROM TABLE(evaluate('ninetieth', TABLE(SELECT x, x + id % 100 / 100e0 AS noisy FROM points))), (
    SELECT avg(greatest(0.9e0 * (noisy - prediction), 0.1e0 * (prediction - noisy))) AS pinball, avg(if(noisy <= prediction, 1e0, 0)) AS covered
    FROM TABLE(predict('ninetieth', TABLE(SELECT x, x + id % 100 / 100e0 AS noisy FROM points))));
> same_loss | same_coverage
> true | true
DROP MODEL ninetieth;

-- The held-out loss is the quantile's too: for noise that is uniform from 0 to 1, the best is 0.9 * 0.1 / 2.
CREATE MODEL pinball WITH (label = 'noisy', task = 'regression', quantile = 0.9, hidden = ARRAY[], learning_rate = 0.02, holdout = 0.3, validate_every = 300)
AS SELECT x, x + id % 100 / 100e0 AS noisy FROM points;
-- quiet
TRAIN MODEL pinball FOR 300 ITERATIONS;
SELECT abs(holdout_loss - 0.045) < 0.005 AS near_the_best FROM pinball.versions WHERE version = 300;
> near_the_best
> true
DROP MODEL pinball;

-- A row counts by its weight, NULL is 1, and a row of 0 is in no batch. Here the weighted mean is (3 * 10 + 1 * 2 + 0 * 1000) / 4.
CREATE TABLE votes AS
SELECT id, 1 AS one, ARRAY[10, 2, 1000][id % 3 + 1] AS amount, ARRAY[3, NULL, 0][id % 3 + 1] AS trust FROM UNNEST(sequence(1, 300)) t(id);
> changed: 300
CREATE MODEL trusting WITH (
    label = 'amount', id = 'id', sample_weight = 'trust', task = 'regression', hidden = ARRAY[], optimizer = 'sgd', learning_rate = 0.2, batch_size = 200)
AS SELECT * FROM votes;
-- quiet
TRAIN MODEL trusting FOR 60 EPOCHS WITH (nodes = 2);
SELECT round(prediction, 2) AS prediction FROM TABLE(predict('trusting', TABLE(SELECT 1 AS one)));
> prediction
> 8.0
-- evaluate counts rows by their weights too: three errors of 2 for each of 6, and none of 992.
SELECT row_count, round(mse, 1) AS mse, round(mae, 1) AS mae, abs(r2) < 1e-3 AS explains_nothing, round(max_error) AS max_error
FROM TABLE(evaluate('trusting', TABLE(votes)));
> row_count | mse | mae | explains_nothing | max_error
> 300 | 12.0 | 3.0 | true | 992.0
SELECT round(mae) AS mae FROM TABLE(evaluate('trusting', TABLE(SELECT one, amount, 1 AS trust FROM votes)));
> mae
> 333.0
SELECT mse FROM TABLE(evaluate('trusting', TABLE(SELECT * FROM votes WHERE trust = 0)));
> mse
> NULL
SELECT mse FROM TABLE(evaluate('trusting', TABLE(SELECT one, amount FROM votes)));
> ERROR: The model needs a column 'trust', but there are only: one, amount
INSERT INTO votes VALUES (301, 1, 5, -1);
> changed: 1
TRAIN MODEL trusting FOR 1 EPOCH;
> ERROR: Column 'trust' is the sample_weight, so it must be finite and at least 0 in every row
CREATE MODEL refused WITH (label = 'amount', sample_weight = 'trust') AS SELECT * FROM votes;
> ERROR: Column 'trust' is the sample_weight, so it must be finite and at least 0 in every row
DROP MODEL trusting;

-- Sample weights multiply class weights, and the held-out loss counts rows by them: class 1000 is never predicted, at no cost.
CREATE MODEL trusting WITH (
    label = 'amount', id = 'id', sample_weight = 'trust', class_weights = MAP(ARRAY[2], ARRAY[3]), hidden = ARRAY[],
    learning_rate = 0.05, batch_size = 1024, holdout = 'id > 150', validate_every = 200)
AS SELECT * FROM votes WHERE id <= 300;
-- quiet
TRAIN MODEL trusting FOR 200 ITERATIONS;
SELECT transform(probabilities, p -> round(p, 1)) AS probabilities FROM TABLE(predict('trusting', TABLE(SELECT 1 AS one), 200));
> probabilities
> [0.5, 0.5, 0.0]
SELECT round(holdout_loss, 1) AS holdout_loss FROM trusting.versions WHERE version = 200;
> holdout_loss
> 0.7
SELECT round(log_loss, 1) AS log_loss, accuracy, recall
FROM TABLE(evaluate('trusting', TABLE(SELECT one, amount, if(amount < 1000, 2.5, 0) AS trust FROM votes WHERE id <= 300), 200));
> log_loss | accuracy | recall
> 0.7 | 0.5 | 0.5
ALTER MODEL trusting SET (holdout_rows = 0, validate_every = 1);
-- quiet
TRAIN MODEL trusting FOR 1 ITERATION;
SELECT round(holdout_loss, 1) AS holdout_loss FROM trusting.history WHERE iteration = 201;
> holdout_loss
> 0.7
DROP MODEL trusting;

-- With the provisional update, a change waits for one iteration. A run may stop in the middle of a step.
CREATE MODEL whole WITH (label = 'height', task = 'regression', hidden = ARRAY[16], learning_rate = 0.01, provisional_update = true)
AS SELECT x, y, height FROM points;
CREATE MODEL parted WITH (label = 'height', task = 'regression', hidden = ARRAY[16], learning_rate = 0.01, provisional_update = true)
AS SELECT x, y, height FROM points;
-- quiet
TRAIN MODEL whole TO VERSION 200;
-- quiet
TRAIN MODEL parted TO VERSION 1;
SELECT max(norm(new.block - old.block)) AS moved FROM parted.weights new JOIN parted.weights FOR VERSION AS OF 0 old USING (layer);
> moved
> 0.0
-- quiet
TRAIN MODEL parted TO VERSION 200;
SELECT a.fingerprint = b.fingerprint AS same FROM whole.versions a JOIN parted.versions b USING (version) WHERE version = 200;
> same
> true
SELECT max_by(loss, iteration) < min_by(loss, iteration) / 20 AS learned FROM whole.history WHERE iteration > 0;
> learned
> true
DROP MODEL whole;
DROP MODEL parted;
CREATE MODEL refused WITH (label = 'height', task = 'regression', embed = ARRAY['id'], provisional_update = true)
AS SELECT id, x, height FROM points;
> ERROR: the provisional update cannot train a table that has key_space rows

-- Options that make no sense are refused.
CREATE MODEL refused WITH (label = 'height', quantile = 0.5) AS SELECT x, height FROM points;
> ERROR: Option 'quantile' needs task = 'regression'
CREATE MODEL refused WITH (label = 'height', task = 'regression', hidden = ARRAY[64, 32], residual = true) AS SELECT x, height FROM points;
> ERROR: Option 'residual' needs a block that ends as wide as it starts, as in hidden = ARRAY[256, 512, 256]
CREATE MODEL refused WITH (label = 'height', task = 'regression', decay_to = 0.5) AS SELECT x, height FROM points;
> ERROR: Options 'decay_shape' and 'decay_to' need 'decay_iterations'
CREATE MODEL refused WITH (clip_norm = 1) AS SELECT x FROM points USING RECURSIVE w[0] AS (zero_blocks(1, 1));
> ERROR: Option 'clip_norm' is applied by MINIMIZE, and this program has no such clause
CREATE MODEL refused AS SELECT x FROM points
USING RECURSIVE
    w[0] AS (zero_blocks(1, 1)),
    cost[i:1...] AS (mean(step(matmul(features[i], w[i-1]))))
MINIMIZE cost[i] OVER w;
> ERROR: line 5:23: in w_gradient[1], no gradient reaches w[0]: the loss does not read it in this iteration, or only through step, sign or stop_gradient
