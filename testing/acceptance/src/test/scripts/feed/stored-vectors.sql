-- ARRAY(REAL) has a decoder of its own. It must agree with the values that were written, over many pages and row groups:
-- dense and random, from a small dictionary, and ragged with every kind of gap.
CREATE VIEW written AS SELECT n,
    transform(sequence(1, 60), i -> CAST(sin(n * 100 + i) AS REAL)) AS dense,
    transform(sequence(1, 7), i -> CAST((n + i) % 11 AS REAL)) AS few,
    CASE n % 97 WHEN 0 THEN NULL WHEN 1 THEN ARRAY[] WHEN 2 THEN ARRAY[NULL] WHEN 3 THEN ARRAY[REAL 'NaN', NULL, REAL '-0']
        ELSE transform(sequence(0, n % 13), i -> CAST(cos(n * 20 + i) AS REAL)) END AS ragged,
    CAST(NULL AS ARRAY(REAL)) AS absent
FROM TABLE(sequence(1, 120000)) AS numbers(n);
CREATE TABLE vectors AS SELECT * FROM written;
> changed: 120000

SELECT count(*) AS rows, count_if(v.dense IS DISTINCT FROM w.dense OR v.few IS DISTINCT FROM w.few
    OR v.ragged IS DISTINCT FROM w.ragged OR v.absent IS NOT NULL) AS wrong
FROM vectors v JOIN written w USING (n);
> rows | wrong
> 120000 | 0

-- Alone, and with most rows and whole pages skipped.
SELECT (SELECT checksum(ragged) FROM vectors) = (SELECT checksum(ragged) FROM written) AS same;
> same
> true
SELECT (SELECT checksum(ROW(n, dense, ragged)) FROM vectors WHERE n % 1013 = 0 OR n BETWEEN 70000 AND 71000 AND few[1] > 3)
    = (SELECT checksum(ROW(n, dense, ragged)) FROM written WHERE n % 1013 = 0 OR n BETWEEN 70000 AND 71000 AND few[1] > 3) AS same;
> same
> true
SELECT n, ragged FROM vectors WHERE n BETWEEN 97000 AND 97003 ORDER BY n;
> n | ragged
> 97000 | NULL
> 97001 | []
> 97002 | [NULL]
> 97003 | [NaN, NULL, -0.0]

-- A change rewrites files through the same decoder.
DELETE FROM vectors WHERE n % 2 = 0 AND few[1] < 5;
> changed: 27273
SELECT (SELECT checksum(ROW(n, dense, ragged)) FROM vectors)
    = (SELECT checksum(ROW(n, dense, ragged)) FROM written WHERE NOT (n % 2 = 0 AND few[1] < 5)) AS same;
> same
> true
