-- What a model gets when its statement says little of how to train it.
CREATE TABLE examples AS SELECT id, signal, label FROM TABLE(generate_examples(rows => 3000, inputs => 20, classes => 4, seed => 3));
> changed: 3000
-- quiet
CREATE MODEL usual WITH (label = 'label', id = 'id', hidden = ARRAY[200, 150], precision = 'float32',
    geometry = 'nodes = 3, layout = grid, block = 50')
AS SELECT * FROM examples;
-- quiet
CREATE MODEL small_batches WITH (label = 'label', batch_size = 32) AS SELECT signal, label FROM examples;
-- quiet
CREATE MODEL large_batches WITH (label = 'label', batch_size = 2048, optimizer = 'auto', learning_rate = 0.01)
AS SELECT signal, label FROM examples;
-- quiet
CREATE MODEL rate_alone WITH (label = 'label', learning_rate = 0.01) AS SELECT signal, label FROM examples;
-- quiet
CREATE MODEL bare WITH (label = 'label', base_width = 0, average_iterations = 0, warmup_iterations = 0, decay_iterations = 0)
AS SELECT signal, label FROM examples;

-- Altering one option leaves the others as they are.
ALTER MODEL bare SET (keep_versions = 2);
ALTER MODEL small_batches SET (keep_versions = 2);
ALTER MODEL rate_alone SET (keep_versions = 2);
SELECT model, learning_rate, transform(
    ARRAY['optimizer', 'muon_tile', 'base_width', 'average_iterations', 'warmup_iterations', 'decay_shape'],
    name -> element_at(options, name)) AS recipe
FROM system.models WHERE model IN ('usual', 'small_batches', 'large_batches', 'rate_alone', 'bare') ORDER BY model;
> model | learning_rate | recipe
> bare | 0.003 | [muon, 64, 0, 0, 0, NULL]
> large_batches | 0.01 | [muon, 128, 128, 1000, 10, root]
> rate_alone | 0.01 | [adam, NULL, NULL, NULL, NULL, NULL]
> small_batches | 0.003 | [adam, NULL, 128, 1000, 10, root]
> usual | 0.003 | [muon, 64, 128, 1000, 10, root]

-- These bits are the same on every machine and layout.
-- quiet
TRAIN MODEL usual TO VERSION 30;
SELECT fingerprint FROM usual.versions WHERE version = 30;
> fingerprint
> 2e55f59018c968cf

-- Muon keeps one moment of the inner layer. The average is not what training moves.
SELECT layer, max(moment) AS moments FROM usual.optimizer_state WHERE parameter = 'weights' GROUP BY layer ORDER BY layer;
> layer | moments
> 1 | 2
> 2 | 1
> 3 | 2
SELECT bool_and(norm(w.block - l.block) BETWEEN 1e-6 AND norm(w.block) / 5) AS close
FROM usual.weights w JOIN usual.weights_live l USING (layer, row_block, col_block);
> close
> true

CREATE MODEL refused WITH (label = 'label', optimizer = 'sgd', base_width = 128) AS SELECT * FROM examples;
> ERROR: Option 'base_width' needs the optimizer 'adam', 'adamw' or 'muon'
CREATE MODEL refused WITH (label = 'label', optimizer = 'adam', muon_tile = 64) AS SELECT * FROM examples;
> ERROR: Option 'muon_tile' needs optimizer = 'muon'
CREATE MODEL refused WITH (label = 'label', muon_tile = 48) AS SELECT * FROM examples;
> ERROR: Option 'muon_tile' must be 32, 64 or 128
CREATE MODEL refused WITH (label = 'label', average_iterations = -1) AS SELECT * FROM examples;
> ERROR: Option 'average_iterations' must be a whole number of at least 0
DROP MODEL usual;
DROP MODEL small_batches;
DROP MODEL large_batches;
DROP MODEL rate_alone;
DROP MODEL bare;
