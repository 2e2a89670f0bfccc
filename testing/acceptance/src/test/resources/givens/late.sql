CREATE MODEL late WITH (label = 'was_late', id = 'shipment_id', hidden = ARRAY[16], batch_size = 32)
AS SELECT shipment_id, weight_kg, carrier, distance_km, was_late FROM deliveries;
TRAIN MODEL late TO VERSION 1000;
