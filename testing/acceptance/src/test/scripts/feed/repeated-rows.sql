-- Sources as real tables are: rows that repeat heavily, small whole numbers, and no id.

-- Vectors of counts often share a hash, as [0, 16, 4, 2] and [1, 16, 4, 11] do. These are 9,826 different ones, 224 times each,
-- which is enough rows for the copies to be counted and dealt in groups.
CREATE VIEW counts AS
SELECT n, CAST(ARRAY[n % 2, n / 2 % 17, n / 34 % 17, n / 578 % 17] AS array(real)) AS x, n / 2 % 17 > 7 AS y FROM TABLE(sequence(0, 2201023)) t(n);
CREATE TABLE upwards AS SELECT x, y FROM counts;
> changed: 2201024
CREATE TABLE downwards AS SELECT x, y FROM counts ORDER BY n DESC LIMIT 3000000;
> changed: 2201024

CREATE MODEL repeated_pass WITH (label = 'y', standardize = false, batch_size = 9826) AS SELECT * FROM upwards USING RECURSIVE
    seen[0] AS (zero_blocks(1, 1)), seen[i:1...] AS (seen[i-1] + total(columns(features[i], 1, 1) * columns(features[i], 4, 1)));
-- quiet
TRAIN MODEL repeated_pass TO VERSION 224;
SELECT CAST(total(block) AS bigint) AS in_a_pass, (SELECT sum(CAST(x[1] * x[4] AS bigint)) FROM upwards) AS in_the_table FROM repeated_pass.seen;
> in_a_pass | in_the_table
> 8804096 | 8804096
DROP MODEL repeated_pass;

CREATE MODEL repeated_up WITH (label = 'y', hidden = ARRAY[8]) AS SELECT * FROM upwards;
CREATE MODEL repeated_down WITH (label = 'y', hidden = ARRAY[8]) AS SELECT * FROM downwards;
-- quiet
TRAIN MODEL repeated_up TO VERSION 50;
-- quiet
TRAIN MODEL repeated_down TO VERSION 50 WITH (nodes = 2);
SELECT count(*) AS alike FROM repeated_up.versions JOIN repeated_down.versions USING (version, fingerprint) WHERE version = 50;
> alike
> 1
DROP MODEL repeated_up;
DROP MODEL repeated_down;
DROP TABLE upwards;
DROP TABLE downwards;

-- Copies are numbered among the same rows, and not among those that share a hash. Neither their order matters, nor that of a map's
-- entries, nor whether a vector is stored or computed.
CREATE VIEW thrice AS SELECT n, x, x[4] > 7 AS y FROM counts WHERE n < 25000;
CREATE TABLE thrice_upwards AS SELECT x, MAP(ARRAY['a', 'b'], ARRAY[1, 2]) AS bag, y FROM thrice;
> changed: 25000
CREATE MODEL repeated_stored WITH (label = 'y', hidden = ARRAY[8], holdout = 0.3, holdout_rows = 2000) AS TABLE thrice_upwards;
CREATE MODEL repeated_computed WITH (label = 'y', hidden = ARRAY[8], holdout = 0.3, holdout_rows = 2000)
AS SELECT x, IF(n < 10000, MAP(ARRAY['a', 'b'], ARRAY[1, 2]), MAP(ARRAY['b', 'a'], ARRAY[2, 1])) AS bag, y FROM (TABLE thrice ORDER BY n DESC LIMIT 30000);
-- quiet
TRAIN MODEL repeated_stored TO VERSION 20;
-- quiet
TRAIN MODEL repeated_computed TO VERSION 20;
SELECT count(*) AS alike FROM repeated_stored.versions JOIN repeated_computed.versions USING (version, fingerprint, holdout_loss) WHERE version = 20;
> alike
> 1
DROP MODEL repeated_stored;
DROP MODEL repeated_computed;

