-- A stand-in for the README's real flights, with the same columns.
CREATE TABLE flights AS
SELECT CAST(TIMESTAMP '2001-01-01' + n * INTERVAL '1' HOUR AS timestamp(6)) AS date, n % 40 AS delay, n % 900 AS distance,
       IF(n % 2 = 0, 'ORD', 'ATL') AS origin, IF(n % 3 = 0, 'SEA', 'DFW') AS destination
FROM UNNEST(sequence(1, 4300)) t(n);
