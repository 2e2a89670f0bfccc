CREATE TABLE crates AS
SELECT id, id % 2 = 0 AS lost,
    transform(sequence(1, 2 + id % 2), step -> CAST(ROW(DATE '2026-01-01' + step * INTERVAL '1' DAY, if(id % 10 + step > 1, 2e0 * step)) AS ROW(day date, heat double))) AS readings,
    repeat(REAL '1' * id, if(id = 7, 3, 2)) AS nearly_even, ARRAY[id, -id] AS even,
    format('crate of %s, sent by agent %d', ARRAY['fish', 'glass', 'tea'][1 + id % 3], id) AS remark,
    format('AB-%d X%d', id, id) AS code, format('the usual goods of kind %d', id % 20) AS kind, format('第%d批冷冻海鲜需要保持低温', id) AS chinese
FROM UNNEST(sequence(1, 600)) t(id);
> changed: 600

-- The values tell what each column is.
CREATE MODEL crated WITH (label = 'lost', id = 'id', hidden = ARRAY[4]) AS SELECT * FROM crates;
SELECT column_name, encoding, inputs, warning FROM crated.input_columns;
> column_name | encoding | inputs | warning
> id | not an input | 0 | NULL
> lost | one of 2 classes | 0 | NULL
> readings | series of 2 channels: its summaries, and its last 3 steps | 77 | NULL
> nearly_even | series of 1 channel: its summaries, and its last 3 steps | 32 | Nearly all its arrays have one length, but it is read as a series; if each position has a meaning of its own, make the others NULL
> even | vector of 2 numbers | 2 | NULL
> remark | free text: a learned vector for each of about 605 words | 1 | NULL
> code | a learned vector, of about 584 keys | 1 | Nearly every key occurs only once, so the model can only memorise them; leave it out, or make it the id
> kind | one of 21 categories, with (other) | 21 | NULL
> chinese | free text: a learned vector for each of about 611 words | 1 | NULL
SELECT column_name, category FROM crated.inputs WHERE column_name IN ('remark', 'code', 'chinese') ORDER BY position;
> column_name | category
> remark | (no words)
> code | (no key)
> chinese | (no words)
SELECT category, round(mean, 2) AS mean FROM crated.inputs WHERE column_name = 'readings' AND NOT regexp_like(category, 'step -([2-9]|1\d)') ORDER BY position;
> category | mean
> ln(steps) | 0.9
> day: last | 86400.0
> heat: last | 5.0
> day: mean | 86400.0
> heat: mean | 3.6
> day: min | 86400.0
> heat: min | 2.2
> day: max | 86400.0
> heat: max | 5.0
> day: deviation | 0.0
> heat: deviation | 1.22
> day: trend | 0.0
> heat: trend | 2.0
> day: gaps | 0.42
> heat: gaps | 0.05
> day: trend (null) | 0.0
> heat: trend (null) | 0.0
> day: step -1 | 86400.0
> heat: step -1 | 3.67
> day: step -1 (null) | 0.0
> heat: step -1 (null) | 0.0
> step -1 (present) | 0.0
-- quiet
TRAIN MODEL crated FOR 5 ITERATIONS;

-- Options overrule that.
CREATE OR REPLACE MODEL crated_otherwise WITH (label = 'lost', embed = ARRAY['remark'], text = ARRAY['code'], series = ARRAY['even'], max_steps = 1, hidden = ARRAY[])
AS SELECT remark, code, even, lost FROM crates;
SELECT column_name, encoding FROM crated_otherwise.input_columns;
> column_name | encoding
> remark | a learned vector, of about 596 keys
> code | free text: a learned vector for each of about 1182 words
> even | series of 1 channel: its summaries, and its last step
> lost | one of 2 classes
-- quiet
TRAIN MODEL crated_otherwise FOR 5 ITERATIONS;
-- Case, punctuation, repeats and the form of a letter make no other text.
SELECT count(DISTINCT embedding) AS vectors, max(embedding[1]) <> 0 AS learned
FROM TABLE(embeddings('crated_otherwise', 'code', TABLE(SELECT * FROM (VALUES 'AB-1 X1', ' x1, ab 1!', 'ＡＢ ab 1 X1') t(code))));
> vectors | learned
> 1 | true

-- A series alone is enough. One that is NULL is empty, and rows without names go by their positions.
CREATE OR REPLACE MODEL crated_otherwise WITH (label = 'lost', hidden = ARRAY[4]) AS SELECT readings, lost FROM crates;
-- quiet
TRAIN MODEL crated_otherwise FOR 5 ITERATIONS;
SELECT system.predict('crated_otherwise', CAST(ROW(NULL) AS ROW(readings array(row(day date, heat double))))) = system.predict('crated_otherwise', ROW(readings)) AS alike FROM (VALUES ARRAY[]) t(readings);
> alike
> true
SELECT count(DISTINCT risk) AS risks FROM (
    SELECT probabilities[2] AS risk FROM TABLE(predict('crated_otherwise', TABLE(SELECT ARRAY[ROW(DATE '2030-05-05', 2), ROW(DATE '2030-05-06', 4)] AS readings)))
    UNION ALL SELECT system.predict('crated_otherwise', ROW(readings)).probabilities[2] FROM crates WHERE id = 2);
