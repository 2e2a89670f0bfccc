CREATE VIEW activations AS SELECT 0 AS r, 0 AS c, to_matrix(ARRAY[ARRAY[1, 2]]) AS m;
CREATE VIEW weights AS SELECT 0 AS r, 0 AS c, to_matrix(ARRAY[ARRAY[3], ARRAY[4]]) AS m;
