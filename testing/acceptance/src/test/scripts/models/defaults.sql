-- Defaults that once gave bad models without a word.

-- A regression's label is scaled, and predictions and errors are in its own units. Unscaled, this R² is below 0.
-- verbose
CREATE MODEL price WITH (label = 'extendedprice', task = 'regression') AS SELECT quantity, extendedprice FROM tpch.tiny.lineitem;
> column_name | type | role | encoding | inputs | null_share | other_share | warning
> quantity | double | feature | number, less 25.53 and divided by 14.41, and in 50 bins | 51 | 0.0 | NULL | NULL
> extendedprice | double | label | quantity, less 35770 and divided by 21840 | 0 | 0.0 | NULL | NULL
-- quiet
TRAIN MODEL price FOR 300 ITERATIONS;
SELECT r2 > 0.84 AS good, round(rmse, -3) AS rmse FROM TABLE(evaluate(model => 'price', input => TABLE(tpch.tiny.lineitem)));
> good | rmse
> true | 8000.0
SELECT round(prediction, -4) FROM TABLE(predict(model => 'price', input => TABLE(SELECT 50 AS quantity)));
> _col0
> 70000.0
DROP MODEL price;

-- An amount is not taken for thousands of classes.
CREATE MODEL price WITH (label = 'totalprice') AS SELECT shippriority, totalprice FROM tpch.tiny.orders;
> ERROR: Label 'totalprice' is a number with 14996 different values; add task = 'regression' to predict the amount, or task = 'classification' if each value is a class
CREATE MODEL price WITH (label = 'totalprice', model_type = 'regression') AS SELECT shippriority, totalprice FROM tpch.tiny.orders;
> ERROR: Unknown option 'model_type'; did you mean 'task'?


-- The answer says how each column is encoded, and what looks wrong.
-- verbose
CREATE MODEL price WITH (label = 'totalprice', task = 'classification', id = 'orderkey')
AS SELECT orderkey, custkey, shippriority, orderdate, nullif(orderstatus, 'F') AS status, IF(orderkey % 4 = 0, clerk) AS seldom,
          split(comment, ' ') AS words, totalprice
   FROM tpch.tiny.orders;
> column_name | type | role | encoding | inputs | null_share | other_share | warning
> orderkey | bigint | id | not an input | 0 | 0.0 | NULL | NULL
> custkey | bigint | feature | number, less 755.4 and divided by 434.8, and in 29 bins | 30 | 0.0 | NULL | It looks like a key but is read as a quantity; name it in embed, cast it to varchar, or make it the id
> shippriority | integer | feature | number, held at 0 | 1 | 0.0 | NULL | It has only one value, so nothing can be learned from it
> orderdate | date | feature | waves of the week, year | 4 | 0.0 | NULL | NULL
> status | varchar(1) | feature | one of 3 categories, with (other); NULL is flagged | 4 | 0.48693333333333333 | 0.0 | NULL
> seldom | varchar(15) | feature | a learned vector, of about 965 keys | 1 | 0.75 | NULL | Most rows are NULL
> words | array(varchar(79)) | feature | bag of 1927 terms, and (other) | 1929 | 0.0 | 0.0 | NULL
> totalprice | double | label | one of 14996 classes | 0 | 0.0 | NULL | There are fewer than 10 rows for each class
DROP MODEL price;

-- The risk falls from January to March, and is 20% again in June. A model must not carry the fall on.
CREATE TABLE flights AS
SELECT at, id % 7 AS gate, (id * 7919) % 100 < CASE month(at) WHEN 1 THEN 30 WHEN 3 THEN 10 ELSE 20 END AS late
FROM (SELECT 100 * a + b AS id, TIMESTAMP '2026-01-01 00:00' + (100 * a + b) * INTERVAL '13' MINUTE AS at
      FROM UNNEST(sequence(0, 199)) s(a), UNNEST(sequence(0, 99)) t(b));
