-- A new column would shift the places by which a query groups or unites. Such a view never gives other rows.
CREATE TABLE shifting AS SELECT * FROM (VALUES 1, 1) x(a);
> changed: 2
CREATE VIEW grouped AS SELECT *, a + 1 AS b, count(*) AS n FROM shifting GROUP BY 1, 2;
CREATE VIEW crossed AS SELECT *, 0 AS z FROM shifting UNION ALL SELECT 5, * FROM shifting;
CREATE VIEW aligned AS SELECT *, 1 AS z FROM shifting UNION ALL SELECT *, 2 FROM shifting UNION ALL SELECT *, 3 FROM shifting;
CREATE VIEW filtered AS SELECT * FROM shifting WHERE a IN (SELECT a FROM shifting GROUP BY 1 UNION SELECT 2);
ALTER TABLE shifting ADD COLUMN d integer;
SELECT * FROM grouped;
> a | b | n
> 1 | 2 | 2
SELECT * FROM crossed ORDER BY a DESC;
> a | z
> 5 | 1
> 5 | 1
> 1 | 0
> 1 | 0
SELECT sum(a) AS a, sum(z) AS z FROM aligned;
> a | z
> 6 | 12
SELECT * FROM filtered;
> a
> 1
> 1

-- The view's own columns need not tell which ones are new.
CREATE TABLE mailed AS SELECT 1 AS id, 'a@x' AS email;
> changed: 1
CREATE TABLE called AS SELECT 2 AS id, '555' AS phone;
> changed: 1
CREATE TABLE ids AS SELECT 3 AS id;
> changed: 1
CREATE TABLE notes AS SELECT 'n/a' AS note;
> changed: 1
CREATE VIEW swapped AS SELECT * FROM mailed UNION SELECT * FROM called;
CREATE VIEW joined AS SELECT 1 AS id, 'a@x' AS email UNION SELECT * FROM ids, notes;
CREATE VIEW bracketed AS SELECT * FROM ((TABLE ids) UNION (TABLE ids));
CREATE VIEW alike AS SELECT * FROM ids, notes UNION SELECT * FROM ids, notes;
ALTER TABLE mailed ADD COLUMN phone varchar(3);
ALTER TABLE called ADD COLUMN email varchar(3);
ALTER TABLE ids ADD COLUMN email varchar(3);
INSERT INTO ids VALUES (3, 'b@x');
> changed: 1
SELECT * FROM swapped ORDER BY id;
> id | email
> 1 | a@x
> 2 | 555
SELECT * FROM joined ORDER BY id;
> id | email
> 1 | a@x
> 3 | n/a
SELECT * FROM bracketed;
> id
> 3
SELECT * FROM alike;
> id | note
> 3 | n/a
CREATE TABLE points AS SELECT CAST(ROW(1) AS row(x integer)) AS p;
> changed: 1
CREATE VIEW of_fields AS SELECT * FROM (SELECT DISTINCT points.p.* FROM points);
CREATE OR REPLACE TABLE points AS SELECT CAST(ROW(1, y) AS row(x integer, y integer)) AS p FROM (VALUES 1, 2) t(y);
> changed: 2
SELECT * FROM of_fields;
> x
> 1

-- No part of a view's query sees a new column, whatever its name.
CREATE TABLE l AS SELECT 1 AS k, 10 AS "a*/";
> changed: 1
CREATE TABLE r AS SELECT 1 AS k, 20 AS b;
> changed: 1
CREATE VIEW renamed AS SELECT * FROM l t (x, y);
CREATE VIEW renamed_star AS SELECT l.* AS (x, y) FROM l;
CREATE VIEW renamed_with AS WITH w (x, y) AS (TABLE l) SELECT * FROM w;
CREATE VIEW keyed AS SELECT * FROM l JOIN r USING (k);
CREATE VIEW sided AS SELECT l.*, b FROM l JOIN r ON l.k = r.k;
CREATE VIEW counted AS SELECT count(*) AS n FROM (SELECT DISTINCT * FROM l);
CREATE VIEW correlated AS SELECT k FROM r WHERE EXISTS (SELECT 1 FROM l WHERE b = 20);
CREATE VIEW among AS SELECT k FROM r WHERE (k, 10) IN (SELECT * FROM l);
CREATE VIEW excluded AS SELECT DISTINCT * FROM TABLE(exclude_columns(TABLE(l), DESCRIPTOR(k))) e;
CREATE VIEW matched AS SELECT * FROM l MATCH_RECOGNIZE (ORDER BY k ALL ROWS PER MATCH PATTERN (p) DEFINE p AS true);
CREATE VIEW beneath AS SELECT k FROM r;
CREATE VIEW above AS TABLE beneath UNION SELECT 1;
ALTER TABLE l ADD COLUMN b integer;
INSERT INTO l VALUES (1, 10, 99);
> changed: 1
CREATE OR REPLACE VIEW beneath AS SELECT b, k FROM r;
COMMENT ON VIEW keyed IS 'changed';
TABLE renamed UNION TABLE renamed_star UNION TABLE renamed_with UNION TABLE matched;
> x | y
> 1 | 10
TABLE keyed UNION TABLE sided;
> k | a*/ | b
> 1 | 10 | 20
SELECT * FROM counted, correlated;
> n | k
> 1 | 1
SELECT * FROM among, excluded, above;
> k | a*/ | k
> 1 | 10 | 1
SELECT regexp_replace(view_definition, '\s+', '_') AS text FROM information_schema.views WHERE table_schema = current_schema AND table_name = 'beneath';
> text
> SELECT_b_,_k_FROM_r_

