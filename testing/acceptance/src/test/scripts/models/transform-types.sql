-- TRANSFORM is computed in the types that the model's query had in training, whatever types are scored.
CREATE TABLE pairs AS
SELECT a, b, a / b > 0.5 AS y, code, CAST(IF(code = 0, 'a', 'ab') AS varchar(2)) AS tag, ARRAY[a] AS list, CAST(ROW(a, b) AS row(a double, b double)) AS pair
FROM (SELECT CAST(n % 97 + 1 AS double) AS a, CAST(n * 7 % 89 + 1 AS double) AS b, n % 3 AS code FROM TABLE(sequence(1, 5000)) t(n));
> changed: 5000
CREATE MODEL typed WITH (label = 'y', hidden = ARRAY[], learning_rate = 0.1)
TRANSFORM (a / b AS ratio, CAST(code AS varchar) AS kind, length(tag) AS letters, list[1] / 2 AS half, pair.a / pair.b AS again, y) AS SELECT * FROM pairs;
-- quiet
TRAIN MODEL typed TO VERSION 50;
CREATE VIEW as_trained AS SELECT probabilities FROM TABLE(predict('typed', TABLE(
    SELECT 9e0 AS a, 10e0 AS b, BIGINT '1' AS code, 'ab' AS tag, ARRAY[9e0] AS list, CAST(ROW(9, 10) AS row(a double, b double)) AS pair)));

SELECT probabilities = (TABLE as_trained) AS alike FROM TABLE(predict('typed', TABLE(
    SELECT 9 AS a, 10 AS b, 1e0 AS code, 'ab' AS tag, ARRAY[9] AS list, CAST(ROW(9, 10) AS row(a integer, b integer)) AS pair)));
> alike
> true

-- Longer text is not cut short, and a NULL has every type.
SELECT count(DISTINCT probabilities) AS different FROM TABLE(predict('typed', TABLE(
    SELECT NULL AS a, 10 AS b, 1 AS code, tag, ARRAY[9] AS list, NULL AS pair FROM (VALUES 'ab', 'abcdef') t(tag))));
> different
> 2

-- What the type cannot hold is refused, and so is another kind of value.
SELECT prediction FROM TABLE(predict('typed', TABLE(SELECT a, b, 1.5 AS code, tag, list, pair FROM pairs)));
> ERROR: The model reads column 'code' as bigint, and the input has a value that this type cannot hold
SELECT prediction FROM TABLE(predict('typed', TABLE(SELECT a, b, '01' AS code, tag, list, pair FROM pairs)));
> ERROR: The model's TRANSFORM needs other input: Column 'code' must be bigint, not varchar(2)
SELECT prediction FROM TABLE(predict('typed', TABLE(SELECT a, b, code, tag, list, CAST(pair AS row(b double, a double)) AS pair FROM pairs)));
> ERROR: The model's TRANSFORM needs other input: Column 'pair' must be row("a" double, "b" double), not row("b" double, "a" double)

-- The types are those of the version's own job, also when its table is gone.
DROP TABLE pairs;
SELECT probabilities = (TABLE as_trained) AS alike FROM TABLE(predict('typed', TABLE(
    SELECT 9 AS a, 10 AS b, 1 AS code, 'ab' AS tag, ARRAY[9] AS list, CAST(ROW(9, 10) AS row(a integer, b integer)) AS pair)));
> alike
> true
DROP MODEL typed;

-- Scoring could not tell which columns the star of a row stands for.
CREATE MODEL typed WITH (label = 'y') TRANSFORM ((ROW(10 * a + 5, b)).* AS (a, b), y) AS SELECT 1 AS a, 2 AS b, true AS y;
> ERROR: In TRANSFORM: A star may stand only for the query's columns; name each field of a row
