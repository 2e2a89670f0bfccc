-- A gated residual network that tells whether a shipment will be late. Each block computes a candidate and a gate in one
-- product, lets the gate decide how much of the candidate joins the stream, and normalises the result.
--
--     ./weft sql --server http://localhost:8080 -f examples/gated_residual.sql

CREATE TABLE IF NOT EXISTS shipments AS SELECT * FROM TABLE(generate_shipments(scale => 0.1));
CREATE TABLE IF NOT EXISTS lanes AS SELECT * FROM TABLE(generate_lanes(scale => 0.1));

CREATE MODEL gated WITH (
    label = 'was_late', optimizer = 'adamw', learning_rate = 0.003, warmup_iterations = 20, decay_iterations = 380, clip_norm = 1)
AS SELECT shipped_at, carrier, service, weight_kg, pieces, mode, distance_km, was_late FROM shipments JOIN lanes USING (lane_id)
USING RECURSIVE
    first[0]          AS (random_blocks(feature_width, 32, stream => 0, scale => 0.2)),
    up[0][l:1...3]    AS (random_blocks(32, 32, stream => l, scale => 0.2)),
    gates[0][l:1...3] AS (random_blocks(32, 64, stream => 10 + l, scale => 0.1)),
    gain[0][l:1...3]  AS (constant_blocks(1, 32, 1)),
    head[0]           AS (zero_blocks(32, label_width)),

    h[i:1...][0]          AS (matmul(features[i], first[i-1])),
    pair[i:1...][l:1...3] AS (matmul(dropout(gelu(matmul(h[i][l-1], up[i-1][l])), 0.1, l), gates[i-1][l])),
    h[i:1...][l:1...3]    AS (
        layer_norm(h[i][l-1] + columns(pair[i][l], 1, 32) * sigmoid(columns(pair[i][l], 33, 32))) * gain[i-1][l]),
    logits[i:1...]        AS (matmul(h[i][3], head[i-1])),
    cost[i:1...]          AS (mean(cross_entropy(logits[i], labels[i])))
MINIMIZE cost[i] OVER first, up, gates, gain, head PREDICT logits[i];

TRAIN MODEL gated FOR 400 ITERATIONS;

SELECT auc FROM TABLE(evaluate(model => 'gated', input => TABLE(SELECT * FROM shipments JOIN lanes USING (lane_id))));
