-- A total has its row under a LIMIT too, even if there are no rows to group.
CREATE TABLE nothing (a bigint);
SELECT a, grouping(a) AS total FROM nothing GROUP BY ROLLUP (a) LIMIT 5;
> a | total
> NULL | 1
SELECT count(*) AS n FROM (SELECT 1 FROM nothing GROUP BY GROUPING SETS ((), (), ()) LIMIT 2);
> n
> 2

-- A condition tells one instant in two zones apart, in a row of sums and in a join below a sum.
CREATE TABLE calls AS SELECT t, n FROM UNNEST(sequence(1, 4)),
    (VALUES (TIMESTAMP '2026-01-01 10:00:00 Europe/London', BIGINT '1'), (TIMESTAMP '2026-01-01 19:00:00 Asia/Tokyo', 10)) x(t, n);
> changed: 8
SELECT sum(IF(hour(t) = 1, n)) AS night, sum(IF(hour(t) = 10, n)) AS morning, sum(IF(hour(t) = 12, n)) AS noon, sum(IF(hour(t) = 19, n)) AS evening
FROM calls;
> night | morning | noon | evening
> NULL | 4 | NULL | 40
CREATE TABLE shifts AS SELECT 'early' AS name, TIMESTAMP '2026-01-01 10:00:00 UTC' AS t, BIGINT '12' AS hours;
> changed: 1
SELECT name, sum(n) AS n FROM calls c JOIN shifts s ON c.t = s.t AND hour(c.t) + hours < 24 GROUP BY name;
> name | n
> early | 4

-- A row of sums draws a random number for each row, and leaves out the rows that none of them takes.
SELECT sum(IF(random() < p, n)) BETWEEN 1 AND 999 AS a, sum(IF(random() > p, n)) BETWEEN 1 AND 999 AS b,
    sum(IF(random() <= p, n)) BETWEEN 1 AND 999 AS c, sum(IF(random() >= p, n)) BETWEEN 1 AND 999 AS d
FROM UNNEST(repeat(0.5e0, 1000), repeat(BIGINT '1', 1000)) x(p, n);
> a | b | c | d
> true | true | true | true
SELECT sum(IF(k = 1, n)) AS a, sum(IF(k = 2, n)) AS b, sum(IF(k = 3, n)) AS c, sum(IF(k = 4, n)) AS d
FROM UNNEST(ARRAY[1, 9, 9], ARRAY[1, 9223372036854775807, 9223372036854775807]) x(k, n);
> a | b | c | d
> 1 | NULL | NULL | NULL

-- An aggregate with lambdas can stand beside a distinct one.
SELECT count(DISTINCT n) AS kinds, reduce_agg(n, 0, (a, b) -> a + b, (a, b) -> a + b) AS total FROM calls;
> kinds | total
> 2 | 44

-- A limit around a limit with ties takes some of that one's rows.
CREATE TABLE scores AS SELECT * FROM UNNEST(ARRAY[1, 2, 3, 9, 9, 4]) x(score);
> changed: 6
SELECT * FROM (SELECT score FROM scores ORDER BY score DESC FETCH FIRST 1 ROW WITH TIES) LIMIT 3;
> score
> 9
> 9
SELECT score + 1 AS more FROM (SELECT score FROM scores ORDER BY score DESC FETCH FIRST 2 ROWS WITH TIES) LIMIT 1;
> more
> 10

-- That holds in a subquery too, where nothing sorts the ties afterwards.
SELECT (SELECT score FROM (SELECT score FROM scores ORDER BY score DESC FETCH FIRST 2 ROWS WITH TIES) LIMIT 1) AS best;
> best
> 9

-- Ties are chosen among the rows that an offset leaves, and come in their order also if all rows are taken.
SELECT * FROM (SELECT score FROM scores ORDER BY score OFFSET 2) ORDER BY score DESC FETCH FIRST 1 ROW WITH TIES;
> score
> 9
> 9
SELECT score FROM scores ORDER BY score OFFSET 4 FETCH FIRST 1 ROW WITH TIES;
> score
> 9
> 9
SELECT * FROM (VALUES 3, 1, 2) x(n) ORDER BY n FETCH FIRST 5 ROWS WITH TIES;
> n
> 1
> 2
> 3
SELECT * FROM (SELECT score FROM scores ORDER BY score LIMIT 3) ORDER BY score DESC FETCH FIRST 5 ROWS WITH TIES;
> score
> 3
> 2
> 1

