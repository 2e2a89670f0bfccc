-- A regression network with skip connections: three residual layers, each of which reads the sum of everything before it.
--
--     ./weft sql --server http://localhost:8080 -f examples/skip_connections.sql

CREATE MODEL price WITH (label = 'price', task = 'regression', batch_size = 128, learning_rate = 0.02, seed = 7)
AS SELECT l.quantity, p.retailprice, l.discount, l.extendedprice / 50000 AS price
   FROM tpch.tiny.lineitem l JOIN tpch.tiny.part p USING (partkey)
USING RECURSIVE
    -- Layer 0 widens the input, layers 1 to 3 are residual, and layer 4 is the output.
    w[0][l:0...4] AS (
        SELECT r, c, m FROM TABLE(random_blocks(
            if(l = 0, feature_width, 32), if(l = 4, 1, 32), stream => l, scale => if(l = 0, 0.5, 0.05)))),
    bias[0] AS (SELECT r, c, m FROM TABLE(zero_blocks(1, 1))),

    -- Forward. branch[i][0...l-1] is the union of all earlier branches.
    x[i:1...][0] AS (SELECT r, c, m FROM features[i]),
    x[i:1...][l:1...4] AS (SELECT r, c, sum(m) AS m FROM branch[i][0...l-1] GROUP BY r, c),
    z[i:1...][l:0...4] AS (
        SELECT x.r, w.c, sum(matmul(x.m, w.m)) AS m
        FROM x[i][l] x JOIN w[i-1][l] w ON x.c = w.r GROUP BY x.r, w.c),
    branch[i:1...][l:0...3] AS (SELECT r, c, relu(m) AS m FROM z[i][l]),
    estimate[i:1...] AS (SELECT z.r, z.c, z.m + b.m AS m FROM z[i][4] z JOIN bias[i-1] b ON z.c = b.c),

    miss[i:1...] AS (SELECT r, c, p.m - y.m AS m FROM estimate[i] p JOIN labels[i] y USING (r, c)),
    cost[i:1...] AS (SELECT sum(total(m * m)) / batch_size FROM miss[i]),

    -- Backward. A branch feeds every later layer, so its error is the sum of all of theirs.
    e[i:1...][4] AS (SELECT r, c, 2 * m / batch_size AS m FROM miss[i]),
    back[i:1...][l:1...4] AS (
        SELECT e.r, w.r AS c, sum(matmul(e.m, transpose(w.m))) AS m
        FROM e[i][l] e JOIN w[i-1][l] w ON e.c = w.c GROUP BY e.r, w.r),
    e[i:1...][l:0...3] AS (
        SELECT r, c, later.m * step(z.m) AS m
        FROM (SELECT r, c, sum(m) AS m FROM back[i][l+1...4] GROUP BY r, c) later JOIN z[i][l] z USING (r, c)),

    -- Update
    g[i:1...][l:0...4] AS (
        SELECT x.c AS r, e.c, sum(matmul(transpose(x.m), e.m)) AS m
        FROM x[i][l] x JOIN e[i][l] e ON x.r = e.r GROUP BY x.c, e.c),
    w[i:1...][l:0...4] AS (
        SELECT r, c, w.m - learning_rate * g.m AS m FROM w[i-1][l] w JOIN g[i][l] g USING (r, c)),
    bias[i:1...] AS (
        SELECT b.r, b.c, b.m - learning_rate * g.m AS m
        FROM bias[i-1] b JOIN (SELECT c, sum(col_sums(m)) AS m FROM e[i][4] GROUP BY c) g ON b.c = g.c)
LOSS cost[i] PREDICT estimate[i];

TRAIN MODEL price FOR 200 ITERATIONS;

SELECT iteration, loss FROM price.history WHERE iteration IN (1, 10, 100, 200) ORDER BY iteration;
