-- Every kind of query keeps its meaning when its tables are rebuilt with their columns in another order, without those
-- that it does not need, and with new ones that have the names of others.
CREATE TABLE stock AS SELECT * FROM (VALUES
  (1, 10, 'x', ROW(1 AS lat, 2 AS lon), ARRAY[ROW(3 AS sku, 4 AS qty)], JSON '{"w": 5}', JSON '6'),
  (2, 20, 'y', ROW(7 AS lat, 8 AS lon), ARRAY[ROW(9 AS sku, 10 AS qty)], JSON '{"w": 11}', JSON '12')) t (id, price, spare, place, parts, extra, amount);
> changed: 2
CREATE TABLE makers AS SELECT * FROM (VALUES (1, 'ann', 0), (2, 'bob', 0)) t (id, maker, spare);
> changed: 2
CREATE VIEW staged AS WITH source AS (SELECT *, price * 2 AS twice FROM stock), named AS (SELECT id, twice FROM source) SELECT * FROM named;
CREATE VIEW keyed AS SELECT id, price, maker FROM stock JOIN makers USING (id);
CREATE VIEW spelled AS SELECT weft.answers_views_bound.stock.id, answers_views_bound.stock.price, stock.extra.w, stock.amount.bigint() AS amount
  FROM weft.answers_views_bound.stock WHERE stock.place.lat > 0;
CREATE VIEW spelled_star AS SELECT DISTINCT id, maker FROM (SELECT makers.* FROM answers_views_bound.makers) ORDER BY id LIMIT 5;
CREATE VIEW rolled AS SELECT grouping(stock.id, answers_views_bound.stock.price) AS level, count(*) AS n
  FROM answers_views_bound.stock GROUP BY ROLLUP (stock.id, price);
CREATE VIEW listed AS SELECT a, b FROM makers m (a, b, c);
CREATE VIEW fields AS SELECT 0 AS lat, 0 AS lon UNION ALL SELECT s.place.* FROM stock s;
CREATE VIEW unnested AS SELECT id, u.a, u.b, n FROM stock CROSS JOIN UNNEST(parts) WITH ORDINALITY u (a, b, n);
CREATE VIEW sideways AS SELECT m.id, top FROM makers m, LATERAL (SELECT max(price) AS top FROM stock WHERE stock.id <= m.id AND maker > 'a');
CREATE VIEW outer_star AS SELECT one, two FROM (SELECT id, maker FROM makers) m, LATERAL (SELECT m.* AS (one, two));
CREATE VIEW counting AS WITH RECURSIVE steps (n) AS (SELECT min(id) FROM stock UNION ALL SELECT n + 1 FROM steps JOIN makers ON n = id) TABLE steps;
CREATE VIEW rising AS SELECT * FROM stock MATCH_RECOGNIZE (
  ORDER BY id MEASURES stock.price AS low, last(up.price) AS high PATTERN (stock up) DEFINE up AS price > prev(price));
CREATE VIEW turned AS SELECT * FROM makers PIVOT (sum(id) FOR maker IN ('ann' AS ann, 'bob' AS bob));
CREATE VIEW mapped AS SELECT transform(ARRAY[1], maker -> maker + price)[1] AS next FROM stock;
CREATE VIEW sorted AS SELECT -price AS id, id AS price FROM stock ORDER BY id LIMIT 1;
CREATE VIEW near AS SELECT m.id, price FROM makers m CROSS JOIN NEAREST (FROM stock s MATCH s.id <= m.id);
CREATE VIEW sampled AS SELECT count(*) AS n FROM stock TABLESAMPLE SYSTEM (100), makers FOR VERSION AS OF 1 TABLESAMPLE BERNOULLI (100);
CREATE VIEW trimmed AS SELECT e.id, maker FROM TABLE(exclude_columns(TABLE(SELECT * FROM makers WHERE id > 1), DESCRIPTOR(id))) , (VALUES 3) e (id);
CREATE VIEW "*/ odd" AS SELECT '*/ \/ /* written as:
/' AS "*/", id AS "select" FROM makers WHERE id = 1;
CREATE OR REPLACE TABLE stock AS SELECT 'new' AS maker, 0 AS twice, 0 AS n, 0 AS top, 0 AS a, amount, extra,
  transform(parts, p -> ROW(0 AS id, p.qty AS qty, p.sku AS sku)) AS parts, ROW(place.lon AS lon, 0 AS alt, place.lat AS lat) AS place, price, id FROM stock;
