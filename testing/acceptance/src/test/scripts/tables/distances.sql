-- The first is from the airport of Nashville to that of Los Angeles.
SELECT round(great_circle_distance(36.12, -86.67, 33.94, -118.40), 3) AS flight, great_circle_distance(1, 2, 1, 2) AS nowhere,
       round(great_circle_distance(0, 0, 0, 180), 3) AS opposite, great_circle_distance(NULL, 0, 0, 0) AS unknown;
> flight | nowhere | opposite | unknown
> 2886.449 | 0.0 | 20015.118 | NULL

SELECT great_circle_distance(91, 0, 0, 0);
> ERROR: Latitude must be between -90 and 90
