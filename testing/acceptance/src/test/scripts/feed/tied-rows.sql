-- A job reads its source with several queries. All of them must pick the same of some tied rows.
-- The even customers have two events on their last day, and each column would pick another of the two than its neighbour.
CREATE TABLE tied_events AS
SELECT c AS customer, 1 AS day, c % 3 + k * 10 AS price, c % 5 - k * 10 AS price2, c % 2 AS y
FROM UNNEST(sequence(1, 1000)) t(c), UNNEST(sequence(0, 1)) u(k) WHERE k = 0 OR c % 2 = 0;
> changed: 1500

CREATE MODEL tied_prices WITH (label = 'y', holdout = 0.1, batch_size = 10) AS
SELECT price, price2, y FROM (SELECT *, row_number() OVER (PARTITION BY customer ORDER BY day) n FROM tied_events) WHERE n = 1;
-- quiet
TRAIN MODEL tied_prices FOR 1 EPOCHS;
SELECT max(version) BETWEEN 85 AND 95 AS whole FROM tied_prices.versions;
> whole
> true
DROP MODEL tied_prices;

-- A column can have a name that the functions which read a source might use too, and can be selected twice.
CREATE TABLE tied_hashes (customer, day, hash, hash2, y) AS SELECT * FROM tied_events;
> changed: 1500
CREATE MODEL tied_names WITH (label = 'y', holdout = 0.1, batch_size = 10) AS
SELECT y, hash, hash2, hash AS again FROM (SELECT *, row_number() OVER (PARTITION BY customer ORDER BY day) n FROM tied_hashes) WHERE n = 1;
-- quiet
TRAIN MODEL tied_names FOR 1 EPOCHS;
SELECT max(version) BETWEEN 85 AND 95 AS whole FROM tied_names.versions;
> whole
> true
DROP MODEL tied_names;

-- A column that the table gains later is not read, and breaks no tie. So it may be of a type without an order.
CREATE MODEL tied_star WITH (label = 'y', holdout = 0.1, batch_size = 10) AS
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY customer ORDER BY day) n FROM tied_hashes) WHERE n = 1;
ALTER TABLE tied_hashes ADD COLUMN extra map(varchar, varchar);
-- quiet
TRAIN MODEL tied_star FOR 1 EPOCHS;
SELECT max(version) BETWEEN 85 AND 95 AS whole FROM tied_star.versions;
> whole
> true
DROP MODEL tied_star;

-- So it is with a source that is large enough to be considered for slices.
CREATE TABLE tied_many AS SELECT n % 1000 AS customer, 1 AS day, n / 1000 AS price, n % 2 AS y FROM TABLE(sequence(0, 1999999)) t(n);
> changed: 2000000
CREATE MODEL tied_star WITH (label = 'y', holdout = 0.1, batch_size = 10) AS
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY customer ORDER BY day) n FROM tied_many) WHERE n = 1;
ALTER TABLE tied_many ADD COLUMN extra map(varchar, varchar);
-- quiet
TRAIN MODEL tied_star FOR 1 EPOCHS;
SELECT max(version) BETWEEN 85 AND 95 AS whole FROM tied_star.versions;
> whole
> true
DROP MODEL tied_star;
DROP TABLE tied_many;

-- The commonest of very many values are counted by a query that uses only their column. The least amount goes with the products in z.
CREATE TABLE tied_products AS
SELECT c AS customer, 1 AS day, k AS amount, IF(k = 0, 'z', 'a') || CAST(IF(c <= 9000, c, 0) AS varchar) AS product, c % 2 AS y
FROM (SELECT a * 100 + b AS c FROM UNNEST(sequence(0, 199)) p(a), UNNEST(sequence(0, 99)) q(b)), UNNEST(sequence(0, 1)) u(k);
> changed: 40000
CREATE MODEL tied_vocabulary WITH (label = 'y', max_categories = 1) AS
SELECT amount, product, y FROM (SELECT *, row_number() OVER (PARTITION BY customer ORDER BY day) n FROM tied_products) WHERE n = 1;
SELECT min_by(category, position) AS commonest FROM tied_vocabulary.inputs WHERE column_name = 'product';
> commonest
> z0
DROP MODEL tied_vocabulary;

-- The optimizer picks out a row's field by itself, and numbers it after all that the query around the source has named.
CREATE TABLE tied_records AS SELECT customer, day, amount, CAST(ROW(product, amount) AS ROW(product varchar, k bigint)) AS r, y FROM tied_products;
> changed: 40000
CREATE MODEL tied_fields WITH (label = 'y', max_categories = 1) AS
SELECT e3, r.product, y FROM (SELECT *, row_number() OVER (PARTITION BY customer ORDER BY day) n FROM (
    SELECT *, amount * 2 AS e0, amount * 3 AS e1, amount * 4 AS e2, amount * 5 AS e3, amount * 6 AS e4, amount * 7 AS e5, amount * 8 AS e6,
        amount * 9 AS e7, amount * 10 AS e8, amount * 11 AS e9, amount * 12 AS e10, amount * 13 AS e11 FROM tied_records)) WHERE n = 1;
SELECT max(mean) FILTER (WHERE column_name = 'e3') AS mean, min_by(category, position) FILTER (WHERE column_name = 'product') AS commonest FROM tied_fields.inputs;
> mean | commonest
> 0.0 | z0
DROP MODEL tied_fields;

DROP TABLE tied_records;
DROP TABLE tied_events;
DROP TABLE tied_hashes;
DROP TABLE tied_products;

-- The order of a table's columns does not decide a tie, even if their names differ only in a number.
CREATE TABLE tied_forward AS SELECT * FROM (VALUES (0, 1, 2), (0, 2, 1)) t(k, x_1, x_2);
> changed: 2
CREATE TABLE tied_backward AS SELECT x_2, x_1, k FROM tied_forward;
> changed: 2
SET SESSION repeatable_results = true;
SELECT x_1, x_2 FROM tied_forward ORDER BY k LIMIT 1;
> x_1 | x_2
> 1 | 2
SELECT x_1, x_2 FROM tied_backward ORDER BY k LIMIT 1;
> x_1 | x_2
> 1 | 2
