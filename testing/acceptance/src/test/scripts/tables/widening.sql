-- Widening a column's type, dropping NOT NULL, and comments on views and models.
CREATE TABLE t (k integer NOT NULL, p tinyint, r real, d decimal(5, 2), l decimal(19, 1), v varchar(2), s timestamp(0), m timestamp(3), n array(row(a smallint, b real)), w map(integer, real))
WITH (bucketed_by = ARRAY['k'], bucket_count = 8, partitioned_by = ARRAY['p']);
INSERT INTO t SELECT i, i % 2, i / 10e0, i / 4e0, i, CAST(abs(i) AS varchar), TIMESTAMP '1969-12-31 23:59:59' + i * INTERVAL '1' SECOND,
    TIMESTAMP '1970-01-01 00:00:00.001' + i * INTERVAL '1' SECOND, ARRAY[ROW(i, 0.5)], MAP(ARRAY[i], ARRAY[1.5]) FROM UNNEST(sequence(-20, 20)) u(i);
> changed: 41
ALTER TABLE t ALTER COLUMN k SET DATA TYPE bigint;
ALTER TABLE t ALTER COLUMN p SET DATA TYPE bigint;
ALTER TABLE t ALTER COLUMN r SET DATA TYPE double;
SELECT typeof(k), r FROM t FOR VERSION AS OF 2 WHERE k = -7;
> _col0 | r
> integer | -0.7
ALTER TABLE t ALTER COLUMN d SET DATA TYPE decimal(18, 2);
ALTER TABLE t ALTER COLUMN l SET DATA TYPE decimal(38, 1);
ALTER TABLE t ALTER COLUMN v SET DATA TYPE varchar;
ALTER TABLE t ALTER COLUMN s SET DATA TYPE timestamp(3);
ALTER TABLE t ALTER COLUMN m SET DATA TYPE timestamp(6);
ALTER TABLE t ALTER COLUMN n SET DATA TYPE array(row(a bigint, b double));
ALTER TABLE t ALTER COLUMN w SET DATA TYPE map(bigint, double);
INSERT INTO t VALUES (5000000000, 1, 1e300, 1234567890123456.78, 1234567890123456789012345.6, 'a long text', TIMESTAMP '2026-01-01 00:00:00.123',
    TIMESTAMP '2026-01-01 00:00:00.123456', ARRAY[ROW(5000000000, 0.1)], MAP(ARRAY[5000000000], ARRAY[0.1]));
> changed: 1

-- Old files are found by their buckets and their bounds, and read beside the new.
SELECT *, w[k] FROM t WHERE k IN (-7, 5000000000) ORDER BY k;
> k | p | r | d | l | v | s | m | n | w | _col10
> -7 | -1 | -0.699999988079071 | -1.75 | -7.0 | 7 | 1969-12-31 23:59:52.0 | 1969-12-31 23:59:53.001 | [{a=-7, b=0.5}] | {-7=1.5} | 1.5
> 5000000000 | 1 | 1.0E300 | 1234567890123456.78 | 1234567890123456789012345.6 | a long text | 2026-01-01 00:00:00.123 | 2026-01-01 00:00:00.123456 | [{a=5000000000, b=0.1}] | {5000000000=0.1} | 0.1
CREATE VIEW found AS SELECT (SELECT sum(k) FROM t WHERE p = -1) p, (SELECT sum(k) FROM t WHERE r = CAST(REAL '-0.7' AS double)) r, (SELECT sum(k) FROM t WHERE d = -1.75) d,
    (SELECT sum(k) FROM t WHERE l = -7) l, (SELECT sum(abs(k)) FROM t WHERE v = '17') v, (SELECT sum(k) FROM t WHERE s = TIMESTAMP '1969-12-31 23:59:52') s,
    (SELECT sum(k) FROM t WHERE m = TIMESTAMP '1969-12-31 23:59:53.001') m, (SELECT count(*) FROM t WHERE k = 4294967303) wrapped;
TABLE found;
> p | r | d | l | v | s | m | wrapped
> -100 | -7 | -7 | -7 | 34 | -7 | -7 | 0
SELECT min(k), max(k), min(r), max(r), min(d), max(d), min(l), min(s), max(s), min(m) FROM t;
> _col0 | _col1 | _col2 | _col3 | _col4 | _col5 | _col6 | _col7 | _col8 | _col9
> -20 | 5000000000 | -2.0 | 1.0E300 | -5.00 | 1234567890123456.78 | -20.0 | 1969-12-31 23:59:39.0 | 2026-01-01 00:00:00.123 | 1969-12-31 23:59:40.001

-- They can be changed and merged.
UPDATE t SET k = k * 1000000000 WHERE k = 20;
> changed: 1
ALTER TABLE t EXECUTE optimize;
TABLE found;
> p | r | d | l | v | s | m | wrapped
> -100 | -7 | -7 | -7 | 34 | -7 | -7 | 0
SELECT count(*), sum(k) FROM t;
> _col0 | _col1
> 42 | 24999999980