-- Any expression may stand beside an aggregate, if its operands are the same throughout a group.
SELECT current_catalog AS here, current_user || current_schema || current_path IS NOT NULL AS named, count(*) AS n FROM (VALUES 1, 2);
> here | named | n
> weft | true | 2
SELECT OVERLAY(s PLACING max(r) FROM 2) AS laid, (s || max(r)).length() AS letters, varchar::chr(64 + count(*)) AS letter, UNIQUE (SELECT 1) AS once
FROM (VALUES ('abc', 'x'), ('abc', 'y')) t(s, r) GROUP BY s;
> laid | letters | letter | once
> ayc | 4 | B | true
SELECT j.a[*] AS list, count(*) AS n FROM (VALUES JSON '{"a": [1]}') t(j) GROUP BY j;
> list | n
> [1] | 1
SELECT OVERLAY(s PLACING r FROM 2) FROM (VALUES ('abc', 'x')) t(s, r) GROUP BY s;
> ERROR: line 1:8: 'OVERLAY(s PLACING r FROM 2)' must be an aggregate expression or appear in GROUP BY clause
SELECT varchar::chr(n), count(*) FROM (VALUES 65) t(n);
> ERROR: line 1:8: 'varchar::chr(n)' must be an aggregate expression or appear in GROUP BY clause

-- A list has all its values, whatever their number.
SELECT length(listagg('x', '') WITHIN GROUP (ORDER BY i)) AS all_values FROM UNNEST(sequence(1, 2048)) t(i);
> all_values
> 2048
SELECT count_if(length(list) <> i) AS short FROM (SELECT i, listagg('x', '') WITHIN GROUP (ORDER BY i) OVER (ORDER BY i) AS list FROM UNNEST(sequence(1, 1030)) t(i));
> short
> 0
SELECT i % 2, "listagg"('x', '', true, '', false) FROM UNNEST(sequence(1, 4)) t(i) GROUP BY 1;
> ERROR: listagg needs WITHIN GROUP (ORDER BY ...)
SELECT map_values(numeric_histogram(5, x)) AS weights FROM (VALUES nan(), nan(), 1e0) t(x);
> weights
> [1.0, 2.0]

-- A plain aggregate covers all rows, beside a distinct one of a column that a join makes equal.
SELECT shop, count(*) AS sales, min(items.item) AS least, count(DISTINCT sold.item) AS kinds
FROM (VALUES ('north', 4), ('north', 6), ('north', 6), ('south', 8)) sold(shop, item) RIGHT JOIN (VALUES 4, 6, 8, 9) items(item) ON sold.item = items.item
WHERE sold.item > (SELECT min(floor) FROM (VALUES 0, 1) t(floor)) GROUP BY shop ORDER BY shop;
> shop | sales | least | kinds
> north | 3 | 4 | 2
> south | 1 | 8 | 1

-- Threads do not share what a lambda's functions keep.
CREATE TABLE many AS SELECT a * 1000 + b AS id FROM UNNEST(sequence(0, 199)) p(a), UNNEST(sequence(0, 999)) q(b);
> changed: 200000
INSERT INTO many SELECT id + 200000 FROM many;
> changed: 200000
INSERT INTO many SELECT id + 400000 FROM many;
> changed: 400000
SELECT count_if(total <> 4 * g) AS wrong FROM (
    SELECT id / 4 AS g, reduce_agg(id / 4, 0, (sum, x) -> sum + array_max(array_distinct(ARRAY[x, x, -1])), (a, b) -> array_max(array_distinct(ARRAY[a, a, -1])) + b) AS total
    FROM many GROUP BY 1);
> wrong
> 0

-- Among the rows that tie for the key, the ORDER BY says which are kept, and in what order.
SELECT array_join(max_by(n, n % 3, 5 ORDER BY n), ' ') AS greatest, array_join(min_by(CAST(n AS varchar), n / 20, 12 ORDER BY n DESC), ' ') AS least
FROM UNNEST(sequence(11, 60)) t(n);
> greatest | least
> 11 14 17 20 23 | 19 18 17 16 15 14 13 12 11 39 38 37
