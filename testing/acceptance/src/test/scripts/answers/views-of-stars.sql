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
