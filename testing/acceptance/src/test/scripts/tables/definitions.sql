-- Creating, altering, renaming and dropping tables.
CREATE TABLE lanes (id BIGINT NOT NULL, name VARCHAR COMMENT 'as on the map', "Length km" DOUBLE) COMMENT 'Where we drive';
CREATE TABLE lanes (id BIGINT);
> ERROR: line 1:1: Table 'weft.tables_definitions.lanes' already exists
CREATE TABLE IF NOT EXISTS lanes (id BIGINT);
INSERT INTO lanes VALUES (1, 'north', 10.5), (2, 'south', NULL);
> changed: 2
INSERT INTO lanes (name) VALUES ('nameless');
> ERROR: NULL value not allowed for NOT NULL column: id
SHOW CREATE TABLE lanes;
> Create Table
> CREATE TABLE weft.tables_definitions.lanes (
>    id bigint NOT NULL,
>    name varchar COMMENT 'as on the map',
>    "length km" double
> )
> COMMENT 'Where we drive'

-- Older rows have NULL in a new column, even if it takes the name of a dropped one.
ALTER TABLE lanes RENAME COLUMN "Length km" TO km;
ALTER TABLE lanes DROP COLUMN name;
ALTER TABLE lanes ADD COLUMN name VARCHAR AFTER id;
INSERT INTO lanes VALUES (3, 'east', 7);
> changed: 1
SELECT * FROM lanes ORDER BY id;
> id | name | km
> 1 | NULL | 10.5
> 2 | NULL | NULL
> 3 | east | 7.0
SELECT id FROM lanes WHERE name IS NULL ORDER BY id;
> id
> 1
> 2
UPDATE lanes SET name = 'west' WHERE id = 2;
> changed: 1
SELECT * FROM lanes ORDER BY id;
> id | name | km
> 1 | NULL | 10.5
> 2 | west | NULL
> 3 | east | 7.0
ALTER TABLE lanes ADD COLUMN toll INTEGER NOT NULL;
> ERROR: An added column cannot be NOT NULL, since older rows have no value for it

ALTER TABLE lanes RENAME TO "roads/2027";
SHOW TABLES;
> Table
> roads/2027
SELECT count(*) FROM lanes;
> ERROR: line 1:22: Table 'weft.tables_definitions.lanes' does not exist
CREATE OR REPLACE TABLE "roads/2027" AS SELECT id * 10 AS code FROM "roads/2027";
> changed: 3
SELECT * FROM "roads/2027" ORDER BY code;
> code
> 10
> 20
> 30
SELECT column_name, data_type FROM information_schema.columns WHERE table_schema = 'tables_definitions';
> column_name | data_type
> code | bigint
DROP TABLE "roads/2027";
DROP TABLE IF EXISTS "roads/2027";

-- A failed statement leaves nothing behind.
CREATE TABLE broken AS SELECT 1 / (nationkey - 20) AS x FROM tpch.tiny.nation;
> ERROR: Division by zero
CREATE TABLE nothing AS SELECT 1 AS x WITH NO DATA;
SELECT count(*) FROM nothing;
> _col0
> 0
SHOW TABLES;
> Table
> nothing

-- Views.
CREATE VIEW doubled AS SELECT 2 * x AS y FROM nothing;
INSERT INTO nothing VALUES 21;
> changed: 1
SELECT * FROM doubled;
> y
> 42
CREATE OR REPLACE VIEW doubled AS SELECT x + x + 1 AS y FROM nothing;
ALTER VIEW doubled RENAME TO odd;
SELECT * FROM odd;
> y
> 43
CREATE TABLE odd (x INTEGER);
> ERROR: A table or view named 'tables_definitions.odd' already exists
CREATE OR REPLACE VIEW nothing AS SELECT 1 AS x;
> ERROR: line 1:1: Table already exists: 'weft.tables_definitions.nothing'
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'tables_definitions' ORDER BY 1;
> table_name | table_type
> nothing | BASE TABLE
> odd | VIEW
DROP VIEW odd;

-- Schemas.
CREATE SCHEMA definitions_a;
CREATE SCHEMA definitions_a;
> ERROR: line 1:1: Schema 'weft.definitions_a' already exists
ALTER TABLE nothing RENAME TO definitions_a.something;
DROP SCHEMA definitions_a;
> ERROR: line 1:1: Cannot drop non-empty schema 'definitions_a'
ALTER SCHEMA definitions_a RENAME TO definitions_b;
SELECT * FROM definitions_b.something;
> x
> 21
DROP SCHEMA definitions_b CASCADE;
SHOW SCHEMAS LIKE 'definitions%';
> Schema
CREATE TABLE definitions_b.t (x INTEGER);
> ERROR: Schema definitions_b not found
DROP SCHEMA main CASCADE;
> ERROR: The default schema cannot be dropped or renamed
CREATE TABLE system.mine (x INTEGER);
> ERROR: Schema 'system' is read-only
DROP CATALOG tpch;
> ERROR: line 1:14: The catalog tpch is built in

-- Layouts that make no sense.
CREATE TABLE t (x INTEGER) WITH (partitioned_by = ARRAY['y']);
> ERROR: partitioned_by names 'y', which is not a column
CREATE TABLE t (x INTEGER) WITH (bucketed_by = ARRAY['x']);
> ERROR: Give both bucketed_by and bucket_count, or neither
CREATE TABLE t (x INTEGER) WITH (bucketed_by = ARRAY['x'], bucket_count = 0);
> ERROR: line 1:60: Unable to set catalog 'weft' table property 'bucket_count' to [0]: bucket_count must be between 1 and 100000
CREATE TABLE t (x ARRAY(INTEGER)) WITH (partitioned_by = ARRAY['x']);
> ERROR: partitioned_by cannot use 'x', which is of type array(integer)

-- One name is taken by the statements that change rows.
CREATE TABLE clash ("$row_id" INTEGER);
> ERROR: A column cannot be named '$row_id'
