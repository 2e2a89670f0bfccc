-- Ids that round to one double are different ids. Those of these SIM cards all do.
CREATE VIEW sims AS SELECT CAST(DECIMAL '89440000000000000000' + n AS decimal(20, 0)) AS id, n % 3 AS plan, n % 2 AS y FROM TABLE(sequence(1, 5000)) t(n);
CREATE MODEL long_ids WITH (label = 'y', id = 'id', holdout = 0.2, batch_size = 100, hidden = ARRAY[4]) AS TABLE sims;
-- quiet
TRAIN MODEL long_ids TO VERSION 1;
SELECT holdout_loss > 0 AS judged FROM long_ids.versions WHERE version = 1;
> judged
> true
SELECT count(DISTINCT id) AS ids FROM TABLE(training_batch('long_ids', 1));
> ids
> 100
DROP MODEL long_ids;

-- So they are as a feature, in a model without an id.
CREATE MODEL long_features WITH (label = 'y', holdout = 0.2, batch_size = 100, hidden = ARRAY[4]) AS SELECT id, y FROM sims;
-- quiet
TRAIN MODEL long_features TO VERSION 1;
SELECT holdout_loss > 0 AS judged FROM long_features.versions WHERE version = 1;
> judged
> true
DROP MODEL long_features;

-- Timestamps of any precision are listed with all their digits, and with their zone.
CREATE MODEL precise_ids WITH (label = 'y', id = 'id', batch_size = 2) AS
SELECT * FROM (VALUES (TIMESTAMP '1969-12-31 23:59:59.123456789', 1, true), (TIMESTAMP '2020-01-01 00:00:00.000000001', 2, false)) t(id, x, y);
-- quiet
TRAIN MODEL precise_ids TO VERSION 1;
SELECT CAST(id AS varchar) AS id FROM TABLE(training_batch('precise_ids', 1)) ORDER BY 1;
> id
> 1969-12-31 23:59:59.123456789
> 2020-01-01 00:00:00.000000001
CREATE OR REPLACE MODEL precise_ids WITH (label = 'y', id = 'id', batch_size = 2) AS
SELECT * FROM (VALUES (TIMESTAMP '1969-12-31 23:59:59.123456 UTC', 1, true), (TIMESTAMP '2020-01-01 00:00:00.000001 Asia/Tokyo', 2, false)) t(id, x, y);
-- quiet
TRAIN MODEL precise_ids TO VERSION 1;
SELECT CAST(id AS varchar) AS id FROM TABLE(training_batch('precise_ids', 1)) ORDER BY 1;
> id
> 1969-12-31 23:59:59.123456 UTC
> 2020-01-01 00:00:00.000001 Asia/Tokyo
DROP MODEL precise_ids;
