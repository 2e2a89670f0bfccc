-- Blocks are values like any other: they can be stored, joined and aggregated.
CREATE TABLE blocks AS
SELECT r, c, to_matrix(ARRAY[ARRAY[r, c], ARRAY[1, -1]]) AS m
FROM (VALUES 0, 1) a(r) CROSS JOIN (VALUES 0, 1) b(c);
> changed: 4

-- relu(M * M - 1), for M = [[0, 0, 0, 1], [1, -1, 1, -1], [1, 0, 1, 1], [1, -1, 1, -1]]
SELECT a.r, b.c, json_format(CAST(to_array(relu(sum(matmul(a.m, b.m)) - 1)) AS json)) AS m
FROM blocks a JOIN blocks b ON a.c = b.r GROUP BY a.r, b.c ORDER BY 1, 2;
> r | c | m
> 0 | 0 | [[0.0,0.0],[0.0,1.0]]
> 0 | 1 | [[0.0,0.0],[0.0,3.0]]
> 1 | 0 | [[1.0,0.0],[0.0,1.0]]
> 1 | 1 | [[1.0,0.0],[0.0,3.0]]

SELECT matmul(m, col_sums(m)) FROM blocks;
> ERROR: Cannot multiply matrices of 2 x 2 and 1 x 2
