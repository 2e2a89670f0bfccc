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
SELECT CAST(CAST(day AS timestamp with time zone) AS varchar) AS midnight FROM (VALUES DATE '2018-05-13', DATE '2018-08-12') t(day) ORDER BY day;
> midnight
> 2018-05-13 00:00:00.000 America/Santiago
> 2018-08-12 01:00:00.000 America/Santiago
SET TIME ZONE 'UTC';
SELECT CAST(TIMESTAMP '1963-10-23 09:00:00 America/Sao_Paulo' AS date) AS day;
> day
> 1963-10-23

-- A day has one beginning, although its midnight comes twice. An hour that comes twice is two hours.
SELECT to_iso8601(date_trunc('day', local)) AS day, to_iso8601(date_trunc('day', CAST(local AS timestamp(6) with time zone))) AS precise_day,
    to_iso8601(date_trunc('hour', local)) AS hour
FROM (SELECT date_add('hour', hours, TIMESTAMP '2019-10-27 00:20:00 UTC') AT TIME ZONE 'Atlantic/Azores' AS local FROM (VALUES 0, 1, 11) t(hours)) ORDER BY local;
> day | precise_day | hour
> 2019-10-27T00:00:00Z | 2019-10-27T00:00:00.000000Z | 2019-10-27T00:00:00Z
> 2019-10-27T00:00:00Z | 2019-10-27T00:00:00.000000Z | 2019-10-27T00:00:00-01:00
> 2019-10-27T00:00:00Z | 2019-10-27T00:00:00.000000Z | 2019-10-27T10:00:00-01:00
SELECT to_iso8601(date_trunc('hour', TIMESTAMP '2019-04-06 15:25:00 UTC' AT TIME ZONE 'Australia/Lord_Howe')) AS hour;
> hour
> 2019-04-07T01:00:00+11:00

SELECT zone, timezone_minute(at_timezone(TIMESTAMP '2031-05-01 08:00:00 UTC', zone)) AS minutes
FROM (VALUES 'Etc/GMT+00:45', 'Etc/GMT-00:45', 'GMT+00:45', 'GMT-00:45') t(zone) ORDER BY zone;
> zone | minutes
> Etc/GMT+00:45 | -45
> Etc/GMT-00:45 | 45
> GMT+00:45 | 45
> GMT-00:45 | -45
SELECT TIME '12:00:00+00:00' AT TIME ZONE INTERVAL '40' HOUR;
> ERROR: Invalid offset minutes 2400
