-- A held-out loss is in the label's units, and must fit a float.
CREATE VIEW unit_rows AS SELECT n % 17 AS x, n % 17 * 2 + n % 3 AS y FROM UNNEST(sequence(1, 300)) t(n);
CREATE MODEL in_units WITH (label = 'y', task = 'regression', holdout = 0.2) AS SELECT x, y * 1e-25 AS y FROM unit_rows;
> ERROR: Label 'y' varies too little for a held-out loss; multiply it in the query so that it varies by about 1
CREATE MODEL in_units WITH (label = 'y', task = 'regression', holdout = 0.2) AS SELECT x, y * 1e20 AS y FROM unit_rows;
> ERROR: Label 'y' varies too much for a held-out loss; multiply it in the query so that it varies by about 1
CREATE MODEL in_units WITH (label = 'y', task = 'regression', holdout = 0.2) AS SELECT x, y * 1e-15 AS y FROM unit_rows;
-- quiet
TRAIN MODEL in_units TO VERSION 1;
SELECT holdout_loss BETWEEN 1e-30 AND 1e-26 AS judged FROM in_units.versions WHERE version = 1;
> judged
> true

-- Without a holdout any units will do.
CREATE OR REPLACE MODEL in_units WITH (label = 'y', task = 'regression') AS SELECT x, y * 1e-25 AS y FROM unit_rows;
DROP MODEL in_units;
DROP VIEW unit_rows;
