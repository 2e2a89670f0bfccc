package dev.weft.faults.workload;

import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Nights;

/** The statements about a small model with held-out rows, whose labels cannot be learned, so that it soon stops early. */
record NightlyModel(Table source, int round) {
    String name() {
        return source.name() + Nights.INFIX + round;
    }

    NightlyModel next() {
        return new NightlyModel(source, round + 1);
    }

    Statement create(long seed) {
        return other("""
                CREATE MODEL IF NOT EXISTS %s WITH (label = 'label', id = 'id', hidden = ARRAY[64], dropout = 0.1, batch_size = 64, \
                seed = %d, holdout = 0.2, validate_every = %d, patience = %d, keep_versions = %d) \
                AS SELECT id, signal, label FROM %s WHERE id < 1000""".formatted(
                        name(), seed, Nights.VALIDATE_EVERY, Nights.PATIENCE, round == 0 ? 10_000 : 2, source.name()));
    }

    /** Commits every version, since a stop may leave any. */
    Statement trainInOneRun() {
        return other("TRAIN MODEL %s TO VERSION 10000 WITH (commit_every = 1)".formatted(name()));
    }

    Statement schedule() {
        return other("ALTER MODEL %s SET SCHEDULE '*/%d * * * * *' FOR %d ITERATIONS WITH (commit_every = 5, nodes = 2)"
                .formatted(name(), Nights.PERIOD_SECONDS, Nights.ITERATIONS));
    }

    Statement stop() {
        return new Statement(Ask.STOP, name(), "STOP TRAINING " + name());
    }

    Statement versions() {
        return new Statement(Ask.VERSIONS, name(), """
                SELECT version, fingerprint, min_copies, CAST(to_unixtime(committed_at) * 1000 AS bigint), best_version, stopped_early \
                FROM %s.versions ORDER BY 1""".formatted(name()));
    }

    Statement losses() {
        return new Statement(
                Ask.LOSSES,
                name(),
                "SELECT iteration, loss, holdout_loss FROM %s.history ORDER BY 1".formatted(name()));
    }

    Statement runs() {
        return new Statement(Ask.RUNS, name(), """
                SELECT job_id, state, query_id, start_version, committed_version, error \
                FROM system.jobs WHERE model = '%s' ORDER BY 1""".formatted(name()));
    }

    Statement schedules() {
        return new Statement(Ask.SCHEDULES, name(), "SHOW SCHEDULES");
    }

    Statement drop() {
        return new Statement(Ask.DROP, name(), "DROP MODEL IF EXISTS " + name());
    }

    private Statement other(String sql) {
        return new Statement(Ask.OTHER, name(), sql);
    }
}
