-- A seed fixes every value, on any machine and any number of nodes.
CREATE TABLE shipments AS SELECT * FROM TABLE(generate_shipments(scale => 0.3, seed => 7));
> changed: 300000
CREATE TABLE lanes AS SELECT * FROM TABLE(generate_lanes(scale => 0.3, seed => 7));
> changed: 1095
CREATE TABLE customers AS SELECT * FROM TABLE(generate_customers(scale => 0.3, seed => 7));
> changed: 6000
SELECT * FROM shipments WHERE shipment_id IN (1, 300000) ORDER BY 1;
> shipment_id | shipped | shipped_at | customer_id | lane_id | carrier | service | weight_kg | pieces | was_late | days_late
> 1 | 2026-01-01 | 2026-01-01 00:00:29.0 | 3 | 8 | Fathom | economy | 50.9 | 23 | false | 0
> 300000 | 2026-12-31 | 2026-12-31 23:59:19.0 | 344 | 1 | Halyard | standard | 139.43 | 11 | true | 1

SELECT shipment_id, lane_id, weight_kg FROM TABLE(generate_shipments(scale => 0.3, seed => 8)) WHERE shipment_id = 1;
> shipment_id | lane_id | weight_kg
> 1 | 493 | 39.45

-- Ids are distinct, every key has its row, and time never runs backwards.
SELECT count(DISTINCT shipment_id) AS joined FROM shipments JOIN lanes USING (lane_id) JOIN customers USING (customer_id);
> joined
> 300000

SELECT count_if(shipped_at < before) AS out_of_order
FROM (SELECT shipped_at, lag(shipped_at) OVER (ORDER BY shipment_id) AS before FROM shipments);
> out_of_order
> 0

-- Keys are skewed, and some values are missing.
SELECT customer_id, count(*) AS shipments FROM shipments WHERE customer_id IN (1, 10, 100, 1000) GROUP BY 1 ORDER BY 1;
> customer_id | shipments
> 1 | 24049
> 10 | 3365
> 100 | 342
> 1000 | 25

SELECT count(*) - count(weight_kg) AS no_weight, count(*) - count(service) AS no_service FROM shipments;
> no_weight | no_service
> 8922 | 5964

-- There is something to learn, also from the sensors.
SELECT distance_km > 1500 AS far, weight_kg > 120 AS heavy, 100 * count_if(was_late) / count(*) AS percent_late
FROM shipments JOIN lanes USING (lane_id) WHERE weight_kg IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;
> far | heavy | percent_late
> false | false | 15
> false | true | 10
> true | false | 20
> true | true | 68

SELECT was_late, count(*) AS readings, round(avg(shock_g), 1) AS shock
FROM TABLE(generate_sensors(scale => 0.3, seed => 7)) JOIN shipments USING (shipment_id) GROUP BY 1 ORDER BY 1;
> was_late | readings | shock
> false | 805584 | 1.1
> true | 394416 | 1.5

-- Wide examples have 256 inputs in all, and can be made in instalments.
SELECT count(*) AS examples, max(cardinality(signal)) + 3 AS inputs, count(DISTINCT label) AS classes, count(x1) AS with_x1
FROM TABLE(generate_examples(rows => 40000));
> examples | inputs | classes | with_x1
> 40000 | 256 | 16 | 35995

SELECT count(*) AS differences FROM (
    SELECT * FROM TABLE(generate_examples(rows => 100, first_id => 901))
    EXCEPT SELECT * FROM TABLE(generate_examples(rows => 1000)));
> differences
> 0

SELECT * FROM TABLE(generate_examples(rows => 10, inputs => 2));
> ERROR: inputs must be from 4 to 100000

SELECT * FROM TABLE(generate_shipments(scale => 0));
> ERROR: scale must be above 0 and at most 1e9
