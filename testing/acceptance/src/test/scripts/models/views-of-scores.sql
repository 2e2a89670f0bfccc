-- A function's alias covers only its own columns, so those that it passes on may come and go.
CREATE TABLE parcels AS SELECT * FROM (VALUES (1, 0, 0.5e0, true), (2, 0, 1.5e0, false)) t (id, unused, x, late);
> changed: 2
-- quiet
CREATE MODEL aliased_scores WITH (label = 'late', hidden = ARRAY[2]) AS SELECT x, late FROM parcels;
-- quiet
TRAIN MODEL aliased_scores FOR 1 ITERATION;
CREATE VIEW scores AS SELECT id AS parcel, p.* FROM TABLE(predict('aliased_scores', TABLE(parcels))) p WHERE id = 1;
ALTER TABLE parcels DROP COLUMN unused;
SELECT parcel FROM scores;
> parcel
> 1

-- A column of the input may have the name of one of the function's, or of another of the input's.
ALTER TABLE parcels ADD COLUMN prediction varchar;
ALTER TABLE parcels ADD COLUMN unused integer;
CREATE VIEW rescored AS SELECT id, p.prediction, parcels.prediction AS earlier FROM TABLE(predict('aliased_scores', TABLE(parcels))) p;
CREATE VIEW restarred AS SELECT p.*, id FROM TABLE(predict('aliased_scores', TABLE(SELECT * FROM parcels WHERE id = 2))) p
  WHERE p.prediction IS NOT NULL;
CREATE VIEW doubled AS SELECT x, prediction FROM TABLE(predict('aliased_scores', TABLE(SELECT * FROM (SELECT id, x, x + 1 FROM parcels) a JOIN (VALUES 1) b (id) ON a.id = b.id)));
CREATE VIEW sure AS SELECT id FROM (VALUES 1, 3) parcels (id) WHERE id IN (SELECT id FROM TABLE(predict('aliased_scores', TABLE(SELECT id, x FROM parcels) t)) p (a, b, c));
CREATE OR REPLACE TABLE parcels AS SELECT 0 AS probabilities, 'old' AS prediction, late, x, id FROM parcels;
> changed: 2
SELECT id, typeof(prediction) AS type, earlier FROM rescored ORDER BY id;
> id | type | earlier
> 1 | boolean | old
> 2 | boolean | old
SELECT id, typeof(probabilities) AS type FROM restarred;
> id | type
> 2 | array(double)
SELECT x FROM doubled;
> x
> 0.5
TABLE sure;
> id
> 1
DROP MODEL aliased_scores;
