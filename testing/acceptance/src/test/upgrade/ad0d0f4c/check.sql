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

-- Each model trains on with the arithmetic that it had, except that the weights of the classifier's classes now count in full.
-- quiet
TRAIN MODEL classifier TO VERSION 50;
-- quiet
TRAIN MODEL regression TO VERSION 20;
-- quiet
TRAIN MODEL program TO VERSION 20;
SELECT (SELECT fingerprint FROM regression.versions WHERE version = 20) AS regression,
    (SELECT fingerprint FROM program.versions WHERE version = 20) AS program;
> regression | program
> b8fe652f53d02b94 | 53bb79439bc81af0

-- ALTER MODEL changes the options that it names, and brings in no newer default.
ALTER MODEL classifier SET (learning_rate = 0.003, dropout = 0.2);
ALTER MODEL untrained SET (weight_decay = 0.1);
-- quiet
TRAIN MODEL classifier TO VERSION 70;
-- quiet
TRAIN MODEL untrained TO VERSION 10;
SELECT (SELECT fingerprint FROM untrained.versions WHERE version = 10) AS untrained;
> untrained
> 8aac356555a2d2fe

-- Tags, clones, restores, vectors of keys and holdouts without an id go on as they were.
SELECT to_hex(checksum((id, prediction, probabilities))) AS scores FROM TABLE(predict(model => 'keyed', input => TABLE(examples)));
> scores
> 81C799EA7AC843F8
-- quiet
TRAIN MODEL keyed TO VERSION 20;
-- quiet
TRAIN MODEL trial TO VERSION 20;
-- quiet
TRAIN MODEL nameless TO VERSION 20;
SELECT version, tags, fingerprint FROM keyed.versions ORDER BY version;
> version | tags | fingerprint
> 6 | [audit] | a9dc8cde495bdfc2
> 20 | [published] | a72640e085dcf89b
SELECT fingerprint FROM trial.versions WHERE version = 20;
> fingerprint
> 995ebb63ad481978
SELECT fingerprint, holdout_loss FROM nameless.versions WHERE version = 20;
> fingerprint | holdout_loss
> e3d57273437c9b9f | 1.4228659868240356
