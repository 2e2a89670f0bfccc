-- What the old build was told, in this order, before its backup was taken.
CREATE TABLE examples AS
SELECT id, signal, x1, x2, CAST(account % 5 AS varchar) AS branch, DATE '2026-01-01' + INTERVAL '1' DAY * (id % 400) AS day,
    ARRAY['a' || CAST(id % 3 AS varchar), 'b' || CAST(label AS varchar)] AS words, label
FROM TABLE(generate_examples(rows => 600, inputs => 8, classes => 3, seed => 3));

CREATE SCHEMA shop;
CREATE TABLE shop.orders (id bigint, price decimal(9, 2), note varchar, placed timestamp(3), parts map(varchar, integer));
INSERT INTO shop.orders VALUES (1, 9.99, 'first', TIMESTAMP '2026-03-01 10:00:00.125', MAP(ARRAY['bolt'], ARRAY[4])), (2, 20, NULL, NULL, NULL);
INSERT INTO shop.orders VALUES (3, 0.5, 'drittens', TIMESTAMP '2026-03-02 11:00:00', MAP()), (4, 7, 'gone', NULL, NULL);
UPDATE shop.orders SET price = price + 1 WHERE id = 2;
DELETE FROM shop.orders WHERE id = 4;
ALTER TABLE shop.orders ADD COLUMN paid boolean;
CREATE VIEW shop.takings AS SELECT sum(price) AS total FROM shop.orders;

CREATE MODEL classifier WITH (
    label = 'label', id = 'id', hidden = ARRAY[19, 7], dropout = 0.1, weight_decay = 0.01, batch_size = 32, seed = 11,
    class_weights = MAP(ARRAY[1], ARRAY[2]), holdout = 0.2, validate_every = 10)
AS SELECT * FROM examples;
TRAIN MODEL classifier TO VERSION 30;
ALTER MODEL classifier SET SCHEDULE '0 0 29 2 *' FOR 1 ITERATIONS;

CREATE MODEL regression WITH (label = 'x1', task = 'regression', hidden = ARRAY[13], activation = 'gelu', optimizer = 'momentum', batch_size = 50)
AS SELECT signal, x1 FROM examples;
TRAIN MODEL regression TO VERSION 10;

-- This model leaves every option that it can to the defaults, and has no weights yet.
CREATE MODEL untrained WITH (label = 'label') AS SELECT signal, branch, label FROM examples;

CREATE MODEL program WITH (label = 'x1', task = 'regression', batch_size = 40, learning_rate = 0.01, seed = 5)
AS SELECT signal, x1 FROM examples
USING RECURSIVE
    w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(feature_width, 1, scale => 0.1))),
    z[i:1...] AS (SELECT x.r, w.c, sum(matmul(x.m, w.m)) AS m FROM features[i] x JOIN w[i-1] w ON x.c = w.r GROUP BY x.r, w.c),
    e[i:1...] AS (SELECT r, c, (z.m - y.m) / batch_size AS m FROM z[i] z JOIN labels[i] y USING (r, c)),
    cost[i:1...] AS (SELECT sum(pow(norm(m), 2)) FROM e[i]),
    g[i:1...] AS (
        SELECT x.c AS r, e.c, sum(matmul(transpose(x.m), e.m)) AS m FROM features[i] x JOIN e[i] e ON x.r = e.r GROUP BY x.c, e.c),
    w[i:1...] AS (SELECT r, c, w.m - learning_rate * g.m AS m FROM w[i-1] w JOIN g[i] g USING (r, c))
LOSS cost[i] PREDICT z[i];
TRAIN MODEL program TO VERSION 10;

CREATE TABLE arrivals AS SELECT id, signal, label FROM examples;
CREATE MODEL interrupted WITH (label = 'label', id = 'id', hidden = ARRAY[9], batch_size = 16) AS SELECT * FROM arrivals;
TRAIN MODEL interrupted TO VERSION 5;

CREATE USER ann PASSWORD 'her first password';
CREATE ROLE analysts;
GRANT analysts TO ann;
GRANT SELECT ON TABLE shop.takings TO analysts;
GRANT SCORE ON MODEL classifier TO analysts;
