-- Kept versions, tags, publishing, RESTORE VERSION and CLONE.
CREATE TABLE points AS SELECT id, sin(id) AS x, cos(3 * id) AS z, sin(id) > cos(3 * id) AS y FROM UNNEST(sequence(1, 600)) t(id);
> changed: 600

CREATE MODEL prod WITH (label = 'y', id = 'id', hidden = ARRAY[8], batch_size = 20, keep_versions = 1, keep_jobs = 2) AS SELECT * FROM points;

SELECT count(*) FROM prod.weights FOR VERSION AS OF 'published';
> ERROR: Model 'prod' has no version yet; TRAIN MODEL makes the first

-- The last version of each job outlasts the checkpoints, and the end of a job publishes it.
-- quiet
TRAIN MODEL prod TO VERSION 10 WITH (commit_every = 2);
ALTER MODEL prod SET TAG first_night TO VERSION 10;
-- quiet
TRAIN MODEL prod TO VERSION 20 WITH (commit_every = 2);
-- quiet
TRAIN MODEL prod TO VERSION 30 WITH (commit_every = 2);
-- quiet
TRAIN MODEL prod TO VERSION 40 WITH (commit_every = 2, publish = false);
SELECT version, tags, ends_job FROM prod.versions ORDER BY 1;
> version | tags | ends_job
> 10 | [first_night] | true
> 30 | [published] | true
> 40 | [] | true

SELECT committed_version, published, not_published_because FROM system.jobs WHERE model = 'prod' ORDER BY job_id;
> committed_version | published | not_published_because
> 10 | true | NULL
> 20 | true | NULL
> 30 | true | NULL
> 40 | false | The job was started with publish = false

-- A batch is known only while a version of its own job is kept.
SELECT count(*) FROM TABLE(training_batch(model => 'prod', iteration => 5));
> _col0
> 20
SELECT count(*) FROM TABLE(training_batch(model => 'prod', iteration => 15));
> ERROR: Model 'prod' has no batch 15: iterations count from 1, must be committed, and are forgotten once no version of their run is kept

-- A read that names nothing sees the latest.
SELECT (SELECT max(version) FROM prod.weights) AS latest,
       (SELECT max(version) FROM prod.weights FOR VERSION AS OF 'published') AS published,
       (SELECT max(model_version) FROM TABLE(predict(model => 'prod', input => TABLE(points), tag => 'Published'))) AS predicted,
       (SELECT model_version FROM TABLE(evaluate(model => 'prod', input => TABLE(points), tag => 'first_night'))) AS evaluated;
> latest | published | predicted | evaluated
> 40 | 30 | 30 | 10

CREATE VIEW risk AS SELECT id, model_version FROM TABLE(predict(model => 'prod', input => TABLE(points), tag => 'published'));
ALTER MODEL prod PUBLISH;
SELECT DISTINCT model_version FROM risk;
> model_version
> 40

ALTER MODEL prod PUBLISH VERSION 30;
> ERROR: Version 40 is published, and that tag only moves forward; to go back, ALTER MODEL prod RESTORE VERSION 30
ALTER MODEL prod SET TAG published TO VERSION 30;
> ERROR: The tag 'published' is reserved: it moves when a job ends, and by ALTER MODEL prod PUBLISH or RESTORE VERSION
ALTER MODEL prod DROP TAG published;
> ERROR: The tag 'published' is reserved: it moves when a job ends, and by ALTER MODEL prod PUBLISH or RESTORE VERSION
ALTER MODEL prod SET TAG lost TO VERSION 20;
> ERROR: Model 'prod' has no version 20; the latest is 40, and prod.versions lists those that are kept
ALTER MODEL prod DROP TAG lost;
> ERROR: Model 'prod' has no tag 'lost'; prod.versions lists its tags
ALTER MODEL prod DROP TAG IF EXISTS lost;
ALTER MODEL prod ROLLBACK;
> ERROR: line 1:18: Expected SET, REFIT, PROMOTE, PUBLISH, RESTORE VERSION, DROP TAG or DROP SCHEDULE, but found 'ROLLBACK'
SELECT * FROM TABLE(predict(model => 'prod', input => TABLE(points), version => 40, tag => 'published'));
> ERROR: Give either a version or a tag, not both
SELECT * FROM points FOR VERSION AS OF 'published';
> ERROR: Name a version by its number, as in FOR VERSION AS OF 3
SELECT * FROM dropped.weights FOR VERSION AS OF 'published';
> ERROR: line 1:15: Schema 'dropped' does not exist
SELECT count(*) FROM system.models FOR VERSION AS OF 40;
> ERROR: Table 'system.models' has no versions; leave out FOR VERSION AS OF
SELECT count(*) FROM system.nodes FOR VERSION AS OF 1;
> ERROR: Table 'system.nodes' has no versions; leave out FOR VERSION AS OF
SELECT count(*) FROM system.audit FOR VERSION AS OF 1;
> ERROR: Table 'system.audit' has no versions; leave out FOR VERSION AS OF

