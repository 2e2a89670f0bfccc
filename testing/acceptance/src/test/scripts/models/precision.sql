-- Mixed precision is part of a model's definition. It changes the bits, and the layout still does not.
CREATE TABLE waves AS SELECT i AS id, sin(i) AS x, cos(3 * i) AS y, sin(i) * cos(3 * i) > 0 AS same FROM UNNEST(sequence(1, 2000)) t(i);
> changed: 2000

-- quiet
CREATE MODEL exact WITH (label = 'same', id = 'id', hidden = ARRAY[300, 300], seed = 3, geometry = 'nodes = 1') AS SELECT * FROM waves;
-- quiet
CREATE MODEL rounded WITH (label = 'same', id = 'id', hidden = ARRAY[300, 300], seed = 3, geometry = 'nodes = 1', precision = 'mixed')
AS SELECT * FROM waves;
-- quiet
CREATE MODEL altered WITH (label = 'same', id = 'id', hidden = ARRAY[300, 300], seed = 3, geometry = 'nodes = 3, layout = grid, block = 50')
AS SELECT * FROM waves;
-- quiet
TRAIN MODEL altered TO VERSION 0;
ALTER MODEL altered SET (precision = 'mixed');

-- quiet
TRAIN MODEL exact TO VERSION 40;
-- quiet
TRAIN MODEL rounded TO VERSION 40;
-- quiet
TRAIN MODEL altered TO VERSION 40;
SELECT r.fingerprint = a.fingerprint AS same_on_any_layout, r.fingerprint = e.fingerprint AS same_as_float32
FROM exact.versions e JOIN rounded.versions r USING (version) JOIN altered.versions a USING (version) WHERE version = 40;
> same_on_any_layout | same_as_float32
> true | false
SELECT max(abs(r.loss - e.loss)) < 0.01 AS learns_alike, min(r.loss) < max(r.loss) / 2 AS learns
FROM exact.history e JOIN rounded.history r USING (iteration);
> learns_alike | learns
> true | true

-- Each node's time adds up to the length of the iteration.
SELECT count(DISTINCT node) AS nodes, max(iteration) AS last, max(abs(seconds - arithmetic - links - waiting)) < 1e-4 AS adds_up,
       max(abs(waiting - slowest_node - round_trip - shifts)) < 1e-4 AS waits_add_up, sum(gigaflops) > 0 AS computed, sum(megabytes_sent) > 0 AS sent
FROM system.iterations WHERE model = 'altered';
> nodes | last | adds_up | waits_add_up | computed | sent
> 3 | 40 | true | true | true | true

-- A sum of more than 4,096 terms is two chains, which meet at the same term wherever the nodes' borders are.
-- quiet
CREATE MODEL wide WITH (label = 'same', id = 'id', hidden = ARRAY[128, 4200, 128], seed = 3, geometry = 'nodes = 1', precision = 'mixed')
AS SELECT * FROM waves;
-- quiet
CREATE MODEL spread WITH (label = 'same', id = 'id', hidden = ARRAY[128, 4200, 128], seed = 3, geometry = 'nodes = 3, layout = grid', precision = 'mixed')
AS SELECT * FROM waves;
-- quiet
TRAIN MODEL wide TO VERSION 5;
-- quiet
TRAIN MODEL spread TO VERSION 5;
SELECT w.fingerprint = s.fingerprint AS same_on_any_layout FROM wide.versions w JOIN spread.versions s USING (version) WHERE version = 5;
> same_on_any_layout
> true

-- In 8 bits such a sum is exact in any order, and its nodes take turns at adding it up.
-- quiet
ALTER MODEL wide SET (precision = 'int8');
-- quiet
ALTER MODEL spread SET (precision = 'int8', geometry = 'nodes = 3, layout = grid, micro_batch = 16');
-- quiet
TRAIN MODEL wide TO VERSION 8;
-- quiet
TRAIN MODEL spread TO VERSION 8;
SELECT w.fingerprint = s.fingerprint AS same_on_any_layout FROM wide.versions w JOIN spread.versions s USING (version) WHERE version = 8;
> same_on_any_layout
> true

ALTER MODEL exact SET (precision = 'half');
> ERROR: Option 'precision' must be one of 'float32', 'mixed', 'int8'

DROP MODEL exact;
DROP MODEL rounded;
DROP MODEL altered;
DROP MODEL wide;
DROP MODEL spread;
DROP TABLE waves;
