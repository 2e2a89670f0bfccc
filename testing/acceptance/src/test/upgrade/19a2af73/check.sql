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
> 10 | c93bc533f5a18c35 | 1.0343458652496338 | 10
> 20 | 60ba5372ade95cb8 | 0.9838655591011047 | 20
> 30 | a9f47b77ec98f9aa | 0.9352346062660217 | 30
SELECT count(*) AS iterations, max_by(loss, iteration) AS last_loss FROM classifier.history;
> iterations | last_loss
> 30 | 1.003298044204712
SELECT to_hex(checksum((layer, row_offset, col_offset, to_array(block)))) AS weights FROM classifier.weights;
> weights
> FCFAD224CCCC4C42
SELECT to_hex(checksum((position, column_name, category, mean, scale))) AS inputs FROM classifier.inputs;
> inputs
> CCF5EE05E511F96D
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores
FROM TABLE(predict(model => 'classifier', input => TABLE(examples), version => 30));
> scores
> 90C9492CD03AB597
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'program', input => TABLE(examples)));
> scores
> 8E92ABF59FD17D93

-- Tags, clones, restores and vectors of keys are as they were.
SELECT version, tags, fingerprint FROM keyed.versions ORDER BY version;
> version | tags | fingerprint
> 6 | [audit] | a9dc8cde495bdfc2
> 13 | [published] | a9dc8cde495bdfc2
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'keyed', input => TABLE(examples)));
> scores
> 81C799EA7AC843F8
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'trial', input => TABLE(examples)));
> scores
> 97055D2293FE05F7
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'nameless', input => TABLE(examples)));
> scores
> 1EAAC9AEB572BE3A
SELECT version, tags, fingerprint FROM withheld.versions ORDER BY version;
> version | tags | fingerprint
> 60 | [published] | 96948b690a8cecb6
> 100 | [] | 4d95b64a61540729
> 120 | [] | 0ed23a4c8289c7c9
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'withheld', input => TABLE(nights), tag => 'published'));
> scores
> BDA72B9E93FD92F1
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'withheld', input => TABLE(nights), version => 120));
> scores
> 9BC80F358547F6A4

-- Every kind of input scores as it did, also with values that training never saw.
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'awkward', input => TABLE(kinds), version => 40));
> scores
> C481162366730644
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores
FROM TABLE(predict(model => 'awkward', version => 40, input => TABLE(
    SELECT id, IF(id % 2 = 0, x1 * 1e6) AS x1, 2027 AS year, 40e0 AS toll, gaps, 'new' AS branch, padded, day + INTERVAL '9' YEAR AS day, moment,
        ARRAY['new'] AS words, amounts, CAST(NULL AS boolean) AS even, IF(id % 3 = 0, 'new') AS customer FROM kinds)));
> scores
> AEA1595AB6F20808
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'clock', input => TABLE(kinds), version => 10));
> scores
> 0770AA111213ED80
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'repeated', input => TABLE(kinds), version => 10));
> scores
> B4F3A929C8B733E8
SELECT version, fingerprint, holdout_loss FROM repeated.versions ORDER BY version;
> version | fingerprint | holdout_loss
> 0 | 42d872756a9d139d | NULL
> 10 | c0edb620868e18e5 | 1.1081737279891968
