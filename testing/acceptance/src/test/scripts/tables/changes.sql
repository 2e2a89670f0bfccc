-- DELETE, UPDATE and MERGE, and the versions that they leave.
CREATE TABLE stock WITH (keep_versions = 3) AS SELECT * FROM (VALUES (1, 'nut', 10), (2, 'bolt', 20), (3, 'gear', NULL)) t(id, part, amount);
> changed: 3
INSERT INTO stock VALUES (4, 'axle', 40);
> changed: 1
DELETE FROM stock WHERE amount = 20;
> changed: 1
DELETE FROM stock WHERE id = 99;
UPDATE stock SET amount = coalesce(amount, 0) + 1 WHERE id > 1;
> changed: 2
SELECT * FROM stock ORDER BY id;
> id | part | amount
> 1 | nut | 10
> 3 | gear | 1
> 4 | axle | 41
MERGE INTO stock USING (VALUES (1, 0), (3, 5), (5, 50)) new(id, amount) ON stock.id = new.id
WHEN MATCHED AND new.amount = 0 THEN DELETE
WHEN MATCHED THEN UPDATE SET amount = stock.amount + new.amount
WHEN NOT MATCHED THEN INSERT VALUES (new.id, 'new', new.amount);
> changed: 3
SELECT * FROM stock ORDER BY id;
> id | part | amount
> 3 | gear | 6
> 4 | axle | 41
> 5 | new | 50

SELECT version, operation, row_count FROM "stock$versions" ORDER BY version;
> version | operation | row_count
> 3 | CHANGE | 3
> 4 | CHANGE | 3
> 5 | CHANGE | 3
SELECT id, old.amount AS before, stock.amount AS after FROM stock FOR VERSION AS OF 3 old FULL JOIN stock USING (id) ORDER BY id;
> id | before | after
> 1 | 10 | NULL
> 3 | NULL | 6
> 4 | 40 | 41
> 5 | NULL | 50
SELECT * FROM stock FOR VERSION AS OF 2;
> ERROR: Table 'tables_changes.stock' has no version 2; it keeps versions 3 to 5
SELECT * FROM stock FOR TIMESTAMP AS OF TIMESTAMP '2020-01-01 00:00:00 UTC';
> ERROR: Table 'tables_changes.stock' has no version of that time; "stock$versions" lists those that it keeps
DELETE FROM "stock$versions";
> ERROR: Table 'tables_changes.stock$versions' is read-only

-- A mistake is undone by replacing the table with an earlier version of itself.
DELETE FROM stock;
> changed: 3
SELECT count(*) FROM stock;
> _col0
> 0
CREATE OR REPLACE TABLE stock AS SELECT * FROM stock FOR VERSION AS OF 5;
> changed: 3
SELECT count(*) FROM stock;
> _col0
> 3
ALTER TABLE stock SET PROPERTIES keep_versions = 1;
SELECT version, operation, row_count FROM "stock$versions" ORDER BY version;
> version | operation | row_count
> 7 | REPLACE | 3
TRUNCATE TABLE stock;
SELECT count(*) FROM stock;
> _col0
> 0

-- Rows move between partitions and buckets, and stay findable.
CREATE TABLE orders WITH (partitioned_by = ARRAY['orderstatus'], bucketed_by = ARRAY['custkey'], bucket_count = 4) AS SELECT * FROM tpch.tiny.orders;
> changed: 15000
SELECT count(*) AS files, count(DISTINCT bucket) AS buckets, sum(row_count) AS total FROM "orders$files";
> files | buckets | total
> 12 | 4 | 15000
UPDATE orders SET orderstatus = 'Z', custkey = NULL WHERE custkey = 370;
> changed: 24
DELETE FROM orders WHERE orderstatus = 'P';
> changed: 363
DELETE FROM orders WHERE custkey IN (SELECT custkey FROM tpch.tiny.customer WHERE nationkey = 3);
> changed: 759
SELECT orderstatus, count(*) FROM orders WHERE custkey IS NULL OR custkey = 370 GROUP BY 1;
> orderstatus | _col1
> Z | 24
SELECT (SELECT checksum(ROW(orderkey, custkey, comment)) FROM orders WHERE orderstatus <> 'Z') = checksum(ROW(orderkey, custkey, comment)) AS same
FROM tpch.tiny.orders
WHERE custkey <> 370 AND orderstatus <> 'P' AND custkey NOT IN (SELECT custkey FROM tpch.tiny.customer WHERE nationkey = 3);
> same
> true
ALTER TABLE orders DROP COLUMN custkey;
> ERROR: Column 'custkey' partitions or buckets the table, so it cannot be dropped