> changed: 2
ALTER TABLE makers SET PROPERTIES keep_versions = 9;
ALTER TABLE makers DROP COLUMN spare;
ALTER TABLE makers ADD COLUMN price integer FIRST;
ALTER TABLE makers ADD COLUMN n integer FIRST;
TABLE staged ORDER BY 1;
> id | twice
> 1 | 20
> 2 | 40
TABLE keyed ORDER BY 1;
> id | price | maker
> 1 | 10 | ann
> 2 | 20 | bob
TABLE spelled ORDER BY 1;
> id | price | w | amount
> 1 | 10 | [5] | 6
> 2 | 20 | [11] | 12
TABLE spelled_star ORDER BY 1;
> id | maker
> 1 | ann
> 2 | bob
TABLE rolled ORDER BY 1;
> level | n
> 0 | 1
> 0 | 1
> 1 | 1
> 1 | 1
> 3 | 2
TABLE listed ORDER BY 1;
> a | b
> 1 | ann
> 2 | bob
TABLE fields ORDER BY 1;
> lat | lon
> 0 | 0
> 1 | 2
> 7 | 8
TABLE unnested ORDER BY 1;
> id | a | b | n
> 1 | 3 | 4 | 1
> 2 | 9 | 10 | 1
TABLE sideways ORDER BY 1;
> id | top
> 1 | 10
> 2 | 20
TABLE outer_star ORDER BY 1;
> one | two
> 1 | ann
> 2 | bob
TABLE counting ORDER BY 1;
> n
> 1
> 2
> 3
TABLE rising;
> low | high
> 10 | 20
TABLE turned;
> ANN | BOB
> 1 | 2
TABLE mapped ORDER BY 1;
> next
> 11
> 21
TABLE sorted;
> id | price
> -20 | 2
TABLE near ORDER BY 1;
> id | price
> 1 | 10
> 2 | 20
TABLE sampled;
> n
> 4
TABLE trimmed;
> id | maker
> 3 | bob
TABLE "*/ odd";
> */ | select
> */ \/ /* written as:
> / | 1

-- A view is shown as it was written.
SHOW CREATE VIEW keyed;
> Create View
> CREATE VIEW weft.answers_views_bound.keyed SECURITY DEFINER AS
> SELECT
>   id
> , price
> , maker
> FROM
>   (stock
> INNER JOIN makers USING (id))
SELECT view_definition FROM information_schema.views WHERE table_schema = current_schema AND table_name = '*/ odd';
> view_definition
> SELECT
>   '*/ \/ /* written as:
> /' "*/"
> , id "select"
> FROM
>   makers
> WHERE (id = 1)
>

-- A view is stale only while a column that it needs is away.
ALTER TABLE makers RENAME COLUMN maker TO brand;
TABLE keyed;
> ERROR: line 1:1: View 'weft.answers_views_bound.keyed' is stale: Column 'weft.answers_views_bound.makers.maker' cannot be resolved; replace the view
ALTER TABLE makers RENAME COLUMN brand TO maker;
TABLE keyed ORDER BY 1;
> id | price | maker
> 1 | 10 | ann
> 2 | 20 | bob

-- A hidden column stays out of a star, though the view names it.
CREATE VIEW numbered AS SELECT DISTINCT * FROM (SELECT * FROM tpch.tiny.region WHERE row_number = 1) r (id, name, remark) WHERE remark <> '';
SELECT id, name FROM numbered;
> id | name
> 1 | AMERICA

-- The columns of a query TABLE can be named with their table, also outside its brackets.
CREATE TABLE pairs AS SELECT * FROM (VALUES (1, 20), (2, 10)) t (x, y);
> changed: 2
CREATE VIEW least AS TABLE answers_views_bound.pairs ORDER BY answers_views_bound.pairs.y LIMIT 1;
CREATE VIEW bracketed AS ((TABLE pairs) ORDER BY pairs.y LIMIT 1) ORDER BY pairs.x LIMIT 1;
CREATE VIEW outside AS SELECT pairs.y, pairs.* AS (a, b) FROM ((TABLE answers_views_bound.pairs) ORDER BY pairs.y LIMIT 1);
CREATE VIEW beside AS SELECT pairs.y, o.x FROM (TABLE pairs) o, LATERAL (TABLE pairs) WHERE pairs.x = o.x + 1;
CREATE VIEW united AS (TABLE pairs) UNION (TABLE answers_views_bound.pairs ORDER BY pairs.y LIMIT 1) EXCEPT VALUES (1, 20);
CREATE VIEW handed AS SELECT * FROM TABLE(exclude_columns(TABLE(TABLE pairs ORDER BY pairs.y LIMIT 1), DESCRIPTOR(x)));
CREATE VIEW unions AS TABLE pairs UNION VALUES (3, 5) EXCEPT VALUES (1, 20) ORDER BY pairs.y LIMIT 1;
CREATE VIEW named AS SELECT pairs.y FROM ((TABLE answers_views_bound.pairs) INTERSECT VALUES (1, 20));
CREATE OR REPLACE TABLE pairs AS SELECT 0 AS z, y, x FROM pairs;
> changed: 2
SELECT * FROM least, bracketed, outside, beside, united, handed;
> x | y | x | y | y | A | B | y | x | x | y | y
> 2 | 10 | 2 | 10 | 10 | 2 | 10 | 10 | 1 | 2 | 10 | 10
SELECT * FROM unions, named;
> x | y | y
> 3 | 5 | 20
