-- No write cuts a value short without a word, and neither does a view.
CREATE TABLE u (id integer, v varchar(2), c char(2), n varchar(2) NOT NULL, a array(varchar(2)), m map(varchar(2), char(2)),
    r row(s varchar(2), x real, deep array(row(t varchar(2)))), x real, xs array(real), small tinyint, money decimal(4, 2));
INSERT INTO u (id, v, n) VALUES (1, 'a', 'a');
> changed: 1
INSERT INTO u (id, v, n) VALUES (2, 'toolong', 'a');
> ERROR: Cannot truncate non-space characters when casting from varchar(7) to varchar(2) on INSERT
UPDATE u SET v = 'toolong';
> ERROR: A value for column 'v' does not fit in varchar(2)
UPDATE u SET v = v || 'bc';
> ERROR: A value for column 'v' does not fit in varchar(2)
UPDATE u SET v = CAST('toolong' AS varchar(3));
> ERROR: A value for column 'v' does not fit in varchar(2)
UPDATE u SET v = CAST('toolong' AS char(7));
> ERROR: A value for column 'v' does not fit in varchar(2)
UPDATE u SET v = (SELECT max(name) FROM tpch.tiny.nation);
> ERROR: A value for column 'v' does not fit in varchar(2)
UPDATE u SET v = coalesce(NULL, 'toolong');
> ERROR: A value for column 'v' does not fit in varchar(2)
UPDATE u SET c = 'toolong';
> ERROR: A value for column 'c' does not fit in char(2)
UPDATE u SET c = CHAR 'toolong';
> ERROR: A value for column 'c' does not fit in char(2)
UPDATE u SET n = 'toolong';
> ERROR: A value for column 'n' does not fit in varchar(2)
UPDATE u SET n = NULL;
> ERROR: NULL value not allowed for NOT NULL column: n
UPDATE u SET a = ARRAY['a', NULL, 'toolong'];
> ERROR: A value for column 'a' does not fit in array(varchar(2))
UPDATE u SET m = MAP(ARRAY['toolong'], ARRAY['a']);
> ERROR: A value for column 'm' does not fit in map(varchar(2), char(2))
UPDATE u SET m = MAP(ARRAY['a'], ARRAY['toolong']);
> ERROR: A value for column 'm' does not fit in map(varchar(2), char(2))
UPDATE u SET r = ROW('toolong', 1e0, NULL);
> ERROR: A value for column 'r' does not fit in row("s" varchar(2), "x" real, "deep" array(row("t" varchar(2))))
UPDATE u SET r = ROW(NULL, 1e0, ARRAY[NULL, ROW('toolong')]);
> ERROR: A value for column 'r' does not fit in row("s" varchar(2), "x" real, "deep" array(row("t" varchar(2))))
EXPLAIN ANALYZE UPDATE u SET v = 'toolong';
> ERROR: A value for column 'v' does not fit in varchar(2)
EXECUTE IMMEDIATE 'UPDATE u SET v = ? WHERE id = ?' USING 'toolong', 1;
> ERROR: A value for column 'v' does not fit in varchar(2)
MERGE INTO u USING (VALUES (1, 'toolong')) s(id, v) ON u.id = s.id WHEN MATCHED THEN UPDATE SET v = s.v;
> ERROR: A value for column 'v' does not fit in varchar(2)
MERGE INTO u USING (VALUES (2, 'toolong')) s(id, v) ON u.id = s.id WHEN NOT MATCHED THEN INSERT (id, n) VALUES (s.id, s.v);
> ERROR: A value for column 'n' does not fit in varchar(2)
MERGE INTO u USING (VALUES (2, 'toolong')) s(id, v) ON u.id = s.id
WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, n, a) VALUES (s.id, 'a', ARRAY[(SELECT s.v)]);
> ERROR: A value for column 'a' does not fit in array(varchar(2))

-- Nor does a number become infinite, or wrap around.
INSERT INTO u (n, x) VALUES ('a', 1e300);
> ERROR: A value for column 'x' does not fit in real
INSERT INTO u (n, xs) VALUES ('a', ARRAY[-1e300]);
> ERROR: A value for column 'xs' does not fit in array(real)
INSERT INTO u (n, r) SELECT 'a', ROW('abc   ', 1e0, NULL);
> ERROR: Cannot truncate non-space characters when casting from varchar(6) to varchar(2) on INSERT
INSERT INTO u (n, r) SELECT 'a', ROW('a     ', 1e300, NULL);
> ERROR: A value for column 'r' does not fit in real
UPDATE u SET x = 1e300;
> ERROR: A value for column 'x' does not fit in real
UPDATE u SET small = 300;
> ERROR: Out of range for tinyint: 300
UPDATE u SET money = 100;
> ERROR: Cannot cast INTEGER '100' to DECIMAL(4, 2)
SELECT version, operation FROM "u$versions" ORDER BY version;
> version | operation
> 1 | CREATE
> 2 | INSERT