-- A restore is a new version in the same files, with the optimizer's state.
ALTER MODEL prod RESTORE VERSION 'first_night';
> model | version | published | changes
> prod | 41 | true | []
SELECT version, tags, restored_from, fingerprint = first_value(fingerprint) OVER (ORDER BY version) AS like_the_first FROM prod.versions ORDER BY 1;
> version | tags | restored_from | like_the_first
> 10 | [first_night] | NULL | true
> 40 | [] | NULL | false
> 41 | [published] | 10 | true

SELECT DISTINCT model_version FROM risk;
> model_version
> 41
SELECT count(DISTINCT files) FROM (SELECT array_sort(array_agg(DISTINCT file)) AS files FROM system.placement WHERE model = 'prod' AND version IN (10, 41) GROUP BY version);
> _col0
> 1
SELECT (SELECT checksum(to_array(block)) FROM prod.optimizer_state) = (SELECT checksum(to_array(block)) FROM prod.optimizer_state FOR VERSION AS OF 10) AS same;
> same
> true

-- Without its tag the old version goes, and the restored one still has its files.
ALTER MODEL prod DROP TAG first_night;
-- quiet
TRAIN MODEL prod FOR 2 ITERATIONS;
SELECT version, tags FROM prod.versions ORDER BY 1;
> version | tags
> 41 | []
> 43 | [published]
SELECT iteration FROM prod.history WHERE iteration >= 39 ORDER BY 1;
> iteration
> 39
> 40
> 42
> 43
SELECT * FROM TABLE(training_batch(model => 'prod', iteration => 41));
> ERROR: Model 'prod' has no batch 41: iterations count from 1, must be committed, and are forgotten once no version of their run is kept

-- A clone goes on as the original would, unless its options differ, and outlives it.
CREATE MODEL twin CLONE prod FOR VERSION AS OF 41;
CREATE MODEL faster WITH (learning_rate = 0.1) CLONE prod FOR VERSION AS OF 41;
CREATE MODEL IF NOT EXISTS twin CLONE prod;
CREATE MODEL twin CLONE prod;
> ERROR: Model 'twin' already exists
CREATE MODEL wider CLONE prod WITH (hidden = ARRAY[16]);
> ERROR: Option 'hidden' cannot be altered; these can: learning_rate, weight_decay, clip_norm, warmup_iterations, decay_iterations, decay_shape, decay_to, embedding_epsilon, dropout, holdout_rows, validate_every, patience, min_delta, restore_best, keep_versions, keep_jobs, publish_margin, max_skipped_share, geometry, precision, class_chances
CREATE OR REPLACE MODEL prod CLONE prod;
> ERROR: A model cannot be replaced by its own clone; RESTORE VERSION goes back to an older version
SELECT version, tags, cloned_from FROM twin.versions;
> version | tags | cloned_from
> 41 | [published] | prod

CREATE TABLE expected AS SELECT fingerprint, smoothed_loss FROM prod.versions WHERE version = 43;
> changed: 1
DROP MODEL prod;
-- quiet
TRAIN MODEL twin FOR 2 ITERATIONS;
-- quiet
TRAIN MODEL faster FOR 2 ITERATIONS;
SELECT (SELECT count(*) FROM twin.versions JOIN expected USING (fingerprint, smoothed_loss)) AS twin, (SELECT count(*) FROM faster.versions JOIN expected USING (fingerprint)) AS faster;
> twin | faster
> 1 | 0

SELECT model, state, version, published_version, learning_rate, options['hidden'] AS hidden FROM system.models WHERE model IN ('twin', 'faster') ORDER BY 1;
> model | state | version | published_version | learning_rate | hidden
> faster | trained | 43 | 43 | 0.1 | ARRAY[8]
> twin | trained | 43 | 43 | 0.003 | ARRAY[8]

DROP MODEL twin;
DROP MODEL faster;
