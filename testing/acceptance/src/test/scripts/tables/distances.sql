-- The first is from the airport of Nashville to that of Los Angeles.
SELECT round(great_circle_distance(36.12, -86.67, 33.94, -118.40), 3) AS flight, great_circle_distance(1, 2, 1, 2) AS nowhere,
       round(great_circle_distance(0, 0, 0, 180), 3) AS opposite, great_circle_distance(NULL, 0, 0, 0) AS unknown;

SELECT great_circle_distance(91, 0, 0, 0);
