-- A column of another type is converted to what the model was created with, or refused.
CREATE TABLE trips AS
SELECT n AS km, DATE '2026-04-01' + n * INTERVAL '1' DAY AS day, TIMESTAMP '2026-04-01 00:00:00' + n * INTERVAL '7' HOUR AS sent,
    n % 2 = 0 AS fragile, CAST(IF(n % 3 = 0, 'air', 'sea') AS char(5)) AS mode, ARRAY[IF(n % 5 = 0, 'cold', 'dry')] AS tags, n % 7 = 0 AS late
FROM TABLE(sequence(1, 200)) t(n);
> changed: 200
CREATE MODEL it_trips WITH (label = 'late', hidden = ARRAY[8]) AS SELECT * FROM trips;
-- quiet
TRAIN MODEL it_trips TO VERSION 5;
CREATE VIEW usual AS SELECT km AS n, probabilities AS expected FROM TABLE(predict('it_trips', TABLE(trips)));

SELECT count_if(probabilities = expected) AS alike FROM usual JOIN TABLE(predict('it_trips', TABLE(
    SELECT CAST(km AS decimal(9, 2)) AS km, CAST(day AS timestamp) AS day, CAST(sent AS timestamp(6) with time zone) AS sent,
        upper(CAST(fragile AS varchar)) AS fragile, rpad(CAST(mode AS varchar), 3 + km % 6, ' ') AS mode, tags FROM trips))) ON km = n;
> alike
> 200

-- A fraction, a finer time and a longer text lose nothing, and are taken as they are.
SELECT count(prediction) AS scored FROM TABLE(predict('it_trips', TABLE(
    SELECT 1.5 AS km, day, TIMESTAMP '2026-04-01 00:00:00.123456' AS sent, fragile, 'by a long road' AS mode, tags FROM trips)));
> scored
> 200

SELECT count(*) FROM TABLE(predict('it_trips', TABLE(SELECT km, sent AS day, sent, fragile, mode, tags FROM trips)));
> ERROR: The model reads column 'day' as date, and the input has a value that this type cannot hold
SELECT count(*) FROM TABLE(predict('it_trips', TABLE(SELECT km, day, with_timezone(sent, '+13:45') AS sent, fragile, mode, tags FROM trips)));
> ERROR: The model reads column 'sent' as timestamp(3), and the input has a value that this type cannot hold
SELECT count(*) FROM TABLE(predict('it_trips', TABLE(SELECT km, day, sent, 'yes' AS fragile, mode, tags FROM trips)));
> ERROR: Cannot cast 'yes' to BOOLEAN
SELECT count(*) FROM TABLE(predict('it_trips', TABLE(SELECT km, day, sent, fragile, fragile AS mode, tags FROM trips)));
> ERROR: The model needs column 'mode' to be char(5), as it was when the model was created, not boolean
SELECT count(*) FROM TABLE(predict('it_trips', TABLE(SELECT km, day, sent, fragile, mode, MAP(tags, ARRAY[5e4]) AS tags FROM trips)));
> ERROR: The model needs column 'tags' to be array(varchar(4)), as it was when the model was created, not map(varchar(4), double)

-- So is the label.
SELECT row_count, skipped_rows FROM TABLE(evaluate('it_trips', TABLE(SELECT km, day, sent, fragile, mode, tags, IF(late, 'TRUE', 'FALSE') AS late FROM trips)));
> row_count | skipped_rows
> 200 | 0
SELECT row_count FROM TABLE(evaluate('it_trips', TABLE(SELECT km, day, sent, fragile, mode, tags, IF(late, 1, 0) AS late FROM trips)));
> ERROR: The model needs column 'late' to be boolean, as it was when the model was created, not integer

-- Training goes on with another type of number, but not with another type of time.
CREATE OR REPLACE TABLE trips AS SELECT CAST(km AS double) AS km, day, sent, fragile, mode, tags, late FROM trips;
> changed: 200
-- quiet
TRAIN MODEL it_trips TO VERSION 6;
CREATE OR REPLACE TABLE trips AS SELECT km, day, with_timezone(sent, '+13:45') AS sent, fragile, mode, tags, late FROM trips;
> changed: 200
TRAIN MODEL it_trips TO VERSION 7;
> ERROR: The model needs column 'sent' to be timestamp(3), as it was when the model was created, not timestamp(3) with time zone. Model 'it_trips' stays at version 6
