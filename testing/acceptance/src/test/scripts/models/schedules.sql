-- Schedules and holdouts: what is accepted, and what is refused.
CREATE MODEL nightly WITH (label = 'y', holdout = 0.25, patience = 2) AS SELECT * FROM (VALUES (1, true), (2, false)) t(x, y);

SHOW CREATE MODEL nightly;
> create model
> CREATE MODEL nightly WITH (
>     label = 'y',
>     task = 'classification',
>     hidden = ARRAY[128],
>     activation = 'relu',
>     optimizer = 'muon',
>     weight_decay = 0,
>     muon_tile = 64,
>     base_width = 128,
>     average_iterations = 1000,
>     warmup_iterations = 10,
>     decay_iterations = 1000,
>     decay_shape = 'root',
>     decay_to = 0.1,
>     dropout = 0,
>     learning_rate = 0.003,
>     batch_size = 256,
>     seed = 0,
>     standardize = true,
>     extrapolate_dates = false,
>     holdout = 0.25,
>     holdout_rows = 4096,
>     validate_every = 100,
>     patience = 2,
>     min_delta = 0,
>     restore_best = true,
>     keep_versions = 3,
>     keep_jobs = 7,
>     publish_margin = 0.02,
>     geometry = 'block = 128',
>     precision = 'float32')
> AS SELECT * FROM (VALUES (1, true), (2, false)) t(x, y)

ALTER MODEL nightly SET SCHEDULE '0 22 29 2 *' AT TIME ZONE 'Europe/Berlin' FOR INTERVAL '8' HOUR WITH (commit_every = 100);

ALTER MODEL nightly SET SCHEDULE 'at night' FOR 10 ITERATIONS;
> ERROR: 'at night' is not a schedule: give the minute, hour, day, month and weekday, as in '0 22 * * *'

ALTER MODEL nightly SET SCHEDULE '0 25 * * *' FOR 10 ITERATIONS;
> ERROR: '0 25 * * *' is not a schedule: give the minute, hour, day, month and weekday, as in '0 22 * * *'

ALTER MODEL nightly SET SCHEDULE '0 0 30 2 *' FOR 10 ITERATIONS;
> ERROR: The schedule '0 0 30 2 *' never comes

ALTER MODEL nightly SET SCHEDULE '0 22 * * *' AT TIME ZONE 'Mars/Olympus' FOR 10 ITERATIONS;
> ERROR: 'Mars/Olympus' is not a time zone, such as 'UTC' or 'Europe/Berlin'

ALTER MODEL nightly SET SCHEDULE '0 22 * * *' TO VERSION 10;
> ERROR: A schedule trains FOR n ITERATIONS, FOR n EPOCHS or FOR INTERVAL; a version is reached only once

ALTER MODEL nightly SET SCHEDULE '0 22 * * *';
> ERROR: line 1:46: Expected FOR n ITERATIONS, FOR n EPOCHS, FOR INTERVAL or TO VERSION n, but found the end of the statement

ALTER MODEL nightly SET (holdout = 0.5);
> ERROR: Option 'holdout' cannot be altered; these can: learning_rate, weight_decay, clip_norm, warmup_iterations, decay_iterations, decay_shape, decay_to, embedding_epsilon, dropout, holdout_rows, validate_every, patience, min_delta, restore_best, keep_versions, keep_jobs, publish_margin, max_skipped_share, geometry, precision, class_chances

ALTER MODEL nightly DROP SCHEDULE;

DROP MODEL nightly;

ALTER MODEL nightly SET SCHEDULE '0 22 * * *' FOR 10 ITERATIONS;
> ERROR: Model 'nightly' does not exist

CREATE MODEL nightly WITH (label = 'y', patience = 2) AS SELECT 1 AS x, true AS y;
> ERROR: Option 'patience' needs a model that was created with a holdout

CREATE MODEL nightly WITH (label = 'y', holdout = 1) AS SELECT 1 AS x, true AS y;
> ERROR: Option 'holdout' must be above 0 and below 1, or a condition in quotes
