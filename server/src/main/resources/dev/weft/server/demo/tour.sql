-- Every node makes up its share of a freight company's year.
CREATE TABLE shipments AS SELECT * FROM TABLE(generate_shipments(scale => 0.3));
CREATE TABLE lanes AS SELECT * FROM TABLE(generate_lanes(scale => 0.3));
CREATE TABLE customers AS SELECT * FROM TABLE(generate_customers(scale => 0.3));
CREATE TABLE sensors AS SELECT * FROM TABLE(generate_sensors(scale => 0.3));

-- Ordinary SQL: who is late, and how often?
SELECT carrier, count(*) AS shipments, round(100e0 * count_if(was_late) / count(*), 1) AS percent_late
FROM shipments GROUP BY carrier ORDER BY percent_late DESC;

-- A model learns from any query. December is kept back to test it.
CREATE VIEW trips AS
SELECT s.shipment_id, s.shipped, s.weight_kg, s.carrier, s.service, l.distance_km, s.was_late
FROM shipments s JOIN lanes l ON s.lane_id = l.lane_id;
CREATE VIEW december AS SELECT * FROM trips WHERE shipped >= DATE '2026-12-01';
CREATE MODEL late WITH (label = 'was_late', id = 'shipment_id', hidden = ARRAY[512, 512], batch_size = 512, seed = 7)
AS SELECT shipment_id, weight_kg, carrier, service, distance_km, was_late FROM trips WHERE shipped < DATE '2026-12-01';

-- Training runs on the nodes, as joins and sums over blocks of weights.
TRAIN MODEL late FOR 1000 ITERATIONS;
SELECT (iteration + 199) / 200 * 200 AS up_to_iteration, round(avg(loss), 4) AS loss
FROM late.history GROUP BY 1 ORDER BY 1;

-- The weights are rows like any others.
SELECT layer, row_block, col_block, block FROM late.weights ORDER BY 1, 2, 3 LIMIT 3;
SELECT layer, count(*) AS blocks, round(sqrt(sum(pow(norm(block), 2))), 2) AS norm
FROM late.weights GROUP BY layer ORDER BY layer;

-- Scoring is a query too.
SELECT shipment_id, carrier, distance_km, was_late, prediction, probabilities
FROM TABLE(predict(model => 'late', input => TABLE(december))) ORDER BY shipment_id LIMIT 5;
SELECT round(accuracy, 3) AS accuracy, round(auc, 3) AS auc, round(log_loss, 3) AS log_loss, row_count
FROM TABLE(evaluate(model => 'late', input => TABLE(december)));
