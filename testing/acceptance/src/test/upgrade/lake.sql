CREATE TABLE ice.main.changed WITH (partitioning = ARRAY['x']) AS SELECT * FROM (VALUES 1, 2) t(x);
INSERT INTO ice.main.changed VALUES 3;
DELETE FROM ice.main.changed WHERE x % 3 = 2;
ALTER TABLE ice.main.changed EXECUTE optimize_manifests;
COMMENT ON TABLE ice.main.changed IS 'a change without a snapshot';
CREATE TABLE ice.main.vacant (x integer);
CREATE TABLE ice.main.shared AS SELECT 1 x;
INSERT INTO ice.main.shared VALUES 2;
CREATE TABLE files.main.export AS SELECT 1 x;