-- Each held-out row is scored as itself, and so is each row of the sample of feature_importance.
CREATE TABLE few AS SELECT n, x, x[4] > 7 AS y FROM counts WHERE n < 9826;
> changed: 9826
CREATE MODEL repeated_few WITH (label = 'y', hidden = ARRAY[8], holdout = 'n / 34 % 17 < 6') TRANSFORM (x, y) AS SELECT * FROM few;
-- quiet
TRAIN MODEL repeated_few TO VERSION 20;
CREATE VIEW held_out AS SELECT * FROM few WHERE n / 34 % 17 < 6;
SELECT CAST(log_loss AS real) = (SELECT CAST(holdout_loss AS real) FROM repeated_few.versions WHERE version = 20) AS as_the_holdout,
    abs(log_loss - (SELECT loss FROM TABLE(feature_importance('repeated_few', TABLE(held_out), 20)))) < 1e-12 AS as_the_importance
FROM TABLE(evaluate('repeated_few', TABLE(held_out), 20));
> as_the_holdout | as_the_importance
> true | true
DROP MODEL repeated_few;

-- A share divides the copies of a row. Each of ten carriers is late in 30% of its shipments, which makes a loss of 0.61.
CREATE TABLE shipments AS
SELECT n, 'carrier ' || CAST(n % 10 AS varchar) AS carrier, MAP(ARRAY['kg'], ARRAY[1e0]) AS load, n / 10 % 10 < 3 AS late FROM TABLE(sequence(0, 199999)) t(n);
> changed: 200000
CREATE MODEL repeated_share WITH (label = 'late', batch_size = 2048, holdout = 0.1, learning_rate = 0.003) AS SELECT carrier, load, late FROM shipments;
CREATE MODEL repeated_whole WITH (label = 'late', batch_size = 2048, holdout = 0.1, learning_rate = 0.003, holdout_rows = 0, validate_every = 200)
AS SELECT carrier, load, late FROM shipments WHERE n % 3 = 0 UNION ALL SELECT carrier, load, late FROM shipments WHERE n % 3 > 0;
-- quiet
TRAIN MODEL repeated_share TO VERSION 200;
-- quiet
TRAIN MODEL repeated_whole TO VERSION 200;
SELECT bool_and(abs(probabilities[2] - 0.3) < 0.05) AS every_risk_is_right FROM TABLE(predict('repeated_share', TABLE(SELECT DISTINCT carrier, load FROM shipments), 200));
> every_risk_is_right
> true
SELECT abs(a.holdout_loss - 0.61) < 0.02 AS sampled, abs(b.holdout_loss - 0.61) < 0.02 AS whole
FROM repeated_share.versions a JOIN repeated_whole.versions b USING (version, fingerprint) WHERE version = 200;
> sampled | whole
> true | true
DROP MODEL repeated_share;
DROP MODEL repeated_whole;

-- One row is nine tenths of these. It counts for that much among the held-out rows, and in feature_importance.
CREATE TABLE claims AS SELECT n, IF(n % 10 = 0, 2 + sin(n), 0) AS claim, n % 20 = 0 AS late, IF(n % 20 = 0, 5, 1) AS trust FROM TABLE(sequence(0, 299999)) t(n);
> changed: 300000
CREATE MODEL repeated_claims WITH (label = 'late', learning_rate = 0.01, holdout = 'n < 200000', sample_weight = 'trust')
TRANSFORM (claim, late, trust) AS SELECT * FROM claims;
-- quiet
TRAIN MODEL repeated_claims TO VERSION 100;
SELECT abs(holdout_loss / log_loss - 1) < 0.25 AS held_out_fairly, abs(f.loss / log_loss - 1) < 0.1 AS sampled_fairly, importance > 0.1 AS matters
FROM TABLE(evaluate('repeated_claims', TABLE(claims))), TABLE(feature_importance('repeated_claims', TABLE(claims))) f, repeated_claims.versions WHERE version = 100;
> held_out_fairly | sampled_fairly | matters
> true | true | true
-- Rows without weight show no importance, and no rows make no partition.
SELECT count(*) AS measured FROM TABLE(feature_importance('repeated_claims', TABLE(SELECT claim, late, 0 AS trust FROM claims WHERE n < 50)));
> measured
> 0
SELECT count(*) AS partitions FROM TABLE(evaluate('repeated_claims', TABLE(SELECT * FROM claims WHERE sin(n) > 1) PARTITION BY late));
> partitions
> 0
SELECT count(*) AS partitions FROM TABLE(evaluate('repeated_claims', TABLE(SELECT * FROM claims WHERE n < 50) PARTITION BY late));
> partitions
> 2
DROP MODEL repeated_claims;

