-- CREATE MODEL names the columns that would give a bad model, and the values that are to blame.
CREATE MODEL ac_named WITH (label = 'cost', task = 'regression') AS
SELECT IF(n % 500 = 7, 'NA', format('%.1f', n / 7e0)) AS kg, format('order %d', n) AS reference, CAST(n % 40 AS varchar) AS depot,
    IF(n = 9, 1e9, n % 10) AS width, IF(n = 3, 1, 0) AS recalled, (sin(n) + 0.1e0) - sin(n) AS fee, IF(n % 4 > 0, n % 2) AS delay,
    DATE '2026-01-05' + n % 9 * INTERVAL '7' DAY AS week, IF(n = 20, 1e15, n % 100) AS cost
FROM TABLE(sequence(1, 2000)) t(n);
SELECT column_name, inputs, warning FROM ac_named.input_columns;
> column_name | inputs | warning
> kg | 1 | It is numbers but for 'NA', and so is read as text; load it with --null, or select try_cast(kg AS double)
> reference | 1 | Nearly every key occurs only once, so the model can only memorise them; leave it out, or make it the id
> depot | 41 | NULL
> width | 11 | Values such as 1000000000 lie far from all others, and count as 13.6
> recalled | 1 | It hardly varies, so nothing can be learned from it
> fee | 1 | It hardly varies, so nothing can be learned from it
> delay | 2 | NULL
> week | 2 | It hardly varies, so nothing can be learned from it
> cost | 0 | Values such as 1E+15 lie far from all others, and training skips their rows

-- A number is a class only if it looks like one, or the task says so.
CREATE MODEL ac_amount WITH (label = 'days') AS SELECT n, n % 47 * 3 AS days FROM TABLE(sequence(1, 2000)) t(n);
> ERROR: Label 'days' is a number with 47 different values; add task = 'regression' to predict the amount, or task = 'classification' if each value is a class
CREATE MODEL ac_amount WITH (label = 'price') AS SELECT n, n % 4 * 2.5 AS price FROM TABLE(sequence(1, 2000)) t(n);
> ERROR: Label 'price' is a number with 4 different values; add task = 'regression' to predict the amount, or task = 'classification' if each value is a class
CREATE MODEL ac_amount WITH (label = 'days') AS SELECT n, n % 47 AS days FROM TABLE(sequence(1, 2000)) t(n);
SELECT warning FROM ac_amount.input_columns WHERE role = 'label';
> warning
> Each of its 47 numbers is a class; add task = 'regression' to predict the amount, or task = 'classification' if each value is a class

-- A later night tells which columns have left their bounds, and is withheld if many labels have.
CREATE TABLE tolls AS SELECT n % 10 AS km, 0 AS toll, 2e0 * (n % 10) AS cost FROM TABLE(sequence(1, 1000)) t(n);
> changed: 1000
-- quiet
CREATE MODEL ac_later WITH (label = 'cost', task = 'regression', hidden = ARRAY[4]) AS SELECT * FROM tolls;
INSERT INTO tolls SELECT km, 40, 1e6 + cost FROM tolls;
> changed: 1000
-- quiet
TRAIN MODEL ac_later TO VERSION 2;
SELECT skipped_rows, unknown_shares, not_published_because FROM system.jobs WHERE model = 'ac_later';
> skipped_rows | unknown_shares | not_published_because
> 1000 | {toll=0.5} | The job skipped 50.0% of the labelled rows, whose label lies far beyond all that the model was created with; mend their labels, or REFIT the model to learn the new range, or raise max_skipped_share

-- Masking follows the seed and an example's place, so the weights do not depend on the nodes or on how the iterations are divided.
CREATE VIEW keyed AS
SELECT format('c%d', n % 5) AS carrier, n % 300 AS customer, ARRAY[format('t%d', n % 7)] AS tags, DATE '2026-01-05' + n % 9 * INTERVAL '1' DAY AS day, n % 2 = 0 AS late
FROM TABLE(sequence(1, 900)) t(n);
CREATE MODEL ac_one WITH (label = 'late', embed = ARRAY['customer'], geometry = 'block = 32') AS SELECT * FROM keyed;
CREATE MODEL ac_three WITH (label = 'late', embed = ARRAY['customer'], geometry = 'block = 32, micro_batch = 32') AS SELECT * FROM keyed;
CREATE MODEL ac_unmasked WITH (label = 'late', embed = ARRAY['customer'], mask_rate = 0) AS SELECT * FROM keyed;
-- quiet
TRAIN MODEL ac_one TO VERSION 9 WITH (nodes = 1);
-- quiet
TRAIN MODEL ac_three TO VERSION 4 WITH (nodes = 3);
-- quiet
TRAIN MODEL ac_three TO VERSION 9 WITH (nodes = 2);
-- quiet
TRAIN MODEL ac_unmasked TO VERSION 9;
SELECT one.fingerprint = three.fingerprint AS alike, one.fingerprint = unmasked.fingerprint AS like_unmasked
FROM ac_one.versions one JOIN ac_three.versions three USING (version) JOIN ac_unmasked.versions unmasked USING (version) WHERE version = 9;
> alike | like_unmasked
> true | false
