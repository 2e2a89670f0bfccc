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
DROP MODEL aliased_scores;
