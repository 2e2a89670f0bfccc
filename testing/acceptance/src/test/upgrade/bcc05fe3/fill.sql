-- What this release and those before added, after the statements that all releases were given.
CREATE MODEL keyed WITH (
    label = 'label', embed = ARRAY['branch'], embedding_size = 4, hidden = ARRAY[8, 16, 8], residual = true, precision = 'mixed',
    optimizer = 'adamw', clip_norm = 1, warmup_iterations = 4, batch_size = 32, seed = 2, keep_versions = 1, keep_jobs = 1)
AS SELECT signal, branch, label FROM examples;
TRAIN MODEL keyed TO VERSION 6;
ALTER MODEL keyed SET TAG audit TO VERSION 6;
TRAIN MODEL keyed TO VERSION 12;
CREATE MODEL trial CLONE keyed WITH (learning_rate = 0.0003);
ALTER MODEL keyed RESTORE VERSION 6;

-- Without an id, the sides of this holdout and the order of the rows follow from the rows' hashes.
CREATE MODEL nameless WITH (label = 'label', hidden = ARRAY[8], holdout = 0.25, validate_every = 10, provisional_update = true, batch_size = 32)
AS SELECT signal, x1, branch, label FROM examples;
TRAIN MODEL nameless TO VERSION 10;

-- Every kind of input, with columns that never varied, and rows that repeat under a holdout without an id.
CREATE TABLE kinds AS
SELECT id, x1, 2026 AS year, CAST(NULL AS double) AS toll, IF(id % 7 = 0, NULL, x2) AS gaps, branch, CAST(branch AS char(3)) AS padded, day,
    TIMESTAMP '2026-01-01 00:00:00' + INTERVAL '37' MINUTE * id AS moment, words, MAP(words, ARRAY[x1 * 5e4, 2e0]) AS amounts, id % 2 = 0 AS even,
    CAST(id % 300 AS varchar) AS customer, 1 + id % 3 AS weight, label, 1.7e9 + 100 * x2 AS seconds
FROM examples;
CREATE VIEW kinds_view AS SELECT * FROM kinds;
CREATE MODEL awkward WITH (label = 'label', id = 'id', sample_weight = 'weight', embed = ARRAY['customer'], hidden = ARRAY[8], batch_size = 32, holdout = 0.2)
AS SELECT id, x1, year, toll, gaps, branch, padded, day, moment, words, amounts, even, customer, weight, label FROM kinds_view;
TRAIN MODEL awkward TO VERSION 40;
CREATE MODEL clock WITH (label = 'seconds', task = 'regression', hidden = ARRAY[8], batch_size = 32) AS SELECT gaps, amounts, seconds FROM kinds;
TRAIN MODEL clock TO VERSION 10;
CREATE MODEL repeated WITH (label = 'label', optimizer = 'adam', hidden = ARRAY[8], batch_size = 32, holdout = 0.25) AS SELECT branch, even, label FROM kinds;
TRAIN MODEL repeated TO VERSION 10;

-- The second job of this model is withheld.
CREATE TABLE nights AS SELECT id, x1, 100 + 20 * x1 AS y FROM examples;
CREATE MODEL withheld WITH (label = 'y', task = 'regression', id = 'id', hidden = ARRAY[8], learning_rate = 0.02, batch_size = 32, holdout = 0.2)
AS SELECT * FROM nights;
TRAIN MODEL withheld TO VERSION 60;
UPDATE nights SET y = -y;
TRAIN MODEL withheld TO VERSION 120;

-- A model that was widened and then refitted to a view, one of 8-bit products, and the winner of a search.
CREATE MODEL grown WITH (label = 'label', id = 'id', hidden = ARRAY[8], batch_size = 32, holdout = 0.2) AS SELECT id, x1, branch, label FROM examples;
TRAIN MODEL grown TO VERSION 20;
ALTER MODEL grown SET TAG narrow TO VERSION 20;
ALTER MODEL grown SET (hidden = ARRAY[16]);
ALTER MODEL grown REFIT AS SELECT id, x1, branch, gaps, label FROM kinds_view;
TRAIN MODEL grown TO VERSION 30;
CREATE MODEL rounded WITH (label = 'label', hidden = ARRAY[64, 64], precision = 'int8', batch_size = 32, keep_versions = 1) AS SELECT signal, label FROM examples;
TRAIN MODEL rounded TO VERSION 4;
CREATE MODEL searched WITH (label = 'label', id = 'id', hidden = ARRAY[8], batch_size = 32, holdout = 0.2) AS SELECT id, signal, label FROM examples;
TRAIN MODEL searched FOR 20 ITERATIONS SEARCH (learning_rate = ARRAY[0.003, 0.01]) WITH (trials = 2);

-- A table with a layout, a widened column and more versions than its record lists, and one that was dropped.
CREATE TABLE diary (id integer, day date) WITH (bucketed_by = ARRAY['id'], bucket_count = 2);
INSERT INTO diary VALUES (1, DATE '2026-01-01');
INSERT INTO diary VALUES (2, DATE '2026-01-01');
INSERT INTO diary VALUES (3, DATE '2026-01-01');
ALTER TABLE diary ALTER COLUMN id SET DATA TYPE bigint;
CREATE TABLE mistake AS SELECT id, x1 FROM examples;
DELETE FROM mistake WHERE id >= 100;
DROP TABLE mistake;

