-- These bits are the same on every machine and in every release. They depend on the generator, the encoding, the order
-- of batches, the initial weights, dropout, the kernels and the optimizers. A refactor must not rewrite this file.
CREATE TABLE examples AS SELECT * FROM TABLE(generate_examples(rows => 3000, inputs => 20, classes => 4, seed => 3));
> changed: 3000

CREATE MODEL pinned_classifier WITH (label = 'label', hidden = ARRAY[37, 19], dropout = 0.1, batch_size = 64, seed = 11, optimizer = 'adam', max_bins = 0)
AS SELECT signal, x1, x2, CAST(account % 5 AS VARCHAR) AS branch, label FROM examples;

-- quiet
TRAIN MODEL pinned_classifier TO VERSION 60;

SELECT version, fingerprint FROM pinned_classifier.versions WHERE version IN (0, 60) ORDER BY version;
> version | fingerprint
> 0 | fdd2aeb2a8b7c50f
> 60 | a60c42efe5d202f5

CREATE MODEL pinned_regression WITH (
    label = 'x1', task = 'regression', hidden = ARRAY[23], activation = 'gelu', optimizer = 'sgd', batch_size = 50, seed = 12,
    standardize_label = false)
AS SELECT signal, x1 FROM examples;

-- quiet
TRAIN MODEL pinned_regression TO VERSION 10;

SELECT version, fingerprint FROM pinned_regression.versions WHERE version IN (0, 10) ORDER BY version;
> version | fingerprint
> 0 | 44a3eff48b528b11
> 10 | fbba6d4bdcba5c46
