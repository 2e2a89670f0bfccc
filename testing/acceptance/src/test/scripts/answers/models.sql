-- The cures hold in a model's source: a NULL in a list lets no NULL through, so the column has no share of them.
CREATE TABLE orders AS SELECT nullif(n % 4, 0) AS status, IF(n % 3 = 0, ARRAY[1, 2], ARRAY[1, 1]) AS items, n % 3 = 0 AS y FROM UNNEST(sequence(1, 1200)) t(n);
> changed: 1200
-- And in its TRANSFORM: array_except leaves an item once, so the number of kinds is not always two.
-- verbose
CREATE MODEL mended WITH (label = 'y', hidden = ARRAY[], learning_rate = 0.1)
TRANSFORM (CAST(status AS double) AS status, CAST(cardinality(array_except(items, ARRAY[])) AS double) AS kinds, y)
AS SELECT * FROM orders WHERE status IN (1, 2, NULL);
> column_name | type | role | encoding | inputs | null_share | other_share | warning
> status | double | feature | number, less 1.5 and divided by 0.5 | 1 | 0.0 | NULL | NULL
> kinds | double | feature | number, less 1.333 and divided by 0.4714 | 1 | 0.0 | NULL | NULL
> y | boolean | label | one of 2 classes | 0 | 0.0 | NULL | NULL
-- quiet
TRAIN MODEL mended TO VERSION 2;

-- That TRANSFORM also scores an item that comes twice like one that comes once.
SELECT count(DISTINCT probabilities) AS outcomes, count(DISTINCT probabilities) FILTER (WHERE NOT contains(items, 2)) AS of_one_kind
FROM TABLE(predict('mended', TABLE(SELECT BIGINT '1' AS status, items FROM (VALUES ARRAY[1], ARRAY[1, 1], ARRAY[1, 2]) t(items))));
> outcomes | of_one_kind
> 2 | 1
DROP MODEL mended;
