-- IN, ANY and ALL over a subquery mean the same as their comparisons, one by one.
CREATE TABLE t AS SELECT * FROM (VALUES (1, 1, 2), (2, 1, NULL), (3, 5, 5), (4, NULL, NULL), (5, 8, NULL)) x(id, a, b);
> changed: 5
CREATE TABLE known AS SELECT * FROM (VALUES (1, 2), (7, 7), (7, 7)) x(a, b);
> changed: 3
CREATE TABLE vague AS SELECT * FROM (VALUES (1, NULL), (5, 5)) x(a, b);
> changed: 2

-- Rows and arrays that hold a NULL.
SELECT id, (a, b) IN (SELECT a, b FROM known) AS known, (a, b) IN (SELECT a, b FROM vague) AS vague,
    (a, b) IN (SELECT a, b FROM known WHERE a > 9) AS nothing, ARRAY[a, b] IN (SELECT ARRAY[a, b] FROM vague) AS arrays,
    (a, b) IN (SELECT a, b FROM vague WHERE vague.a <= t.id + 2) AS correlated, (a, b) = ALL (SELECT a, b FROM known WHERE a = 1) AS all_equal,
    (a, b) <> ANY (SELECT a, b FROM vague) AS any_differs
FROM t ORDER BY id;
> id | known | vague | nothing | arrays | correlated | all_equal | any_differs
> 1 | true | NULL | false | NULL | NULL | true | true
> 2 | NULL | NULL | false | NULL | NULL | NULL | true
> 3 | false | true | false | true | true | false | true
> 4 | NULL | NULL | false | NULL | NULL | NULL | NULL
> 5 | false | false | false | false | false | false | true
SELECT id FROM t WHERE (a, b) NOT IN (SELECT a, b FROM known) ORDER BY id;
> id
> 3
> 5
SELECT id, cardinality(sketch) AS n FROM (SELECT id, a, b, approx_set(id) AS sketch FROM t GROUP BY 1, 2, 3)
WHERE (a, b) NOT IN (SELECT a, b FROM known) ORDER BY id;
> id | n
> 3 | 1
> 5 | 1
CREATE TABLE doomed AS SELECT * FROM t;
> changed: 5
DELETE FROM doomed WHERE (a, b) IN (SELECT a, b FROM vague);
> changed: 1
DELETE FROM doomed WHERE (a, b) NOT IN (SELECT a, b FROM known);
> changed: 1
SELECT id FROM doomed ORDER BY id;
> id
> 1
> 2
> 4

-- A NULL on the left.
SELECT id, a = ALL (SELECT a FROM known) AS all_equal, a <> ANY (SELECT a FROM known) AS any_differs,
    a = ALL (SELECT a FROM known WHERE a > 9) AS nothing, a = ALL (SELECT a FROM known WHERE known.b + t.id > 2) AS correlated
FROM t ORDER BY id;
> id | all_equal | any_differs | nothing | correlated
> 1 | false | true | true | false
> 2 | false | true | true | false
> 3 | false | true | true | false
> 4 | NULL | NULL | true | NULL
> 5 | false | true | true | false
DELETE FROM t WHERE a <> ANY (SELECT a FROM known);
> changed: 4
SELECT id FROM t ORDER BY id;
> id
> 4

-- NaN is neither equal to, less than nor greater than anything, and the two zeros are equal.
CREATE TABLE numbers AS SELECT * FROM (VALUES (1, nan()), (2, 1e0), (3, NULL), (4, -0e0)) x(id, d);
> changed: 4
SELECT id, d IN (SELECT d FROM numbers WHERE id < 3) AS listed, d IN (SELECT d FROM numbers WHERE id = 1) AS only_nan,
    d + 5 > ALL (SELECT d FROM numbers WHERE id < 3) AS above, d - 5 <= ALL (SELECT d FROM numbers WHERE id < 3) AS below,
    d >= ALL (SELECT 0e0) AS not_negative, d = ALL (SELECT d FROM numbers WHERE id < 3) AS all_equal,
    d + 5 > ANY (SELECT d FROM numbers WHERE id < 3) AS above_one, (id, d) IN (SELECT id, d FROM numbers) AS in_row
FROM numbers ORDER BY id;
> id | listed | only_nan | above | below | not_negative | all_equal | above_one | in_row
> 1 | false | false | false | false | false | false | false | false
> 2 | true | false | false | false | true | false | true | true
> 3 | NULL | NULL | NULL | NULL | NULL | NULL | NULL | NULL
> 4 | false | false | false | false | true | false | true | true
DELETE FROM numbers WHERE d IN (SELECT d FROM numbers);
> changed: 2
SELECT id FROM numbers ORDER BY id;
> id
> 1
> 3

-- A NaN of the type NUMBER does not hide the subquery's other values from ANY.
SELECT id, n < ANY (VALUES NUMBER 'NaN', NUMBER '1') AS below, n >= ANY (VALUES NUMBER 'NaN', NUMBER '1') AS not_below,
    n < ANY (SELECT NUMBER '1' WHERE false) AS below_none
FROM (VALUES (1, NUMBER '0'), (2, NUMBER '1'), (3, NUMBER 'NaN'), (4, NULL)) x(id, n) ORDER BY id;
> id | below | not_below | below_none
> 1 | true | false | false
> 2 | false | true | false
> 3 | false | false | false
> 4 | NULL | NULL | false

-- Arrays are compared also with the elements of a column of the same row.
SELECT id, v >= ALL (SELECT w FROM UNNEST(others) o(w)) AS greatest, v NOT IN (SELECT w FROM UNNEST(others) o(w)) AS absent
FROM (VALUES (1, ARRAY[2], ARRAY[ARRAY[1], ARRAY[2]]), (2, ARRAY[2], ARRAY[ARRAY[3], NULL]), (3, ARRAY[2], ARRAY[ARRAY[1], NULL]), (4, NULL, ARRAY[])) x(id, v, others)
ORDER BY id;
> id | greatest | absent
> 1 | true | false
> 2 | false | NULL
> 3 | NULL | NULL
> 4 | true | true

-- Two arrays of whole numbers are the same array of doubles, so a subquery cannot count on finding only one of them.
SELECT (SELECT a FROM (VALUES ARRAY[9007199254740992], ARRAY[9007199254740993]) i(a) WHERE a = o.d ORDER BY a LIMIT 1) AS least
FROM (VALUES ARRAY[9007199254740992e0], ARRAY[1e0]) o(d) ORDER BY d;
> ERROR: line 1:9: Given correlated subquery is not supported
