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
> 10 | f1d95ebc91ab0c7f | 1.0932215452194214 | 10
> 20 | 8e53f50d7eba4dc9 | 0.9624530076980591 | 20
> 30 | be561bbc4d156923 | 0.8183528184890747 | 30
SELECT count(*) AS iterations, max_by(loss, iteration) AS last_loss FROM classifier.history;
> iterations | last_loss
> 30 | 0.793911874294281
SELECT to_hex(checksum((layer, row_offset, col_offset, to_array(block)))) AS weights FROM classifier.weights;
> weights
> 9D8CCB41FC2C433D
SELECT to_hex(checksum((position, column_name, category, mean, scale))) AS inputs FROM classifier.inputs;
> inputs
> A33CF63F756945A3
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores
FROM TABLE(predict(model => 'classifier', input => TABLE(examples), version => 30));
> scores
> D0A60B195E8CCF8A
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
> 60 | [published] | 81db21645930477d
> 100 | [] | 75c27b176a4ef5d7
> 120 | [] | acea5a637174e212
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'withheld', input => TABLE(nights), tag => 'published'));
> scores
> 48EB2B76FD1CF278
SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'withheld', input => TABLE(nights), version => 120));
> scores
> 37ED324ED48C904E

-- Every kind of input scores as it did, also with values that training never saw.
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'awkward', input => TABLE(kinds), version => 40));
> scores
> BD86AF629A7F2BDF
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores
FROM TABLE(predict(model => 'awkward', version => 40, input => TABLE(
    SELECT id, IF(id % 2 = 0, x1 * 1e6) AS x1, 2027 AS year, 40e0 AS toll, gaps, 'new' AS branch, padded, day + INTERVAL '9' YEAR AS day, moment,
        ARRAY['new'] AS words, amounts, CAST(NULL AS boolean) AS even, IF(id % 3 = 0, 'new') AS customer FROM kinds)));
> scores
> 19142EBBF4305D52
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
> 20 | [narrow] | 2ce33f2fbfcb82fd
> 21 | [] | ceea1fe7b7a38191
> 22 | [] | b73c9f62fa95004b
> 30 | [published] | fdae34081d832d3b
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'grown', input => TABLE(kinds), tag => 'narrow'));
> scores
> 452A4EDE045C406B
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'grown', input => TABLE(kinds), version => 30));
> scores
> 45B4B3AABF4F6B9B
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'rounded', input => TABLE(examples), version => 4));
> scores
> A786956A690AEA1A
SELECT version, tags, fingerprint FROM searched.versions ORDER BY version;
> version | tags | fingerprint
> 20 | [] | 425752a946bdca09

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
> 258A77DDC92511F2

-- Views show the columns and rows that they did.
SELECT * FROM all_parcels ORDER BY id LIMIT 2;
> id | x1 | branch
> 1 | 1.4879372 | 4
> 2 | 2.8494153 | 3
SELECT * FROM routed ORDER BY id LIMIT 2;
> branch | id | x1 | name
> 4 | 1 | 1.4879372 | depot 4
> 3 | 2 | 2.8494153 | depot 3
SELECT * FROM named ORDER BY id LIMIT 2;
> id | name
> 1 | depot 4
> 2 | depot 3

SELECT to_hex(checksum((id, prediction))) AS scores FROM TABLE(predict(model => 'weighed', input => TABLE(kinds), version => 10));
> scores
> 4682EF7815684348
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'derived', input => TABLE(examples), version => 10));
> scores
> 819DB680A527796A
-- Deleted rows stay deleted.
SELECT count(*) AS n, to_hex(checksum((id, x1, branch))) AS checksum FROM corrected;
> n | checksum
> 594 | 3359445339C7ED25
SELECT count(*) AS n, to_hex(checksum((id, x1, branch))) AS checksum FROM corrected FOR VERSION AS OF 3;
> n | checksum
> 594 | 533F0E5CAE0B3A4B
SELECT id, x1 FROM corrected WHERE branch = 'late' OR id IN (5, 7, 97) ORDER BY id;
> id | x1
> 5 | 0.0
> 1000 | 1.0
-- Series, words and rare labels score as they did.
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'worded', input => TABLE(logged), version => 10));
> scores
> C11DED68D54C82D6
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'rare', input => TABLE(claims), version => 20));
> scores
> 5BB1EE7CC4CFF0A7
SELECT count(*) AS n FROM lab.notes;
> n
> 9
