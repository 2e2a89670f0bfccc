CREATE TABLE shipments AS SELECT * FROM TABLE(generate_shipments(scale => 0.01));
CREATE TABLE lanes AS SELECT * FROM TABLE(generate_lanes(scale => 0.01));
CREATE TABLE customers AS SELECT * FROM TABLE(generate_customers(scale => 0.01));
CREATE TABLE sensors AS SELECT * FROM TABLE(generate_sensors(scale => 0.01));
CREATE VIEW deliveries AS SELECT s.*, l.distance_km FROM shipments s JOIN lanes l ON s.lane_id = l.lane_id;
CREATE VIEW december AS SELECT * FROM deliveries WHERE shipped >= DATE '2026-12-01';
CREATE VIEW todays_shipments AS SELECT * FROM deliveries WHERE shipped = DATE '2026-12-30';
