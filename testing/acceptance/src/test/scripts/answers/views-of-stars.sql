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

-- Where the stored columns do not tell which ones are new, the view fails.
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
SELECT * FROM swapped;
> ERROR: line 1:15: Failed analyzing stored view 'weft.answers_views_of_stars.swapped': line 4:1: UNION query has different number of fields: 2, 3
SELECT * FROM joined;
> ERROR: line 1:15: Failed analyzing stored view 'weft.answers_views_of_stars.joined': line 5:1: UNION query has different number of fields: 2, 3
SELECT * FROM bracketed;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.bracketed' is stale or in invalid state: stored view column count (1) does not match column count derived from the view query analysis (2)
SELECT * FROM alike;
> id | note
> 3 | n/a
CREATE TABLE points AS SELECT CAST(ROW(1) AS row(x integer)) AS p;
> changed: 1
CREATE VIEW of_fields AS SELECT * FROM (SELECT DISTINCT points.p.* FROM points);
CREATE OR REPLACE TABLE points AS SELECT CAST(ROW(1, y) AS row(x integer, y integer)) AS p FROM (VALUES 1, 2) t(y);
> changed: 2
SELECT * FROM of_fields;
> ERROR: line 1:15: View 'weft.answers_views_of_stars.of_fields' is stale or in invalid state: stored view column count (1) does not match column count derived from the view query analysis (2)
