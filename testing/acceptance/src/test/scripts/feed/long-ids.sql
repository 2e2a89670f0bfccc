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
