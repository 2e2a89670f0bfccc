-- What a program of one's own predicts, keeps and is measured by.
CREATE TABLE points AS SELECT n, sin(n) AS a, cos(3 * n) AS b, sin(n) > 0 AS y FROM TABLE(sequence(1, 1000)) t(n);
> changed: 1000

-- Logits get their softmax also in a row where they happen to sum to 1, and probabilities that no softmax made stay as they are.
CREATE MODEL own_logits WITH (label = 'y', standardize = false) AS SELECT a, b, y FROM points USING RECURSIVE
    w[i:0...] AS (constant_blocks(1, 2, 1)), z[i:1...] AS (features[i] * w[i-1]) PREDICT z[i];
CREATE MODEL own_shares WITH (label = 'y', standardize = false) AS SELECT a, b, y FROM points USING RECURSIVE
    w[i:0...] AS (constant_blocks(2, 1, 1)), p[i:1...] AS (matmul(features[i], w[i-1]) / 4), z[i:1...] AS (concat(1 - p[i], p[i])) PREDICT z[i];
-- quiet
TRAIN MODEL own_logits TO VERSION 0;
-- quiet
TRAIN MODEL own_shares TO VERSION 0;
SELECT round(probabilities[2], 4) AS of_logits FROM TABLE(predict('own_logits', TABLE(SELECT 0.25 AS a, 0.75 AS b)));
> of_logits
> 0.6225
SELECT round(probabilities[2], 4) AS of_shares FROM TABLE(predict('own_shares', TABLE(SELECT 0.25 AS a, 0.75 AS b)));
> of_shares
> 0.25
DROP MODEL own_logits;
DROP MODEL own_shares;

-- Probabilities stay as they are also if they sum to 1 only for rows that can occur: one category, or shares of a whole.
CREATE MODEL own_table WITH (label = 'y') AS SELECT n % 2 = 0 AS even, y FROM points USING RECURSIVE
    w[i:0...] AS (concat(constant_blocks(3, 1, 0.1), constant_blocks(3, 1, 0.9))), z[i:1...] AS (matmul(features[i], w[i-1])) PREDICT z[i];
CREATE MODEL own_blend WITH (label = 'y', standardize = false) AS SELECT ARRAY[a * a, 1 - a * a] AS shares, y FROM points USING RECURSIVE
    w[i:0...] AS (constant_blocks(1, 2, 1)), z[i:1...] AS (features[i] * w[i-1]) PREDICT z[i];
-- quiet
TRAIN MODEL own_table TO VERSION 0;
-- quiet
TRAIN MODEL own_blend TO VERSION 0;
SELECT round(t.probabilities[2], 4) AS of_a_table, round(b.probabilities[2], 4) AS of_a_blend
FROM TABLE(predict('own_table', TABLE(SELECT true AS even))) t, TABLE(predict('own_blend', TABLE(SELECT ARRAY[0.25, 0.75] AS shares))) b;
> of_a_table | of_a_blend
> 0.9 | 0.75
DROP MODEL own_table;
DROP MODEL own_blend;

-- State that is only named like a moment has its own table.
CREATE MODEL own_state WITH (optimizer = 'momentum') AS SELECT a FROM points USING RECURSIVE
    w[0] AS (zero_blocks(1, 1)), input_moment1[0] AS (zero_blocks(1, 1)), w_moment2[0] AS (zero_blocks(1, 1)),
    input_moment1[i:1...] AS (input_moment1[i-1] + 1), w_moment2[i:1...] AS (w_moment2[i-1] + 1), cost[i:1...] AS (total(w[i-1])) MINIMIZE cost[i] OVER w;
-- quiet
TRAIN MODEL own_state TO VERSION 2;
SELECT parameter, moment FROM own_state.optimizer_state;
> parameter | moment
> w | 1
SELECT total(a.block) AS first, total(b.block) AS second FROM own_state.input_moment1 a, own_state.w_moment2 b;
> first | second
> 2.0 | 2.0
DROP MODEL own_state;

-- The printed form of a quantile model is judged by the same loss.
CREATE MODEL own_quantile WITH (label = 'a', task = 'regression', quantile = 0.9, holdout = 'n > 500') TRANSFORM (a, b) AS SELECT * FROM points USING RECURSIVE
    w[0] AS (zero_blocks(1, 1)), z[i:1...] AS (matmul(features[i], w[i-1])), cost[i:1...] AS (mean(abs(z[i] - labels[i]))) MINIMIZE cost[i] OVER w PREDICT z[i];
-- quiet
TRAIN MODEL own_quantile TO VERSION 2;
SELECT CAST(quantile_loss AS real) = (SELECT CAST(holdout_loss AS real) FROM own_quantile.versions WHERE version = 2) AS alike
FROM TABLE(evaluate('own_quantile', TABLE(SELECT * FROM points WHERE n > 500), 2));
> alike
> true
DROP MODEL own_quantile;

-- The id of an embedded UUID is the hash of its 16 bytes.
CREATE TABLE customers AS SELECT CAST(md5(to_big_endian_64(n % 300)) AS uuid) AS customer, y FROM points;
> changed: 1000
CREATE MODEL own_keys WITH (label = 'y') AS SELECT * FROM customers;
-- quiet
TRAIN MODEL own_keys TO VERSION 8;
SELECT count(*) AS keys, count_if(key_id IN (SELECT from_big_endian_64(xxhash64(CAST(customer AS varbinary))) FROM customers)) AS found FROM own_keys.embeddings;
> keys | found
> 300 | 300
DROP MODEL own_keys;

-- State that is infinite for one iteration fails the job, wherever its commits fall.
CREATE MODEL own_overflow AS SELECT n FROM points USING RECURSIVE
    w[0] AS (zero_blocks(1, 1)), w[i:1...] AS (exp(constant_blocks(1, 1, if(i = 3, 100, 0))) + step(w[i-1]));
TRAIN MODEL own_overflow TO VERSION 4 WITH (commit_every = 4);
> ERROR: Training diverged: the loss or a weight is NaN or infinite at iteration 3. Model 'own_overflow' stays at version 0
SELECT max(version) AS latest FROM own_overflow.versions;
> latest
> 0
DROP MODEL own_overflow;
