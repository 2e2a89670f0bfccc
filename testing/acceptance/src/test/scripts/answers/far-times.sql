-- A time that its type cannot hold fails, and does not become another.
SELECT CAST('412345-06-07' AS timestamp(6));
> ERROR: The timestamp is out of range
SELECT CAST('-412345-06-07' AS timestamp(6));
> ERROR: The timestamp is out of range
SELECT CAST('584556100-06-07 00:00 UTC' AS timestamp with time zone);
> ERROR: The timestamp is out of range
SELECT TIMESTAMP '584556100-06-07 00:00:00.000 UTC';
> ERROR: line 1:8: The timestamp is out of range
SELECT date_add('day', 3, TIMESTAMP '294247-01-07 04:00:54.775850');
> ERROR: The timestamp is out of range
SELECT TIMESTAMP '294245-01-10 04:00:54.775900' + INTERVAL '2' YEAR;
> ERROR: The timestamp is out of range
SELECT CAST(TIMESTAMP '294247-01-10 04:00:54.775600' AS timestamp(3));
> ERROR: The timestamp is out of range
SELECT date_add('day', 4294967296, DATE '2000-01-01') < DATE '2001-01-01';
> ERROR: The date is out of range
SELECT year(DATE '5881580-06-01' + INTERVAL '90' DAY);
> ERROR: The date is out of range
SELECT year(DATE '5881580-06-01' + INTERVAL '5' MONTH);
> ERROR: The date is out of range
SELECT year(from_iso8601_date('11761191-01-21'));
> ERROR: The date is out of range
SELECT INTERVAL '1' MONTH * 1e10 > INTERVAL '1' MONTH;
> ERROR: The interval is out of range
SELECT INTERVAL '0' MONTH * infinity();
> ERROR: The interval is out of range
SELECT from_unixtime_nanos(DECIMAL '18446744073709551616000000000');
> ERROR: The timestamp is out of range
SELECT from_unixtime(86400, bitwise_left_shift(BIGINT '1', 62) + 2, 30);
> ERROR: The offset is out of range
SELECT CAST(CAST(DATE '412345-06-07' AS variant) AS timestamp(6));
> ERROR: The timestamp is out of range
SELECT human_readable_seconds(1e30);
> ERROR: The number of seconds is out of range

-- One that it can hold is exact.
SELECT year(CAST('294246-12-31' AS timestamp(6))) AS last, year(CAST(' -290307-01-01' AS timestamp(9))) AS first,
    year(CAST(TIMESTAMP '294247-01-10 04:00:54.775000' AS timestamp(3))) AS rounded,
    to_milliseconds(TIMESTAMP '2031-05-01 08:00:00.000500200' - TIMESTAMP '2031-05-01 08:00:00.000000700') AS none,
    to_milliseconds(TIMESTAMP '2031-05-01 08:00:00.000500700' - TIMESTAMP '2031-05-01 08:00:00.000000700') AS one;
> last | first | rounded | none | one
> 294246 | -290307 | 294247 | 0 | 1

-- The last second of the type does not wrap round to the first.
SELECT try_cast(t AS timestamp(6)) micros, try_cast(t AS timestamp(8)) finer, try_cast('294247-01-10 04:00:54.9' AS timestamp(9)) written
FROM (VALUES TIMESTAMP '294247-01-10 04:00:54.775807999') v(t);
> micros | finer | written
> NULL | NULL | NULL
SELECT TIMESTAMP '294247-01-10 04:00:54.900000';
> ERROR: line 1:8: The timestamp is out of range
