-- A view never shows one field of a row under another's name.
CREATE TABLE stops AS SELECT CAST(ROW(59.9, 10.7) AS row(lat double, lon double)) AS place;
> changed: 1
CREATE VIEW plain AS SELECT place FROM stops;
CREATE VIEW nested AS SELECT ARRAY[place] AS places FROM stops;
CREATE OR REPLACE TABLE stops AS SELECT CAST(place AS row("LAT" double, lon double)) AS place FROM stops;
> changed: 1
SELECT place.lat FROM plain;
> lat
> 59.9
CREATE OR REPLACE TABLE stops AS SELECT CAST(ROW(place.lon, place.lat) AS row(lon double, lat double)) AS place FROM stops;
> changed: 1
SELECT place.lat FROM plain;
> lat
> 59.9
SELECT places[1].lat FROM nested;
> _col0
> 59.9

-- A view of a star keeps its columns when its table gains one.
CREATE TABLE growing AS SELECT 1 AS a, 2 AS "b c";
> changed: 1
CREATE VIEW of_growing AS SELECT *, 3 AS last FROM growing;
CREATE VIEW of_that AS SELECT * FROM of_growing;
CREATE VIEW distinct_growing AS SELECT DISTINCT * FROM growing;
ALTER TABLE growing ADD COLUMN d integer;
SELECT * FROM of_growing UNION ALL SELECT * FROM of_that;
> a | b c | last
> 1 | 2 | 3
> 1 | 2 | 3
SELECT * FROM distinct_growing;
> a | b c
> 1 | 2
ALTER TABLE growing DROP COLUMN a;
ALTER TABLE growing DROP COLUMN d;
SELECT * FROM of_growing;
> ERROR: line 1:15: View 'weft.answers_views.of_growing' is stale: Column 'weft.answers_views.growing.a' cannot be resolved; replace the view

-- The new column plays no part in which rows are equal, nor in what a number in GROUP BY or ORDER BY means.
CREATE TABLE lefts AS SELECT * FROM (VALUES 1, 2) t(x);
> changed: 2
CREATE TABLE rights AS SELECT * FROM (VALUES 2, 3) t(other);
> changed: 2
CREATE TABLE steady AS SELECT 2 AS x;
> changed: 1
CREATE VIEW unique_rows AS WITH lefts AS (SELECT DISTINCT * FROM lefts) SELECT * FROM lefts WHERE EXISTS (SELECT * FROM rights);
CREATE VIEW united AS SELECT * FROM (SELECT * FROM lefts UNION SELECT * FROM rights) both_sides;
CREATE VIEW shared AS SELECT * FROM steady INTERSECT SELECT * FROM lefts;
CREATE VIEW only_left AS SELECT l.* FROM lefts l EXCEPT SELECT * FROM steady;
CREATE VIEW grouped AS SELECT *, count(*) AS n FROM lefts GROUP BY 1;
CREATE VIEW self_grouped AS SELECT *, count(*) AS n FROM lefts GROUP BY AUTO;
CREATE VIEW greatest AS SELECT *, -x AS down FROM lefts ORDER BY 2 LIMIT 1;
CREATE VIEW later_branch AS SELECT * FROM steady UNION SELECT * FROM rights;
ALTER TABLE lefts ADD COLUMN y integer;
ALTER TABLE rights ADD COLUMN y integer;
INSERT INTO lefts VALUES (1, -9), (2, 9);
> changed: 2
SELECT * FROM unique_rows ORDER BY x;
> x
> 1
> 2
SELECT * FROM united ORDER BY x;
> x
> 1
> 2
> 3
SELECT * FROM shared, only_left;
> x | x
> 2 | 1
SELECT * FROM grouped UNION ALL SELECT * FROM self_grouped ORDER BY x;
> x | n
> 1 | 2
> 1 | 2
> 2 | 2
> 2 | 2
SELECT * FROM greatest a JOIN greatest b USING (x, down);
> x | down
> 2 | -2
SELECT * FROM later_branch ORDER BY x;
> x
> 2
> 3