> changed: 20000

-- verbose
CREATE MODEL bounded WITH (label = 'late') AS SELECT * FROM flights WHERE month(at) <= 3;
> column_name | type | role | encoding | inputs | null_share | other_share | warning
> at | timestamp(3) | feature | waves of the day, week | 4 | 0.0 | NULL | NULL
> gate | bigint | feature | number, less 2.999 and divided by 2, and in 7 bins | 8 | 0.0 | NULL | NULL
> late | boolean | label | one of 2 classes | 0 | 0.0 | NULL | NULL
-- verbose
CREATE MODEL trending WITH (label = 'late', extrapolate_dates = true) AS SELECT * FROM flights WHERE month(at) <= 3;
> column_name | type | role | encoding | inputs | null_share | other_share | warning
> at | timestamp(3) | feature | time line, and waves of the day, week, year | 7 | 0.0 | NULL | Later dates lie beyond all that were learned; check the model with a holdout of the latest dates
> gate | bigint | feature | number, less 2.999 and divided by 2, and in 7 bins | 8 | 0.0 | NULL | NULL
> late | boolean | label | one of 2 classes | 0 | 0.0 | NULL | NULL
-- quiet
TRAIN MODEL bounded FOR 500 ITERATIONS;
-- quiet
TRAIN MODEL trending FOR 500 ITERATIONS;
CREATE VIEW june AS SELECT * FROM flights WHERE month(at) = 6;
SELECT (SELECT round(avg(probabilities[2]), 1) FROM TABLE(predict(model => 'bounded', input => TABLE(june)))) AS bounded,
       (SELECT round(avg(probabilities[2]), 1) FROM TABLE(predict(model => 'trending', input => TABLE(june)))) AS trending;
> bounded | trending
> 0.2 | 0.0
DROP MODEL bounded;
DROP MODEL trending;

-- The initial weights can be chosen. He's have twice the variance of those that the last layer gets by default, at the base width.
CREATE MODEL usual WITH (label = 'late', hidden = ARRAY[2000], base_width = 2000) AS SELECT * FROM flights;
CREATE MODEL chosen WITH (label = 'late', hidden = ARRAY[2000], initial_weights = 'he') AS SELECT * FROM flights;
-- quiet
TRAIN MODEL usual TO VERSION 0;
-- quiet
TRAIN MODEL chosen TO VERSION 0;
SELECT (SELECT round(2000 * variance(w)) FROM usual.weights, UNNEST(flatten(to_array(block))) t(w) WHERE layer = 2) AS usual,
       (SELECT round(2000 * variance(w)) FROM chosen.weights, UNNEST(flatten(to_array(block))) t(w) WHERE layer = 2) AS chosen;
> usual | chosen
> 1.0 | 2.0
DROP MODEL usual;
DROP MODEL chosen;

-- A holdout can be a condition. Its rows are neither fitted nor trained on, and they are the ones that are scored.
CREATE MODEL timely WITH (label = 'late', holdout = 'month(at) = 6', validate_every = 10) AS SELECT * FROM flights;
-- quiet
TRAIN MODEL timely FOR 10 ITERATIONS;
SELECT rows_fitted = (SELECT count(*) FROM flights WHERE month(at) < 6) AS fitted,
       CAST(holdout_loss AS real) = (SELECT CAST(log_loss AS real) FROM TABLE(evaluate(model => 'timely', input => TABLE(june), version => 10))) AS scored
FROM system.models WHERE model = 'timely';
> fitted | scored
> true | true
DROP MODEL timely;

CREATE MODEL timely WITH (label = 'late', holdout = 'mnth(at) = 6') AS SELECT * FROM flights;
> ERROR: In the condition of option 'holdout': Function 'mnth' not registered
CREATE MODEL timely WITH (label = 'late', holdout = 'random() < 0.1') AS SELECT * FROM flights;
> ERROR: A model's query cannot call random(): training must be able to read the same rows again
