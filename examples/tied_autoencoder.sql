-- An autoencoder whose decoder is the transpose of its encoder. It has no label: it learns to give back its input.
-- It is written as joins and aggregations, and has an optimizer of its own, which reads GRADIENT as a table.
--
--     ./weft sql --server http://localhost:8080 -f examples/tied_autoencoder.sql

CREATE TABLE IF NOT EXISTS lineitem AS SELECT * FROM tpch.tiny.lineitem;

CREATE MODEL codes WITH (batch_size = 128, learning_rate = 0.02, seed = 7)
AS SELECT quantity, extendedprice, extendedprice * (1 - discount) AS paid,
          date_diff('day', DATE '1992-01-01', shipdate) AS shipped,
          date_diff('day', DATE '1992-01-01', commitdate) AS promised,
          date_diff('day', DATE '1992-01-01', receiptdate) AS received
   FROM lineitem
USING RECURSIVE
    w[0]        AS (SELECT r, c, m FROM TABLE(random_blocks(feature_width, 3, scale => 0.1))),
    velocity[0] AS (SELECT r, c, m FROM TABLE(zero_blocks(feature_width, 3))),

    code[i:1...] AS (
        SELECT x.r, w.c, tanh(sum(matmul(x.m, w.m))) AS m
        FROM features[i] x JOIN w[i-1] w ON x.c = w.r GROUP BY x.r, w.c),
    rebuilt[i:1...] AS (
        SELECT h.r, w.r AS c, sum(matmul(h.m, transpose(w.m))) AS m
        FROM code[i] h JOIN w[i-1] w ON h.c = w.c GROUP BY h.r, w.r),
    cost[i:1...] AS (
        SELECT sum(pow(norm(y.m - x.m), 2)) / (2 * batch_size) FROM rebuilt[i] y JOIN features[i] x USING (r, c)),

    -- The weights are used twice, and their gradient is the sum over both uses.
    velocity[i:1...] AS (
        SELECT r, c, 0.9 * v.m + g.m AS m FROM velocity[i-1] v JOIN GRADIENT(cost[i], w[i-1]) g USING (r, c)),
    w[i:1...] AS (SELECT r, c, w.m - learning_rate * v.m AS m FROM w[i-1] w JOIN velocity[i] v USING (r, c))
LOSS cost[i] PREDICT code[i];

TRAIN MODEL codes FOR 200 ITERATIONS;

SELECT iteration, loss FROM codes.history WHERE iteration IN (1, 10, 100, 200) ORDER BY iteration;
