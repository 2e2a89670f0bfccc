-- A two-tower model. One tower turns a customer into a vector, the other a lane, and their dot product says how likely a
-- shipment of that customer on that lane is to be late. Each tower reads a learned vector for its key, and a few plain columns.
--
--     ./weft sql --server http://localhost:8080 -f examples/two_towers.sql

CREATE TABLE IF NOT EXISTS shipments AS SELECT * FROM TABLE(generate_shipments(scale => 0.1));
CREATE TABLE IF NOT EXISTS lanes AS SELECT * FROM TABLE(generate_lanes(scale => 0.1));
CREATE TABLE IF NOT EXISTS customers AS SELECT * FROM TABLE(generate_customers(scale => 0.1));
CREATE OR REPLACE VIEW pairs AS
SELECT customer_id, segment, lane_id, mode, distance_km, was_late
FROM shipments JOIN lanes USING (lane_id) JOIN customers USING (customer_id);

CREATE MODEL towers WITH (
    label = 'was_late', embed = ARRAY['customer_id', 'lane_id'], learning_rate = 0.01,
    inputs = MAP(ARRAY['firm', 'road'], ARRAY[ARRAY['segment'], ARRAY['mode', 'distance_km']]))
AS SELECT * FROM pairs
USING RECURSIVE
    vectors[0][t:1...2] AS (random_blocks(key_space, 16, stream => t, scale => 0.1)),
    w[0][t:1...2]       AS (random_blocks(16 + ARRAY[firm_width, road_width][t], 32, stream => 10 + t, scale => 0.2)),
    v[0][t:1...2]       AS (random_blocks(32, 8, stream => 20 + t, scale => 0.1)),

    x[i:1...][1]           AS (concat(matmul(keys[i][1], vectors[i-1][1]), firm[i])),
    x[i:1...][2]           AS (concat(matmul(keys[i][2], vectors[i-1][2]), road[i])),
    tower[i:1...][t:1...2] AS (matmul(relu(matmul(x[i][t], w[i-1][t])), v[i-1][t])),

    -- The first class, false, has the logit 0.
    logits[i:1...] AS (pad_columns(row_sums(tower[i][1] * tower[i][2]), 1, 0)),
    cost[i:1...]   AS (mean(cross_entropy(logits[i], labels[i])))
MINIMIZE cost[i] OVER vectors, w, v PREDICT logits[i];

TRAIN MODEL towers FOR 400 ITERATIONS;

SELECT auc FROM TABLE(evaluate(model => 'towers', input => TABLE(pairs)));
