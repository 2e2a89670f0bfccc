-- A comparison of rows, arrays or maps is NULL when a part that decides it is.
CREATE TABLE t AS SELECT * FROM (VALUES (1, 1, 2), (2, 1, NULL), (3, 5, 5)) x(id, a, b);
> changed: 3
SELECT id, coalesce((a, b) = (1, 2), false) AS equal, coalesce((a, b) <> (1, 2), true) AS differs,
    coalesce((a, b) IN ((1, 2), (3, 4)), false) AS listed, coalesce(ARRAY[a, b] = ARRAY[1, 2], false) AS arrays,
    ((a, b) = (1, 2)) IS NULL AS unknown, (map(ARRAY[a], ARRAY[b]) = map(ARRAY[1], ARRAY[2])) IS NULL AS unknown_map
FROM t ORDER BY id;
> id | equal | differs | listed | arrays | unknown | unknown_map
> 1 | true | false | true | true | false | false
> 2 | false | true | false | false | true | true
> 3 | false | true | false | false | false | false

CREATE TABLE strict (flag boolean NOT NULL);
INSERT INTO strict SELECT (a, b) = (1, 2) FROM t;
> ERROR: NULL value not allowed for NOT NULL column: flag
INSERT INTO strict VALUES true;
> changed: 1
UPDATE strict SET flag = (flag, CAST(NULL AS integer)) = (true, 2);
> ERROR: NULL value not allowed for NOT NULL column: flag
SELECT * FROM strict;
> flag
> true

-- An array that holds a NaN or a NULL is in no order with others.
CREATE TABLE arrays AS SELECT * FROM (VALUES (1, ARRAY[nan()], ARRAY[NULL]), (2, ARRAY[0e0], ARRAY[1])) x(id, v, w);
> changed: 2
SELECT id, NOT (v < ARRAY[1e0]) AS not_less FROM arrays ORDER BY id;
> id | not_less
> 1 | true
> 2 | false
SELECT id FROM arrays WHERE NOT (v < ARRAY[1e0]);
> id
> 1
-- Beside a condition that narrows the scan, the others are written anew from their ranges.
SELECT id FROM arrays WHERE id > 0 AND (v < ARRAY[1e0] OR v > ARRAY[-1e0]);
> id
> 2
SELECT id FROM arrays WHERE id > 0 AND w IS NOT DISTINCT FROM ARRAY[CAST(NULL AS integer)];
> id
> 1
SELECT id FROM arrays WHERE id > 0 AND w IS DISTINCT FROM ARRAY[1];
> id
> 1
DELETE FROM arrays WHERE id > 0 AND (w <> ARRAY[5] OR w NOT IN (ARRAY[7], ARRAY[8]));
> changed: 1
