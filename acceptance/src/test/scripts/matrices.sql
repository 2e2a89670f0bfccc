-- Blocks are values like any other: they can be stored, joined and aggregated.
CREATE TABLE blocks AS
SELECT r, c, to_matrix(ARRAY[ARRAY[r, c], ARRAY[1, -1]]) AS m
FROM (VALUES 0, 1) a(r) CROSS JOIN (VALUES 0, 1) b(c);
