-- A list after IN means the same as its comparisons with =.
CREATE TABLE t AS SELECT * FROM (VALUES
    (1, 1, DATE '2026-01-01', 1.0), (2, 2, DATE '2026-01-02', 1.1), (3, NULL, NULL, NULL), (4, 7, DATE '2026-01-07', 7.0)) x(id, status, day, price);
> changed: 4

-- A NULL among consecutive values matches nothing, and leaves the answer for other values unknown.
SELECT id, status IN (1, 2, NULL) AS listed, status NOT IN (1, 2, NULL) AS unlisted, status + 1 IN (2, 3, nullif(1, 1)) AS computed,
    day IN (DATE '2026-01-01', DATE '2026-01-02', NULL) AS days, price IN (1.0, 1.1, NULL) AS prices,
    status = 1 OR status = 2 OR status IN (NULL, 1) AS spelled_out
FROM t ORDER BY id;
> id | listed | unlisted | computed | days | prices | spelled_out
> 1 | true | false | true | true | true | true
> 2 | true | false | true | true | true | true
> 3 | NULL | NULL | NULL | NULL | NULL | NULL
> 4 | NULL | NULL | NULL | NULL | NULL | NULL
DELETE FROM t WHERE status NOT IN (1, 2, NULL);
DELETE FROM t WHERE status IN (1, 2, NULL);
> changed: 2
SELECT id FROM t ORDER BY id;
> id
> 3
> 4

-- Values are equal although their bits differ, and NaN is not although they do not.
CREATE TABLE odd AS SELECT * FROM (VALUES
    (1, REAL '-0.0', TIME '01:00:00+01:00', TIMESTAMP '1970-01-01 01:00:00 +01:00', nan()),
    (2, REAL '9', TIME '12:00:00+00:00', TIMESTAMP '2000-01-01 00:00:00 UTC', 1e0)) x(id, r, clock, moment, d);
> changed: 2
SELECT id FROM odd WHERE r IN (0, NULL);
> id
> 1
SELECT id FROM odd WHERE r = 0 OR r = 5;
> id
> 1
SELECT id FROM odd WHERE clock IN (TIME '00:00:00+00:00', NULL);
> id
> 1
SELECT id, r IN (0, NULL) AS zero, clock IN (TIME '00:00:00+00:00', NULL) AS clock,
    moment IN (TIMESTAMP '1970-01-01 00:00:00 UTC', TIMESTAMP '1970-01-01 00:00:01 UTC') AS moment,
    d IN (d, 5) AS itself, ARRAY[d] IN (ARRAY[d], ARRAY[5]) AS in_array
FROM odd ORDER BY id;
> id | zero | clock | moment | itself | in_array
> 1 | true | true | true | false | false
> 2 | NULL | NULL | false | true | true

-- A row that holds a NULL is unknown only to the items that its other fields match.
CREATE TABLE pairs AS SELECT * FROM (VALUES (1, 8, NULL), (2, 1, NULL), (3, 1, 2)) x(id, a, b);
> changed: 3
SELECT id, (a, b) IN ((1, 2), (7, 7)) AS constants, (a, b) IN ((1, 2), (id + 50, 7)) AS mixed, (a, b) = (1, 2) OR (a, b) = (7, 7) AS spelled_out,
    ARRAY[a, b] IN (ARRAY[1, 2], ARRAY[7], NULL) AS with_null, IF(id < 3, (a, b)) IN ((id, 1), (id, 2)) AS computed
FROM pairs ORDER BY id;
> id | constants | mixed | spelled_out | with_null | computed
> 1 | false | false | false | NULL | false
> 2 | NULL | NULL | NULL | NULL | false
> 3 | true | true | true | true | NULL
DELETE FROM pairs WHERE (a, b) NOT IN ((1, 2), (id + 50, 7));
> changed: 1

-- To compute one item changes neither the value that is looked for, nor whether a NULL was met.
SELECT id, a IN (id + 10, nullif(id + 10, 0)) AS neither, a IN (nullif(id + 10, 0), NULL) AS unknown,
    a IN (id - 1, CASE id + 1 WHEN 0 THEN 1 ELSE 50 END) AS matched
FROM pairs ORDER BY id;
> id | neither | unknown | matched
> 2 | false | NULL | true
> 3 | false | NULL | false

-- NaN takes no branch of a simple CASE, not even its own.
SELECT CASE nan() WHEN nan() THEN 'own' WHEN x THEN 'other' ELSE 'none' END AS branch FROM UNNEST(ARRAY[1e0]) u(x);
> branch
> none

-- An array of one repeated element is found as its equal is.
SELECT repeat(i, 3) IN (ARRAY[1, 1, 1], ARRAY[5]) AS listed, element_at(MAP(ARRAY[ARRAY[1, 1, 1], ARRAY[2], ARRAY[3], ARRAY[4]], ARRAY[1, 2, 3, 4]), repeat(i, 3)) AS entry
FROM (VALUES 1, 2) t(i) ORDER BY i;
> listed | entry
> true | 1
> false | NULL

-- The inner UNNEST gets its maps and rows in parts of one block, and pads each part with a NULL.
CREATE TABLE nested AS SELECT transform(sequence(1, 3000), i -> ARRAY[MAP(ARRAY['a'], ARRAY[i])]) AS maps,
    transform(sequence(1, 3000), i -> ARRAY[ROW(ROW(i))]) AS pairs;
> changed: 1
SELECT count(*) AS n, sum(element_at(m, 'a')) AS total FROM nested, UNNEST(maps) a(some_maps), UNNEST(some_maps, ARRAY[1, 2]) t(m, place);
> n | total
> 6000 | 4501500
SELECT count(r) AS n, max(place) AS last
FROM (SELECT r, row_number() OVER () AS place FROM nested, UNNEST(pairs) a(some_rows), UNNEST(some_rows, ARRAY[1, 2]) t(r, padding));
> n | last
> 3000 | 6000
