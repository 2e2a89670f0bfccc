-- Each version is scored by the definition that made it. This program's prediction reads an option.
CREATE TABLE lines AS SELECT i / 100e0 AS x, i / 50e0 AS y FROM UNNEST(sequence(1, 100)) t(i);
> changed: 100
-- quiet
CREATE MODEL rated WITH (label = 'y', task = 'regression', standardize = false, learning_rate = 2) AS SELECT * FROM lines
USING RECURSIVE
    w[0] AS (constant_blocks(1, 1, 1)),
    w[i:1...] AS (w[i-1] + 1),
    p[i:1...] AS (learning_rate * matmul(features[i], w[i-1]))
PREDICT p[i];
-- quiet
TRAIN MODEL rated TO VERSION 1;
ALTER MODEL rated SET (learning_rate = 10);
SELECT * FROM TABLE(predict(model => 'rated', input => TABLE(SELECT 1e0 AS x)));
> prediction | probabilities | model_version | x
> 4.0 | NULL | 1 | 1.0
-- quiet
TRAIN MODEL rated TO VERSION 2;
SELECT * FROM TABLE(predict(model => 'rated', input => TABLE(SELECT 1e0 AS x)));
> prediction | probabilities | model_version | x
> 30.0 | NULL | 2 | 1.0
SELECT * FROM TABLE(predict(model => 'rated', input => TABLE(SELECT 1e0 AS x), version => 1));
> prediction | probabilities | model_version | x
> 4.0 | NULL | 1 | 1.0

-- The definition goes with the content into a restore and a clone. Both train on with their own options.
ALTER MODEL rated RESTORE VERSION 1;
> model | version | published | changes
> rated | 3 | true | []
SELECT * FROM TABLE(predict(model => 'rated', input => TABLE(SELECT 1e0 AS x)));
> prediction | probabilities | model_version | x
> 4.0 | NULL | 3 | 1.0
CREATE MODEL twin CLONE rated WITH (learning_rate = 100);
SELECT * FROM TABLE(predict(model => 'twin', input => TABLE(SELECT 1e0 AS x)));
> prediction | probabilities | model_version | x
> 4.0 | NULL | 3 | 1.0
-- quiet
TRAIN MODEL rated FOR 1 ITERATION;
SELECT * FROM TABLE(predict(model => 'rated', input => TABLE(SELECT 1e0 AS x)));
> prediction | probabilities | model_version | x
> 30.0 | NULL | 4 | 1.0
DROP MODEL rated;
-- quiet
TRAIN MODEL twin FOR 1 ITERATION;
SELECT * FROM TABLE(predict(model => 'twin', input => TABLE(SELECT 1e0 AS x)));
> prediction | probabilities | model_version | x
> 300.0 | NULL | 4 | 1.0
SHOW CREATE MODEL twin FOR VERSION AS OF 3;
> create model
> CREATE MODEL twin WITH (
>     label = 'y',
>     task = 'regression',
>     learning_rate = 2,
>     batch_size = 256,
>     seed = 0,
>     standardize = false,
>     standardize_label = false,
>     extrapolate_dates = false,
>     keep_versions = 3,
>     keep_jobs = 7,
>     geometry = 'block = 128',
>     precision = 'float32')
> AS SELECT * FROM lines
> USING RECURSIVE
>     w[0] AS (constant_blocks(1, 1, 1)),
>     w[i:1...] AS (w[i-1] + 1),
>     p[i:1...] AS (learning_rate * matmul(features[i], w[i-1]))
> PREDICT p[i]

DROP MODEL twin;
DROP TABLE lines;