-- A new column does not take the place of an outer one, even if its table has also lost a column.
CREATE TABLE shops AS SELECT * FROM (VALUES (1, 'north'), (2, 'south')) t (id, region);
> changed: 2
CREATE TABLE permits AS SELECT 'north' AS allowed, 0 AS unused;
> changed: 1
CREATE VIEW permitted AS SELECT id FROM shops WHERE EXISTS (SELECT * FROM permits WHERE allowed = region);
ALTER TABLE permits ADD COLUMN region varchar;
UPDATE permits SET region = 'north';
> changed: 1
TABLE permitted;
> id
> 1
ALTER TABLE permits DROP COLUMN unused;
TABLE permitted;
> id
> 1

-- Columns that change places keep their meaning, also in a view that takes them by their places.
CREATE TABLE sales AS SELECT 200 AS net, 38 AS tax;
> changed: 1
CREATE VIEW by_branch AS SELECT 100 AS net, 19 AS tax UNION ALL SELECT * FROM sales;
CREATE VIEW by_alias AS SELECT p FROM sales s (p, q);
CREATE VIEW by_number AS SELECT net FROM (SELECT * FROM sales ORDER BY 1 LIMIT 1);
CREATE VIEW by_row AS WITH w AS (TABLE sales) SELECT (200, 38) IN (TABLE w) AS found;
CREATE VIEW by_name AS WITH w AS (SELECT * FROM sales) SELECT r.*, net FROM r, w;
CREATE OR REPLACE TABLE sales AS SELECT tax, net FROM sales;
> changed: 1
SELECT * FROM by_branch ORDER BY 1;
> net | tax
> 100 | 19
> 200 | 38
SELECT * FROM by_alias;
> p
> 200
SELECT * FROM by_number;
> net
> 200
SELECT * FROM by_row;
> found
> true
TABLE by_name;
> k | b | net
> 1 | 20 | 200

-- A view beneath another may gain a column of any type, at any place.
CREATE OR REPLACE VIEW beneath AS SELECT 'new' AS label, k FROM r;
TABLE above;
> k
> 1

-- No other column takes the place of one that is lost.
CREATE TABLE keys AS SELECT 1 AS id, 1 AS shop, CAST(ROW(1) AS ROW(id integer)) AS place;
> changed: 1
CREATE VIEW inner_plain AS SELECT id FROM shops WHERE EXISTS (SELECT 1 FROM keys WHERE id = shops.id);
CREATE VIEW inner_deep AS SELECT id FROM shops WHERE EXISTS (SELECT 1 FROM keys k, sales WHERE shop = 1 AND 1 IN (SELECT net FROM sales WHERE id = 1));
CREATE VIEW inner_star AS SELECT id FROM shops WHERE EXISTS (SELECT 1 FROM (SELECT k.* FROM keys k) WHERE id = shops.id);
CREATE VIEW inner_with AS WITH w AS (TABLE keys) SELECT id FROM shops WHERE EXISTS (SELECT 1 FROM w WHERE id = shops.id);
CREATE VIEW inner_alias AS SELECT id FROM shops s WHERE EXISTS (SELECT 1 FROM keys s WHERE s.id = 2);
CREATE VIEW inner_row AS SELECT id FROM shops place WHERE EXISTS (SELECT 1 FROM keys WHERE place.id = 2);
CREATE VIEW inner_join AS SELECT region FROM shops WHERE EXISTS (SELECT 1 FROM sales JOIN keys ON id = 2);
CREATE VIEW inner_lateral AS SELECT region FROM shops, LATERAL (SELECT 1 AS one FROM keys WHERE id = shops.id);
CREATE VIEW inner_order AS SELECT shop FROM (SELECT keys.* FROM keys, shops ORDER BY id LIMIT 1);
CREATE VIEW inner_unused AS SELECT id FROM shops WHERE EXISTS (SELECT * FROM keys WHERE shop = shops.id AND shop IN (SELECT id FROM shops))
  AND EXISTS (SELECT 1 FROM (SELECT shop FROM keys) WHERE shop = id);
ALTER TABLE keys RENAME COLUMN id TO serial;
ALTER TABLE keys DROP COLUMN place;
SELECT * FROM inner_plain;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_plain' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
SELECT * FROM inner_deep;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_deep' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
SELECT * FROM inner_star;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_star' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
SELECT * FROM inner_with;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_with' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
SELECT * FROM inner_alias;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_alias' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
SELECT * FROM inner_row;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_row' is stale: Column 'weft.answers_views_of_stars.keys.place' cannot be resolved; replace the view
SELECT * FROM inner_join;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_join' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
SELECT * FROM inner_lateral;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_lateral' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
SELECT * FROM inner_order;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.inner_order' is stale: Column 'weft.answers_views_of_stars.keys.id' cannot be resolved; replace the view
TABLE inner_unused;
> id
> 1

-- The alias of a function that passes nothing on covers all its columns.
CREATE TABLE loads AS SELECT 1 AS gross, 2 AS tare, 'x' AS note;
> changed: 1
CREATE VIEW alias_list AS SELECT g FROM TABLE(exclude_columns(TABLE(loads), DESCRIPTOR(note))) e (g, t);
CREATE VIEW alias_star AS SELECT 1 AS g, 2 AS t UNION ALL SELECT e.* FROM TABLE(exclude_columns(TABLE(loads), DESCRIPTOR(note))) e;
CREATE VIEW alias_name AS SELECT e.gross FROM TABLE(exclude_columns(TABLE(loads), DESCRIPTOR(note))) e;
CREATE OR REPLACE TABLE loads AS SELECT tare, gross, note FROM loads;
> changed: 1
SELECT * FROM alias_list;
> g
> 1
SELECT * FROM alias_star;
> g | t
> 1 | 2
> 1 | 2
TABLE alias_name;
> gross
> 1
