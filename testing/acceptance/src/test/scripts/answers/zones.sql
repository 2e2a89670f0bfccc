-- A date begins at its zone's midnight, also on the days when the clocks change.
SET TIME ZONE 'Australia/Sydney';
SELECT CAST(CAST(day AS timestamp with time zone) AS varchar) AS midnight, day = CAST(CAST(day AS timestamp(6) with time zone) AS date) AS same_day
FROM (VALUES DATE '2025-04-06', DATE '2025-10-05') t(day) ORDER BY day;
> midnight | same_day
> 2025-04-06 00:00:00.000 Australia/Sydney | true
> 2025-10-05 00:00:00.000 Australia/Sydney | true
CREATE TABLE moments AS SELECT * FROM (VALUES TIMESTAMP '2025-10-04 23:30:00 Australia/Sydney', TIMESTAMP '2025-10-05 00:30:00 Australia/Sydney') t(moment);
> changed: 2
SELECT count(*) AS n FROM moments WHERE moment >= DATE '2025-10-05';
> n
> 1
SET TIME ZONE 'America/Santiago';
SELECT CAST(CAST(day AS timestamp with time zone) AS varchar) AS midnight FROM (VALUES DATE '2022-04-03', DATE '2022-09-11') t(day) ORDER BY day;
> midnight
> 2022-04-03 00:00:00.000 America/Santiago
> 2022-09-11 01:00:00.000 America/Santiago
SET TIME ZONE 'UTC';
SELECT CAST(TIMESTAMP '1940-07-15 01:30:00 Africa/Cairo' AS date) AS day;
> day
> 1940-07-15

-- A day has one beginning, although its midnight comes twice. An hour that comes twice is two hours.
SELECT to_iso8601(date_trunc('day', local)) AS day, to_iso8601(date_trunc('day', CAST(local AS timestamp(6) with time zone))) AS precise_day,
    to_iso8601(date_trunc('hour', local)) AS hour
FROM (SELECT date_add('hour', hours, TIMESTAMP '2022-11-06 04:30:00 UTC') AT TIME ZONE 'America/Havana' AS local FROM (VALUES 0, 1, 11) t(hours)) ORDER BY local;
> day | precise_day | hour
> 2022-11-06T00:00:00-04:00 | 2022-11-06T00:00:00.000000-04:00 | 2022-11-06T00:00:00-04:00
> 2022-11-06T00:00:00-04:00 | 2022-11-06T00:00:00.000000-04:00 | 2022-11-06T00:00:00-05:00
> 2022-11-06T00:00:00-04:00 | 2022-11-06T00:00:00.000000-04:00 | 2022-11-06T10:00:00-05:00
SELECT to_iso8601(date_trunc('hour', TIMESTAMP '2022-04-02 15:10:00 UTC' AT TIME ZONE 'Australia/Lord_Howe')) AS hour;
> hour
> 2022-04-03T01:00:00+11:00

SELECT zone, timezone_minute(at_timezone(TIMESTAMP '2020-01-01 00:00:00 UTC', zone)) AS minutes
FROM (VALUES 'Etc/GMT+00:30', 'Etc/GMT-00:30', 'GMT+00:30', 'GMT-00:30') t(zone) ORDER BY zone;
> zone | minutes
> Etc/GMT+00:30 | -30
> Etc/GMT-00:30 | 30
> GMT+00:30 | 30
> GMT-00:30 | -30
SELECT TIME '12:00:00+00:00' AT TIME ZONE INTERVAL '40' HOUR;
> ERROR: Invalid offset minutes 2400
