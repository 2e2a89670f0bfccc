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

-- A query's functions give the very bits that training's do. Each matrix here is one block.
CREATE MODEL same_bits AS SELECT x FROM (VALUES 1e0) t(x) USING RECURSIVE
    a[i:0...] AS (random_blocks(5, 100, stream => 1)), b[i:0...] AS (random_blocks(100, 7, stream => 2)),
    p[0] AS (zero_blocks(5, 7)), p[i:1...] AS (p[i-1] + matmul(a[i-1], b[i-1])),
    s[0] AS (zero_blocks(5, 1)), s[i:1...] AS (s[i-1] + row_sums(a[i-1])),
    f[0] AS (zero_blocks(5, 100)),
    f[i:1...] AS (f[i-1] + (gelu(a[i-1]) * tanh(a[i-1]) + sigmoid(a[i-1]) / exp(a[i-1])
        - ln(abs(a[i-1])) * sqrt(relu(a[i-1])) + pow(a[i-1], 3) + gelu_slope(a[i-1])));
-- quiet
TRAIN MODEL same_bits TO VERSION 1;
SELECT p.block = matmul(a.block, b.block) AS product, s.block = row_sums(a.block) AS sums,
    f.block = gelu(a.block) * tanh(a.block) + sigmoid(a.block) / exp(a.block)
        - ln(abs(a.block)) * sqrt(relu(a.block)) + pow(a.block, 3) + gelu_slope(a.block) AS formula
FROM same_bits.a, same_bits.b, same_bits.p, same_bits.s, same_bits.f;
> product | sums | formula
> true | true | true
DROP MODEL same_bits;
