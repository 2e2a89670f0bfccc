-- A seed fixes every value, on any machine and any number of nodes.
CREATE TABLE shipments AS SELECT * FROM TABLE(generate_shipments(scale => 0.3, seed => 7));
CREATE TABLE lanes AS SELECT * FROM TABLE(generate_lanes(scale => 0.3, seed => 7));
CREATE TABLE customers AS SELECT * FROM TABLE(generate_customers(scale => 0.3, seed => 7));
SELECT * FROM shipments WHERE shipment_id IN (1, 300000) ORDER BY 1;

SELECT shipment_id, lane_id, weight_kg FROM TABLE(generate_shipments(scale => 0.3, seed => 8)) WHERE shipment_id = 1;

-- Ids are distinct, every key has its row, and time never runs backwards.
SELECT count(DISTINCT shipment_id) AS joined FROM shipments JOIN lanes USING (lane_id) JOIN customers USING (customer_id);

SELECT count_if(shipped_at < before) AS out_of_order
FROM (SELECT shipped_at, lag(shipped_at) OVER (ORDER BY shipment_id) AS before FROM shipments);

-- Keys are skewed, and some values are missing.
SELECT customer_id, count(*) AS shipments FROM shipments WHERE customer_id IN (1, 10, 100, 1000) GROUP BY 1 ORDER BY 1;

SELECT count(*) - count(weight_kg) AS no_weight, count(*) - count(service) AS no_service FROM shipments;

-- There is something to learn, also from the sensors.
SELECT distance_km > 1500 AS far, weight_kg > 120 AS heavy, 100 * count_if(was_late) / count(*) AS percent_late
FROM shipments JOIN lanes USING (lane_id) WHERE weight_kg IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

SELECT was_late, count(*) AS readings, round(avg(shock_g), 1) AS shock
FROM TABLE(generate_sensors(scale => 0.3, seed => 7)) JOIN shipments USING (shipment_id) GROUP BY 1 ORDER BY 1;

-- Wide examples have 256 inputs in all, and can be made in instalments.
SELECT count(*) AS examples, max(cardinality(signal)) + 3 AS inputs, count(DISTINCT label) AS classes, count(x1) AS with_x1
FROM TABLE(generate_examples(rows => 40000));

SELECT count(*) AS differences FROM (
    SELECT * FROM TABLE(generate_examples(rows => 100, first_id => 901))
    EXCEPT SELECT * FROM TABLE(generate_examples(rows => 1000)));

SELECT * FROM TABLE(generate_examples(rows => 10, inputs => 2));

SELECT * FROM TABLE(generate_shipments(scale => 0));