-- A label that is not a number counts as NULL.
CREATE VIEW gaps AS SELECT n % 7 AS x, CASE n % 10 WHEN 0 THEN nan() WHEN 1 THEN infinity() ELSE n % 2 END AS y FROM TABLE(sequence(1, 1000)) t(n);
CREATE MODEL repeated_gaps WITH (label = 'y') AS SELECT * FROM gaps;
-- quiet
TRAIN MODEL repeated_gaps TO VERSION 1;
SELECT outputs, rows_skipped FROM system.models WHERE model = 'repeated_gaps';
> outputs | rows_skipped
> 2 | 200
SELECT row_count, skipped_rows, unknown_labels FROM TABLE(evaluate('repeated_gaps', TABLE(gaps)));
> row_count | skipped_rows | unknown_labels
> 800 | 200 | 0
DROP MODEL repeated_gaps;

-- A feature without a name is found by its position, so the input may have no other such column.
CREATE MODEL repeated_unnamed WITH (label = 'late') AS SELECT claim * 2, n + 1, late FROM claims;
-- quiet
TRAIN MODEL repeated_unnamed TO VERSION 1;
SELECT count(*) AS scored FROM TABLE(predict('repeated_unnamed', TABLE(SELECT claim * 2, n + 1, n FROM claims WHERE n < 5)));
> scored
> 5
SELECT count(*) AS scored FROM TABLE(predict('repeated_unnamed', TABLE(SELECT n * 5, claim * 2, n + 1 FROM claims WHERE n < 5)));
> ERROR: The model finds its unnamed columns by their positions, and column 3 of the input is none of them; give it a name, with AS
DROP MODEL repeated_unnamed;

-- The copies of a row are numbered also if one of its columns has no name.
CREATE MODEL repeated_nameless WITH (label = 'late', holdout = 0.3) AS SELECT n % 7, late FROM claims WHERE n < 1000;
-- quiet
TRAIN MODEL repeated_nameless TO VERSION 1;
SELECT holdout_loss > 0 AS judged FROM repeated_nameless.versions WHERE version = 1;
> judged
> true
DROP MODEL repeated_nameless;

-- So they are if its columns have the names that the numbering would give to its own.
CREATE MODEL repeated_dollars WITH (label = 'late', holdout = 0.3) AS
SELECT n % 2 AS "$hash", n % 3 AS "$DIGEST", n % 5 AS "$copy", n % 7 AS "$copy$", late FROM claims WHERE n < 1000;
CREATE MODEL repeated_letters WITH (label = 'late', holdout = 0.3) AS
SELECT n % 2 AS a, n % 3 AS b, n % 5 AS c, n % 7 AS d, late FROM claims WHERE n < 1000;
-- quiet
TRAIN MODEL repeated_dollars TO VERSION 1;
-- quiet
TRAIN MODEL repeated_letters TO VERSION 1;
SELECT d.holdout_loss = l.holdout_loss AS alike FROM repeated_dollars.versions d JOIN repeated_letters.versions l USING (version) WHERE version = 1;
> alike
> true
DROP MODEL repeated_dollars;
DROP MODEL repeated_letters;
