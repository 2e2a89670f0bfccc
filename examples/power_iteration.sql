-- No network at all: the first principal component of a table, by power iteration on a running mean of its covariance.
--
--     ./weft sql --server http://localhost:8080 -f examples/power_iteration.sql

CREATE TABLE IF NOT EXISTS lineitem AS SELECT * FROM tpch.tiny.lineitem;

CREATE MODEL component WITH (batch_size = 256, seed = 7)
AS SELECT quantity, extendedprice, extendedprice * (1 - discount) AS paid, discount, tax FROM lineitem
USING RECURSIVE
    covariance[0] AS (SELECT r, c, m FROM TABLE(zero_blocks(feature_width, feature_width))),
    direction[0]  AS (SELECT r, c, m FROM TABLE(random_blocks(feature_width, 1, distribution => 'uniform'))),

    sample[i:1...] AS (
        SELECT a.c AS r, b.c, sum(matmul(transpose(a.m), b.m)) / batch_size AS m
        FROM features[i] a JOIN features[i] b ON a.r = b.r GROUP BY a.c, b.c),
    covariance[i:1...] AS (
        SELECT r, c, old.m + (s.m - old.m) / i AS m FROM covariance[i-1] old JOIN sample[i] s USING (r, c)),

    stretched[i:1...] AS (
        SELECT a.r, v.c, sum(matmul(a.m, v.m)) AS m
        FROM covariance[i] a JOIN direction[i-1] v ON a.c = v.r GROUP BY a.r, v.c),
    eigenvalue[i:1...] AS (SELECT sqrt(sum(pow(norm(m), 2))) FROM stretched[i]),
    direction[i:1...] AS (SELECT s.r, s.c, s.m / e.m AS m FROM stretched[i] s CROSS JOIN eigenvalue[i] e),

    -- How far the direction still moves.
    movement[i:1...] AS (
        SELECT sqrt(sum(pow(norm(new.m - old.m), 2))) FROM direction[i] new JOIN direction[i-1] old USING (r, c)),
    score[i:1...] AS (
        SELECT x.r, v.c, sum(matmul(x.m, v.m)) AS m
        FROM features[i] x JOIN direction[i-1] v ON x.c = v.r GROUP BY x.r, v.c)
LOSS movement[i] PREDICT score[i];

TRAIN MODEL component FOR 50 ITERATIONS;

SELECT to_array(transpose(block)) AS direction FROM component.direction;