-- Files of several row groups, of which a change skips some.
CREATE TABLE numbers AS SELECT a * 1000 + b AS n, 0 AS hits FROM UNNEST(sequence(0, 399)) s(a), UNNEST(sequence(0, 999)) t(b);
> changed: 400000
UPDATE numbers SET hits = 1 WHERE n IN (5, 300000, 399999);
> changed: 3
DELETE FROM numbers WHERE n >= 200000 AND n % 2 = 1;
> changed: 100000
SELECT count(*), sum(n), array_agg(n ORDER BY n) FILTER (WHERE hits = 1) FROM numbers;
> _col0 | _col1 | _col2
> 300000 | 49999800000 | [5, 300000]

-- The optimizer's statistics.
CREATE TABLE nation AS SELECT nationkey, name, nullif(regionkey, 0) AS regionkey FROM tpch.tiny.nation;
> changed: 25
SHOW STATS FOR nation;
> column_name | data_size | distinct_values_count | nulls_fraction | row_count | low_value | high_value
> nationkey | NULL | 25.0 | 0.0 | NULL | 0 | 24
> name | 302.0 | 25.0 | 0.0 | NULL | NULL | NULL
> regionkey | NULL | 4.0 | 0.2 | NULL | 1 | 4
> NULL | NULL | NULL | NULL | 25.0 | NULL | NULL

-- OPTIMIZE merges small files, and changes no row.
CREATE TABLE events (zone VARCHAR, kind INTEGER, a INTEGER, b INTEGER) WITH (bucketed_by = ARRAY['kind'], bucket_count = 1);
INSERT INTO events VALUES ('x', 1, 10, 100);
> changed: 1
INSERT INTO events VALUES ('y', 2, 20, 200);
> changed: 1
INSERT INTO events VALUES ('z', 1, 30, 300);
> changed: 1
ALTER TABLE events EXECUTE optimize WHERE kind = 1;
> ERROR: line 1:1: WHERE not supported for procedure OPTIMIZE
ALTER TABLE events EXECUTE optimize;
SELECT * FROM events ORDER BY zone;
> zone | kind | a | b
> x | 1 | 10 | 100
> y | 2 | 20 | 200
> z | 1 | 30 | 300
SELECT operation, row_count, file_count FROM "events$versions" WHERE version >= 4 ORDER BY version;
> operation | row_count | file_count
> INSERT | 3 | 1
INSERT INTO nation VALUES (25, 'ATLANTIS', 1);
> changed: 1
ALTER TABLE nation EXECUTE optimize;
SELECT count(*), sum(nationkey), sum(regionkey) FROM nation;
> _col0 | _col1 | _col2
> 26 | 325 | 51

-- A MERGE changes a row once at most, whichever clauses reach it.
CREATE TABLE counted AS SELECT * FROM (VALUES (1, 10), (2, 20)) t(k, v);
> changed: 2
MERGE INTO counted USING (VALUES (1, 'add'), (1, 'set')) s(k, op) ON counted.k = s.k
WHEN MATCHED AND op = 'add' THEN UPDATE SET v = v + 5 WHEN MATCHED THEN UPDATE SET v = 7;
> ERROR: One MERGE target table row matched more than one source row
MERGE INTO counted USING (VALUES (1, 'set'), (1, 'delete')) s(k, op) ON counted.k = s.k
WHEN MATCHED AND op = 'delete' THEN DELETE WHEN MATCHED THEN UPDATE SET v = 7;
> ERROR: One MERGE target table row matched more than one source row

-- A source row to which no clause applies is no second match, and neither is one that is inserted.
MERGE INTO counted USING (VALUES 2, 2, 3, 3) s(k) ON counted.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k, 0);
> changed: 2
MERGE INTO counted USING (VALUES (4, 'set'), (1, 'skip'), (1, 'set'), (1, 'skip'), (2, 'set')) s(k, op) ON counted.k = s.k
WHEN MATCHED AND op = 'set' THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 40);
> changed: 3
SELECT * FROM counted ORDER BY k;
> k | v
> 1 | 11
> 2 | 21
> 3 | 0
> 3 | 0
> 4 | 40

-- A join's key needs no order.
CREATE TABLE by_json AS SELECT CAST(n AS json) k, 0 v FROM UNNEST(sequence(1, 3)) t(n);
> changed: 3
CREATE TABLE json_keys AS SELECT n, CAST(n AS json) k FROM UNNEST(ARRAY[1, 2, 9]) t(n);
> changed: 3
MERGE INTO by_json t USING json_keys s ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 5);
> changed: 3
UPDATE by_json SET v = v + 10 WHERE k IN (SELECT k FROM json_keys WHERE n < 3);
> changed: 2
DELETE FROM by_json WHERE k IN (SELECT k FROM json_keys WHERE n < 2);
> changed: 1
SELECT CAST(k AS integer) k, v FROM by_json ORDER BY 1;
> k | v
> 2 | 11
> 3 | 0
> 9 | 5