-- What fits is stored, whatever its type. Spaces may be dropped, digits are rounded, and a CAST is obeyed.
UPDATE u SET v = 'toolong' WHERE id = 99;
UPDATE u SET v = CAST('toolong' AS varchar(2)), c = 'ab   ', n = CAST('é€x' AS varchar(2)), a = ARRAY[VARCHAR 'é€', NULL],
    m = MAP(ARRAY[VARCHAR 'k'], ARRAY[VARCHAR 'v']), r = ROW(VARCHAR 's', 0.5e0, NULL), x = infinity(), xs = ARRAY[nan(), 0.25e0], money = 1.005;
> changed: 1
MERGE INTO u USING (VALUES (1, 'toolong'), (2, 'ok'), (3, 'toolong')) s(id, v) ON u.id = s.id
WHEN MATCHED THEN UPDATE SET small = 1 WHEN NOT MATCHED AND s.id = 2 THEN INSERT (id, v, n, r) VALUES (s.id, NULL, s.v, NULL);
> changed: 2
UPDATE u SET v = c, c = CAST(v AS varchar), a = CAST(a AS array(char(5))), m = CAST(m AS map(varchar, varchar(9))), x = CAST(x AS double), r = r;
> changed: 2
SELECT * FROM u ORDER BY id;
> id | v | c | n | a | m | r | x | xs | small | money
> 1 | ab | to | é€ | [é€, NULL] | {k=v } | {s=s, x=0.5, deep=null} | Infinity | [NaN, 0.25] | 1 | 1.01
> 2 | NULL | NULL | ok | NULL | NULL | NULL | NULL | NULL | NULL | NULL

-- These would convert values too, and are not supported.
CREATE TABLE defaults (v varchar(2) DEFAULT 'ab');
> ERROR: line 1:24: Catalog 'weft' does not support default value for column name 'v'
ALTER TABLE u ADD COLUMN w varchar(2) DEFAULT 'ab';
> ERROR: line 1:26: Catalog 'weft' does not support default value for column name 'w'
ALTER TABLE u ALTER COLUMN v SET DEFAULT 'ab';
> ERROR: line 1:1: Catalog 'weft' does not support default value for column name 'v'
ALTER TABLE u ALTER COLUMN v SET DATA TYPE varchar(1);
> ERROR: Column 'v' cannot be widened from varchar(2) to varchar(1); rewrite the table with CREATE OR REPLACE TABLE and a CAST
ALTER TABLE u ALTER COLUMN r.s SET DATA TYPE varchar(1);
> ERROR: This connector does not support setting field types

-- A view keeps its types when its table is replaced.
CREATE TABLE base AS SELECT 'ab' s, 1 i, ARRAY[1e0] d;
> changed: 1
CREATE VIEW over_base AS SELECT * FROM base;
CREATE VIEW over_view AS WITH w AS (SELECT * FROM over_base) SELECT * FROM w;
CREATE OR REPLACE TABLE base AS SELECT 'a' s, SMALLINT '1' i, ARRAY[1] d;
> changed: 1
SELECT * FROM over_view;
> s | i | d
> a | 1 | [1.0]
CREATE OR REPLACE TABLE base AS SELECT 'toolong' s, 1 i, ARRAY[1e0] d;
> changed: 1
SELECT * FROM over_view;
> ERROR: Column 's' of view 'over_base' is varchar(2), but its query now gives varchar(7); replace the view
CREATE OR REPLACE TABLE base AS SELECT 'ab' s, 1.5e0 i, ARRAY[1e0] d;
> changed: 1
CREATE TABLE copied AS SELECT * FROM over_base;
> ERROR: Column 'i' of view 'over_base' is integer, but its query now gives double; replace the view
CREATE OR REPLACE TABLE base AS SELECT 'ab' s, 1 i, ARRAY[9007199254740993] d;
> changed: 1
SELECT * FROM over_base;
> ERROR: Column 'd' of view 'over_base' is array(double), but its query now gives array(bigint); replace the view
CREATE OR REPLACE VIEW over_base AS SELECT * FROM base;
SELECT * FROM over_base;
> s | i | d
> ab | 1 | [9007199254740993]
WITH RECURSIVE n(i, s) AS (SELECT BIGINT '1', s FROM over_base UNION ALL SELECT 2, 'x' FROM n WHERE i < 2) SELECT * FROM n ORDER BY i;
> i | s
> 1 | ab
> 2 | x
EXECUTE IMMEDIATE 'CREATE OR REPLACE VIEW over_base AS SELECT ? s' USING 5;
> ERROR: A view cannot have parameters; write their values into its query
SELECT s FROM over_base;
> s
> ab
