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
> ERROR: Column 'place' of view 'plain' is row("lat" double, "lon" double), but its query now gives row("lon" double, "lat" double); replace the view
SELECT places[1].lat FROM nested;
> ERROR: Column 'places' of view 'nested' is array(row("lat" double, "lon" double)), but its query now gives array(row("lon" double, "lat" double)); replace the view

-- A view of a star keeps its columns when its table gains one, unless that could change its rows.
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
> ERROR: line 1:15: View 'weft.answers_views.distinct_growing' is stale or in invalid state: stored view column count (2) does not match column count derived from the view query analysis (3)
ALTER TABLE growing DROP COLUMN a;
ALTER TABLE growing DROP COLUMN d;
SELECT * FROM of_growing;
> ERROR: line 1:15: View 'weft.answers_views.of_growing' is stale or in invalid state: stored view column count (3) does not match column count derived from the view query analysis (2)
