-- What this release added, after the statements that all releases were given.
CREATE MODEL keyed WITH (
    label = 'label', embed = ARRAY['branch'], embedding_size = 4, hidden = ARRAY[8, 16, 8], residual = true, precision = 'mixed',
    optimizer = 'adamw', clip_norm = 1, warmup_iterations = 4, batch_size = 32, seed = 2, keep_versions = 1, keep_jobs = 1)
AS SELECT signal, branch, label FROM examples;
TRAIN MODEL keyed TO VERSION 6;
ALTER MODEL keyed SET TAG audit TO VERSION 6;
TRAIN MODEL keyed TO VERSION 12;
CREATE MODEL trial CLONE keyed WITH (learning_rate = 0.0003);
ALTER MODEL keyed RESTORE VERSION 6;

-- Without an id, the sides of this holdout and the order of the rows follow from the rows' hashes.
CREATE MODEL nameless WITH (label = 'label', hidden = ARRAY[8], holdout = 0.25, validate_every = 10, provisional_update = true, batch_size = 32)
AS SELECT signal, x1, branch, label FROM examples;
TRAIN MODEL nameless TO VERSION 10;