-- What would lose values, or need new files, is refused.
ALTER TABLE t ALTER COLUMN k SET DATA TYPE integer;
> ERROR: Column 'k' cannot be widened from bigint to integer; rewrite the table with CREATE OR REPLACE TABLE and a CAST
ALTER TABLE t ALTER COLUMN k SET DATA TYPE double;
> ERROR: Column 'k' cannot be widened from bigint to double; rewrite the table with CREATE OR REPLACE TABLE and a CAST
ALTER TABLE t ALTER COLUMN d SET DATA TYPE decimal(18, 3);
> ERROR: Column 'd' cannot be widened from decimal(18,2) to decimal(18,3); rewrite the table with CREATE OR REPLACE TABLE and a CAST
ALTER TABLE t ALTER COLUMN d SET DATA TYPE decimal(19, 2);
> ERROR: Column 'd' cannot be widened from decimal(18,2) to decimal(19,2); rewrite the table with CREATE OR REPLACE TABLE and a CAST
ALTER TABLE t ALTER COLUMN m SET DATA TYPE timestamp(9);
> ERROR: Column 'm' cannot be widened from timestamp(6) to timestamp(9); rewrite the table with CREATE OR REPLACE TABLE and a CAST
ALTER TABLE t ALTER COLUMN n SET DATA TYPE array(row(b bigint, a double));
> ERROR: Column 'n' cannot be widened from array(row("a" bigint, "b" double)) to array(row("b" bigint, "a" double)); rewrite the table with CREATE OR REPLACE TABLE and a CAST
CREATE TABLE fixed (r real, vector array(real)) WITH (bucketed_by = ARRAY['r'], bucket_count = 2);
ALTER TABLE fixed ALTER COLUMN r SET DATA TYPE double;
> ERROR: Column 'r' cannot be widened from real to double; rewrite the table with CREATE OR REPLACE TABLE and a CAST
ALTER TABLE fixed ALTER COLUMN vector SET DATA TYPE array(double);
> ERROR: Column 'vector' cannot be widened from array(real) to array(double); rewrite the table with CREATE OR REPLACE TABLE and a CAST

INSERT INTO t (v) VALUES 'no key';
> ERROR: NULL value not allowed for NOT NULL column: k
ALTER TABLE t ALTER COLUMN k DROP NOT NULL;
INSERT INTO t (v) VALUES 'no key';
> changed: 1
SELECT v FROM t WHERE k IS NULL;
> v
> no key

-- A model gets the same bits from the widened columns, with the same held-out rows and classes.
CREATE TABLE rows_of_two AS SELECT CAST(i AS integer) i, CAST(sin(i) AS real) x, CAST(i % 3 / 10e0 AS real) y FROM UNNEST(sequence(1, 500)) u(i);
> changed: 500
-- quiet
CREATE MODEL before_widening WITH (label = 'y', task = 'classification', hidden = ARRAY[8], batch_size = 32, holdout = 0.2) AS TABLE rows_of_two;
-- quiet
CREATE MODEL after_widening WITH (label = 'y', task = 'classification', hidden = ARRAY[8], batch_size = 32, holdout = 0.2) AS TABLE rows_of_two;
-- quiet
TRAIN MODEL before_widening FOR 20 ITERATIONS;
ALTER TABLE rows_of_two ALTER COLUMN i SET DATA TYPE bigint;
ALTER TABLE rows_of_two ALTER COLUMN x SET DATA TYPE double;
ALTER TABLE rows_of_two ALTER COLUMN y SET DATA TYPE double;
-- quiet
TRAIN MODEL after_widening FOR 20 ITERATIONS;
SELECT a.fingerprint = b.fingerprint AS same FROM before_widening.versions a JOIN after_widening.versions b USING (version) WHERE version = 20;
> same
> true
SELECT row_count, skipped_rows FROM TABLE(evaluate(model => 'before_widening', input => TABLE(rows_of_two), version => 20));
> row_count | skipped_rows
> 500 | 0

COMMENT ON VIEW found IS 'What the filters find';
COMMENT ON COLUMN found.p IS 'By partition';
SELECT comment FROM system.metadata.table_comments WHERE catalog_name = 'weft' AND schema_name = current_schema AND table_name = 'found';
> comment
> What the filters find
SHOW COLUMNS FROM found LIKE 'p';
> Column | Type | Extra | Comment
> p | bigint |  | By partition
COMMENT ON MODEL after_widening IS 'It''s a test';
COMMENT ON MODEL before_widening IS 'Soon gone';
COMMENT ON MODEL before_widening IS NULL;
SELECT model, comment FROM system.models WHERE model LIKE '%_widening' ORDER BY 1;
> model | comment
> after_widening | It's a test
> before_widening | NULL
COMMENT ON MODEL never_made IS 'x';
> ERROR: Model 'never_made' does not exist
DROP MODEL after_widening;
CREATE MODEL after_widening CLONE before_widening;
SELECT comment FROM system.models WHERE model = 'after_widening';
> comment
> NULL
DROP MODEL after_widening;
DROP MODEL before_widening;