-- Casts that cut the text of a time.
CREATE TABLE days WITH (bucketed_by = ARRAY['day'], bucket_count = 4) AS SELECT id, CAST(moment AS varchar(10)) AS day, ARRAY[CAST(moment AS varchar(7))] AS months FROM kinds;
CREATE MODEL daily WITH (label = 'label', hidden = ARRAY[8], batch_size = 32)
TRANSFORM (CAST(date_trunc('day', moment) AS varchar(10)) AS day, 'at ' || CAST(date_trunc('week', moment) AS varchar(7)) AS week,
  CAST(CAST(date_trunc('month', moment) AS varchar(7)) AS varchar(12)) AS month, CAST(ARRAY[date_trunc('week', moment)] AS array(varchar(7))) AS weeks,
  CAST(CAST(CAST(CAST(day(moment) % 4 AS varchar) || '  x' AS char(8)) AS char(3)) AS varchar) AS code, label)
AS SELECT moment, label FROM kinds;
TRAIN MODEL daily TO VERSION 10;

-- Views whose sources have gained columns since, and one that runs as its reader.
CREATE TABLE parcels AS SELECT id, x1, branch FROM examples WHERE id < 50;
CREATE TABLE depots AS SELECT DISTINCT branch, 'depot ' || branch AS name FROM examples;
CREATE VIEW all_parcels AS SELECT * FROM parcels;
CREATE VIEW routed AS SELECT * FROM parcels JOIN depots USING (branch) WHERE x1 > 0;
CREATE VIEW named SECURITY INVOKER AS SELECT id, name FROM parcels p, depots d WHERE p.branch = d.branch;
ALTER TABLE parcels ADD COLUMN name varchar;
ALTER TABLE depots ADD COLUMN x1 double;

-- Weighted rows under the default recipe, and a derived column that has its raw column's name.
CREATE MODEL weighed WITH (label = 'x1', task = 'regression', sample_weight = 'weight', batch_size = 32) AS SELECT gaps, branch, weight, x1 FROM kinds;
TRAIN MODEL weighed TO VERSION 10;
CREATE MODEL derived WITH (label = 'label', hidden = ARRAY[8], batch_size = 32)
TRANSFORM (ln(1 + abs(x1)) AS x1, label) AS SELECT x1, label FROM examples;
TRAIN MODEL derived TO VERSION 10;

-- Records of deleted rows, in several layers, over sorted files with Bloom filters.
CREATE TABLE corrected WITH (sorted_by = ARRAY['id'], bloom_filter_columns = ARRAY['branch']) AS SELECT id, x1, branch FROM examples WHERE id < 300;
INSERT INTO corrected SELECT id, x1, branch FROM examples WHERE id >= 300;
DELETE FROM corrected WHERE id % 97 = 0;
UPDATE corrected SET x1 = 0 WHERE id IN (5, 405);
INSERT INTO corrected VALUES (1000, 1, 'late');
DELETE FROM corrected WHERE id = 7;

-- A series, free text, and a rare label.
CREATE TABLE logged AS
SELECT id, transform(sequence(0, id % 5), k -> CAST(ROW(x1 + k, k % 2 = 0) AS ROW(heat real, open boolean))) AS readings,
    format('parcel %s left depot %s in state %s', id, branch, label) AS remark, label
FROM examples;
CREATE MODEL worded WITH (label = 'label', id = 'id', text = ARRAY['remark'], hidden = ARRAY[8], batch_size = 32, holdout = 0.2) AS SELECT * FROM logged;
TRAIN MODEL worded TO VERSION 10;
CREATE TABLE claims AS SELECT id, x1, x2, x1 > 2.8 AS claimed FROM TABLE(generate_examples(rows => 6000, inputs => 4, classes => 2, seed => 4));
CREATE MODEL rare WITH (label = 'claimed', id = 'id', hidden = ARRAY[8], batch_size = 32, holdout = 0.2) AS SELECT * FROM claims;
TRAIN MODEL rare TO VERSION 20;

-- A schema of a role, a view that was handed over, and one that goes by its reader's roles.
CREATE SCHEMA lab AUTHORIZATION ROLE analysts;
CREATE TABLE lab.notes AS SELECT id, IF(id % 2 = 0, 'analysts', 'clerks') AS team FROM examples WHERE id < 10;
CREATE VIEW lab.ours AS SELECT id FROM lab.notes WHERE contains(current_groups(), team);
GRANT SELECT ON lab.ours TO analysts;
CREATE VIEW lab.total AS SELECT count(*) AS n FROM lab.notes;
ALTER VIEW lab.total SET AUTHORIZATION analysts;

-- A view that takes a stored row's field by its place.
CREATE VIEW first_heats AS SELECT id, readings[1][1] AS heat FROM logged;
