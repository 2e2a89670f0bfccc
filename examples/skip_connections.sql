-- A regression network with skip connections: three residual layers, each of which reads the sum of everything before it.
--
--     ./weft sql --server http://localhost:8080 -f examples/skip_connections.sql

CREATE TABLE IF NOT EXISTS lineitem AS SELECT * FROM tpch.tiny.lineitem;
CREATE TABLE IF NOT EXISTS part AS SELECT * FROM tpch.tiny.part;

CREATE MODEL price WITH (label = 'price', task = 'regression', optimizer = 'sgd', learning_rate = 0.02, batch_size = 128, seed = 7)
AS SELECT l.quantity, p.retailprice, l.discount, l.extendedprice AS price FROM lineitem l JOIN part p USING (partkey)
USING RECURSIVE
    -- Layer 0 widens the input, layers 1 to 3 are residual, and layer 4 is the output.
    w[0][l:0...4] AS (random_blocks(if(l = 0, feature_width, 32), if(l = 4, 1, 32), stream => l, scale => if(l = 0, 0.5, 0.05))),
    bias[0]       AS (zero_blocks(1, 1)),

    -- branch[i][0...l-1] is the union of all earlier branches.
    branch[i:1...][0]       AS (relu(matmul(features[i], w[i-1][0]))),
    branch[i:1...][l:1...3] AS (relu(matmul(sum(branch[i][0...l-1]), w[i-1][l]))),
    estimate[i:1...]        AS (matmul(sum(branch[i][0...3]), w[i-1][4]) + bias[i-1]),
    cost[i:1...]            AS (mean(pow(estimate[i] - labels[i], 2)))
MINIMIZE cost[i] OVER w, bias PREDICT estimate[i];

TRAIN MODEL price FOR 200 ITERATIONS;

SELECT iteration, loss FROM price.history WHERE iteration IN (1, 10, 100, 200) ORDER BY iteration;
