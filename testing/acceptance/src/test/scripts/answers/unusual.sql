-- A statement gets its answer, or an error that says what is wrong with it.
CREATE TABLE t AS SELECT * FROM (VALUES (1, 'a'), (2, 'b')) t(k, name);
> changed: 2

-- VALUES may have subqueries.
VALUES (SELECT 1), 2.5, (SELECT k FROM t WHERE k > 5), (SELECT max(k) FROM t);
> _col0
> 1.0
> 2.5
> NULL
> 2.0
VALUES (EXISTS (TABLE t), 3 IN (SELECT k FROM t), 3 > ALL (SELECT k FROM t));
> _col0 | _col1 | _col2
> true | false | true
SELECT k, v FROM t, LATERAL (VALUES (SELECT count(*) FROM t), 7) l(v) ORDER BY k, v;
> k | v
> 1 | 2
> 1 | 7
> 2 | 2
> 2 | 7
INSERT INTO t VALUES ((SELECT max(k) + 1 FROM t), 'c'), (9, (SELECT min(name) FROM t));
> changed: 2
SELECT * FROM t ORDER BY k;
> k | name
> 1 | a
> 2 | b
> 3 | c
> 9 | a
VALUES (SELECT k FROM t);
> ERROR: Scalar sub-query has returned multiple rows
CREATE TABLE short (code varchar(2));
INSERT INTO short VALUES (SELECT 'abc'), 'a';
> ERROR: Cannot truncate non-space characters when casting from varchar(3) to varchar(2) on INSERT
WITH drawn(x) AS (VALUES (SELECT random()), (SELECT count(*) FROM t) + random()) SELECT count(*) AS alike FROM drawn a JOIN drawn b USING (x);
> alike
> 2

-- A subquery may repeat an outer column beside other subqueries.
SELECT k, (SELECT count(*) FROM t) AS n, k >= ALL (SELECT k FROM t) AS greatest FROM t o WHERE (SELECT o.k) > 2 ORDER BY k;
> k | n | greatest
> 3 | 4 | false
> 9 | 4 | true

SELECT try(mod(k, 0)) AS a, try(mod(BIGINT '1', k - 1)) AS b, try(mod(SMALLINT '1', SMALLINT '0')) AS c, try(mod(TINYINT '1', TINYINT '0')) AS d, mod(-7, k + 2) AS e FROM t WHERE k = 1;
> a | b | c | d | e
> NULL | NULL | NULL | NULL | -1
SELECT mod(k, 0) FROM t;
> ERROR: Division by zero

SELECT to_hex(hmac_md5(X'', X'')) AS md5, to_hex(hmac_sha1(X'', X'')) AS sha1,
    to_hex(substr(hmac_sha256(X'', X''), 1, 8)) AS sha256, to_hex(substr(hmac_sha512(X'', X''), 1, 8)) AS sha512;
> md5 | sha1 | sha256 | sha512
> 74E6F7298A9C2D168935F58C001BAD88 | FBDB1D1B18AA6C08324B7D64B71FB76370690E1D | B613679A0814D9EC | B936CEE86C9F87AA

SELECT transform(ARRAY[JSON '{"p": 1}', JSON '{}'], j -> j.p.bigint()) AS one,
    zip_with(ARRAY[JSON '{"p": 1}'], ARRAY[JSON '{"p": 20}'], (a, b) -> transform(ARRAY[300], n -> n + b.p.bigint() - a.p.bigint() + j.p.bigint())) AS nested
FROM (VALUES JSON '{"p": 4000}') t(j);
> one | nested
> [1, NULL] | [[4319]]
SELECT transform(ARRAY[JSON '{"p": 3}'], j -> j.p.bigint()) AS number, transform(ARRAY[JSON '{"p": 3}'], j -> j.p) AS text, j.p.bigint() AS outside
FROM (VALUES JSON '{"p": 9}') t(j) GROUP BY j.p.bigint(), j.p;
> number | text | outside
> [3] | [[3]] | 9
SELECT j.a.bigint() AS a, count(*) AS n FROM (VALUES JSON '{"a": 1}', JSON '{"a": 1, "b": 2}', JSON '{"a": 2}') t(j) GROUP BY AUTO ORDER BY 1;
> a | n
> 1 | 2
> 2 | 1

SELECT map_keys(CAST(MAP(ARRAY[MAP(ARRAY[k], ARRAY[2])], ARRAY[3]) AS map(map(bigint, bigint), bigint)))[1][1] AS inner_value FROM t WHERE k = 1;
> inner_value
> 2

UPDATE t SET k = 1, K = 2;
> ERROR: line 1:21: Column 'k' is set more than once
SELECT * FROM TABLE(sequence(1, reduce(ARRAY[1, 2], 0, (a, b) -> a + b, a -> a)));
> ERROR: line 1:33: Constant expression cannot contain a lambda; write its value
CREATE TABLE parted (a integer) WITH (partitioned_by = transform(ARRAY['A'], name -> lower(name)));
> ERROR: line 1:39: Invalid value for catalog 'weft' table property 'partitioned_by': Cannot convert [transform(ARRAY['A'], (name) -> lower(name))] to array(varchar)

-- A name that is missing lists nothing.
CREATE TABLE listed (x integer);
SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema AND table_name IN ('listed', 'missing', 'absent');
> table_name
> listed

SELECT i, (date_add('day', i, DATE '2031-05-01'), INTERVAL '1' DAY) OVERLAPS (DATE '2031-05-01', INTERVAL '1' DAY) AS meets
FROM UNNEST(sequence(0, 2)) t(i) WHERE (date_add('day', i, DATE '2031-05-01'), DATE '2031-05-09') OVERLAPS (DATE '2031-05-01', DATE '2031-05-03') ORDER BY i;
> i | meets
> 0 | true
> 1 | false
