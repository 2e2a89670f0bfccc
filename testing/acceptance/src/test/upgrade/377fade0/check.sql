-- The old build printed these lines. Never rewrite them with a newer one.
SELECT count(*) AS n, to_hex(checksum((id, signal, x1, x2, branch, day, words, label))) AS checksum FROM examples;
> n | checksum
> 600 | 4BB51972B6FA3B67
SELECT * FROM shop.orders ORDER BY id;
> id | price | note | placed | parts | paid
> 1 | 9.99 | first | 2026-03-01 10:00:00.125 | {bolt=4} | NULL
> 2 | 21.00 | NULL | NULL | NULL | NULL
> 3 | 0.50 | drittens | 2026-03-02 11:00:00.0 | {} | NULL
SELECT id, price FROM shop.orders FOR VERSION AS OF 2 ORDER BY id;
> id | price
> 1 | 9.99
> 2 | 20.00
SELECT * FROM shop.takings;
> total
> 31.49
INSERT INTO shop.orders (id, price, paid) VALUES (5, 1, true);
> changed: 1
DELETE FROM shop.orders WHERE id = 1;
> changed: 1
SELECT id, price, paid FROM shop.orders ORDER BY id;
> id | price | paid
> 2 | 21.00 | NULL
> 3 | 0.50 | NULL
> 5 | 1.00 | true

-- What was stored reads and scores as it did.
SELECT version, fingerprint, holdout_loss, best_version FROM classifier.versions ORDER BY version;
> version | fingerprint | holdout_loss | best_version
> 10 | 1cdae474e52f9829 | 1.0427756309509277 | 10
> 20 | bccd0c033003bcff | 0.9074649810791016 | 20
> 30 | f8530ee507e1422c | 0.7501299381256104 | 30
SELECT count(*) AS iterations, max_by(loss, iteration) AS last_loss FROM classifier.history;
> iterations | last_loss
> 30 | 0.7813564538955688
SELECT to_hex(checksum((layer, row_offset, col_offset, to_array(block)))) AS weights FROM classifier.weights;
> weights
> DF12D3002FD55B54
SELECT to_hex(checksum((position, column_name, category, mean, scale))) AS inputs FROM classifier.inputs;
> inputs
> 5D4233538DCF9F8E
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores
FROM TABLE(predict(model => 'classifier', input => TABLE(examples), version => 30));
> scores
> D54FAB7D8EE72CB8
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'program', input => TABLE(examples)));
> scores
> 8E92ABF59FD17D93

-- Tags, clones, restores and vectors of keys are as they were.
SELECT version, tags, fingerprint FROM keyed.versions ORDER BY version;
> version | tags | fingerprint
> 6 | [audit] | cbaec410fd6add8d
> 13 | [published] | cbaec410fd6add8d
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'keyed', input => TABLE(examples)));
> scores
> 071A18A6BDA99331
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'trial', input => TABLE(examples)));
> scores
> 491D744D53CB37FE
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'nameless', input => TABLE(examples), version => 10));
> scores
> 89D1458B5028DD50
SELECT version, tags, fingerprint FROM withheld.versions ORDER BY version;
> version | tags | fingerprint
> 60 | [published] | e74bab41164c9db7
> 100 | [] | 7df09beec6429c96
> 120 | [] | c530a8b8a427776a
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'withheld', input => TABLE(nights), tag => 'published'));
> scores
> 78DA27D12A26E80B
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'withheld', input => TABLE(nights), version => 120));
> scores
> 40C6DDE64B5C1A7B

-- Every kind of input scores as it did, also with values that training never saw.
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'awkward', input => TABLE(kinds), version => 40));
> scores
> 59F8413AC8F72E50
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores
FROM TABLE(predict(model => 'awkward', version => 40, input => TABLE(
    SELECT id, IF(id % 2 = 0, x1 * 1e6) AS x1, 2027 AS year, 40e0 AS toll, gaps, 'new' AS branch, padded, day + INTERVAL '9' YEAR AS day, moment,
        ARRAY['new'] AS words, amounts, CAST(NULL AS boolean) AS even, IF(id % 3 = 0, 'new') AS customer FROM kinds)));
> scores
> DA0914A6E1FB2813
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'clock', input => TABLE(kinds), version => 10));
> scores
> 07926D3FE804D4DE
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'repeated', input => TABLE(kinds), version => 10));
> scores
> FB622A6D4B187F7B
SELECT version, fingerprint, holdout_loss FROM repeated.versions ORDER BY version;
> version | fingerprint | holdout_loss
> 0 | 42d872756a9d139d | NULL
> 10 | a6b391f22a2bbb44 | 1.1084192991256714

-- Each version is scored by its own definition, and no tag has moved.
SELECT model, published_version FROM system.models WHERE model IN ('nameless', 'awkward', 'clock', 'repeated', 'trial', 'rounded') ORDER BY 1;
> model | published_version
> awkward | 40
> clock | 10
> nameless | NULL
> repeated | NULL
> rounded | 4
> trial | 12
SELECT version, tags, fingerprint FROM grown.versions ORDER BY version;
> version | tags | fingerprint
> 20 | [narrow] | ad244950340fef12
> 21 | [] | f5cf4b3f7d0adb32
> 22 | [] | d74a5ffd3949cbe3
> 30 | [published] | 34664da718f17ebc
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'grown', input => TABLE(kinds), tag => 'narrow'));
> scores
> 6D10C30695ABBB38
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'grown', input => TABLE(kinds), version => 30));
> scores
> 1E646B9DC5080C95
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'rounded', input => TABLE(examples), version => 4));
> scores
> B363B49275D76A5E
SELECT version, tags, fingerprint FROM searched.versions ORDER BY version;
> version | tags | fingerprint
> 20 | [] | dc89321732dd16b2

-- Earlier versions and dropped tables are still there.
SELECT sum(id) AS total FROM diary;
> total
> 6
SELECT sum(id) AS total FROM diary FOR VERSION AS OF 3;
> total
> 3
SELECT to_hex(checksum((id, day, months))) AS checksum FROM days;
> checksum
> A64E4B13D71C36FF
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'daily', input => TABLE(kinds), version => 10));
> scores
> E25D495EDFBEDBDB