> risks
> 1
SELECT count_if(is_finite(probabilities[2])) AS scored FROM TABLE(predict('crated_otherwise', TABLE(
    SELECT * FROM (VALUES ARRAY[], NULL, ARRAY[NULL], ARRAY[ROW(NULL, infinity())], ARRAY[ROW(DATE '9999-01-01', 1e308), ROW(DATE '0001-01-01', -1e308)],
        flatten(repeat(repeat(ROW(DATE '2026-01-01', 1e0), 1000), 100))) t(readings))));
> scored
> 6
SELECT abs(score - baseline - contributions['readings']) < 1e-6 AS adds_up FROM TABLE(explain_prediction('crated_otherwise', TABLE(SELECT readings FROM crates WHERE id = 1)));
> adds_up
> true

-- A vector whose lengths have begun to vary becomes a series, but a key or a category stays one.
ALTER MODEL crated REFIT AS SELECT id, lost, readings, slice(even, 1, 1 + id % 2) AS even, remark, remark || ' too' AS code, remark AS kind FROM crates;
> model | version | published | changes
> crated | 6 | false | [nearly_even: dropped, even: starts afresh, since it is derived in another way, code: starts afresh, since it is derived in another way, kind: starts afresh, since it is derived in another way, chinese: dropped, Not published, since it may not predict as the published version does; train it, or PUBLISH it]
SELECT column_name, encoding FROM crated.input_columns;
> column_name | encoding
> id | not an input
> lost | one of 2 classes
> readings | series of 2 channels: its summaries, and its last 3 steps
> even | series of 1 channel: its summaries, and its last 2 steps
> remark | free text: a learned vector for each of about 605 words
> code | a learned vector, of about 591 keys
> kind | one of 257 categories, with (other)

-- The published version cannot read the shorter arrays, and is still compared on the others.
CREATE TABLE sized AS SELECT id, lost, ARRAY[id % 2, 1] AS levels FROM crates;
> changed: 600
CREATE OR REPLACE MODEL crated WITH (label = 'lost', id = 'id', hidden = ARRAY[4], holdout = 0.3) AS TABLE sized;
-- quiet
TRAIN MODEL crated FOR 5 ITERATIONS;
UPDATE sized SET levels = slice(levels, 1, 1) WHERE id % 3 = 0;
> changed: 200
ALTER MODEL crated REFIT;
> model | version | published | changes
> crated | 6 | false | [levels: starts afresh, since it is encoded in another way, Not published, since it may not predict as the published version does; train it, or PUBLISH it]
-- quiet
TRAIN MODEL crated FOR 100 ITERATIONS;
SELECT published_version FROM system.models WHERE model = 'crated';
> published_version
> 106

-- What is refused
SELECT * FROM TABLE(predict('crated_otherwise', TABLE(SELECT ARRAY[CAST(ROW(1, current_date) AS ROW(heat double, day date))] AS readings)));
> ERROR: The model needs column 'readings' to be array(row("day" date, "heat" double)), as it was when the model was created, not array(row("heat" double, "day" date))
SELECT * FROM TABLE(predict('crated_otherwise', TABLE(SELECT ARRAY[1e0] AS readings)));
> ERROR: The model needs column 'readings' to be an array of rows with 2 numbers or times each, not array(double)
CREATE MODEL crated_bad WITH (label = 'lost') AS SELECT ARRAY[ROW(id, code)] AS events, lost FROM crates;
> ERROR: Column 'events' of type array(row(bigint, varchar)) cannot be a feature: the fields of a series must be numbers, booleans, dates or times
CREATE MODEL crated_bad WITH (label = 'lost', series = ARRAY['code']) AS SELECT code, lost FROM crates;
> ERROR: Column 'code' of type varchar cannot be a series: make it an array of numbers or of rows, or leave it out of the option series
CREATE MODEL crated_bad WITH (label = 'lost', series = ARRAY['even'], embed = ARRAY['even']) AS SELECT even, lost FROM crates;
> ERROR: Column 'even' is a series, so it must be a feature that is not embedded
CREATE MODEL crated_bad WITH (label = 'lost', text = ARRAY['id']) AS SELECT id, lost FROM crates;
> ERROR: Column 'id' of type bigint cannot be free text: cast it to varchar, or leave it out of the option text
CREATE MODEL crated_bad WITH (label = 'lost', text = ARRAY['code'], crosses = ARRAY[ARRAY['code', 'kind']]) AS SELECT code, kind, lost FROM crates;
> ERROR: Option 'text' names column 'code', which is no feature or is crossed
DROP MODEL crated;
DROP MODEL crated_otherwise;

-- Sentences without spaces are free text too. Names stay keys.
CREATE TABLE notes AS
SELECT id, id % 2 = 0 AS late, 'พัสดุ' || filler || if(id % 2 = 0, 'มาช้ามาก', 'มาตรงเวลา') AS thai,
    'にもつは' || translate(CAST(id AS varchar), '0123456789', 'かきくけこさしすせそ') || if(id % 2 = 0, 'おくれました', 'まにあいました') AS kana,
    'ヤマ' || translate(CAST(id AS varchar), '0123456789', 'カキクケコサシスセソ') AS name
FROM (SELECT id, translate(CAST(id AS varchar), '0123456789', 'กขคงจฉชซญด') AS filler FROM UNNEST(sequence(1, 600)) t(id));
> changed: 600
CREATE MODEL noted WITH (label = 'late', id = 'id', hidden = ARRAY[4]) AS SELECT * FROM notes;
SELECT column_name, encoding LIKE 'free text%' AS is_text FROM noted.input_columns WHERE inputs > 0;
> column_name | is_text
> thai | true
> kana | true
> name | false
