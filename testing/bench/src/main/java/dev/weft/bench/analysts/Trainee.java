package dev.weft.bench.analysts;

import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** A model over {@code generate_examples}, and the job that may be training it. */
public record Trainee(Client client, String name) {
    private static final Duration PATIENCE = Duration.ofMinutes(15);

    /** Makes one with a first version, unless it is there. */
    public static Trainee create(Sql sql, Client client, int layers, int width, int batch) {
        String name = "analysts_" + layers + "x" + width;
        sql.execute(
                "CREATE TABLE IF NOT EXISTS analysts_examples AS SELECT * FROM TABLE(generate_examples(rows => 100000))");
        sql.execute("""
                CREATE MODEL IF NOT EXISTS %s WITH (label = 'label', id = 'id', task = 'classification', hidden = ARRAY%s, optimizer = 'sgd',
                    learning_rate = 0.003, batch_size = %d, max_bins = 0, keep_versions = 10)
                AS SELECT id, signal, x1, x2, x3, label FROM analysts_examples""".formatted(name, Collections.nCopies(layers, width), batch));
        sql.execute("TRAIN MODEL " + name + " TO VERSION 1");
        return new Trainee(client, name);
    }

    /** Waits for a version, and returns its size. */
    long awaitBytes() {
        String sizes = "SELECT bytes FROM " + name + ".versions ORDER BY version DESC";
        Await.until("a version of " + name, PATIENCE, () -> !client.rows(sizes).isEmpty());
        return (Long) client.rows(sizes).getFirst().getFirst();
    }

    /** Returns once it is past its first iterations, which are slower. */
    void startTraining() {
        client.rows("TRAIN MODEL " + name + " FOR INTERVAL '1' HOUR WITH (wait = false)");
        long first = iteration();
        Await.until("training to get going", PATIENCE, () -> iteration() >= first + 5);
    }

    void stopTraining() {
        client.rows("STOP TRAINING " + name);
    }

    /** The iteration of the latest job, whether or not that has ended. */
    long iteration() {
        List<List<Object>> jobs =
                client.rows("SELECT iteration FROM system.jobs WHERE model = '%s' ORDER BY started_at DESC LIMIT 1"
                        .formatted(name));
        return jobs.isEmpty() ? 0 : (Long) jobs.getFirst().getFirst();
    }

    /** The speed over the committed iterations in a range, or NaN if there are none. */
    double samplesPerSecond(long after, long last) {
        return (Double) client.rows("""
                SELECT coalesce(sum(samples_per_second * seconds) / sum(seconds), nan()) FROM %s.history
                WHERE iteration > %d AND iteration <= %d""".formatted(name, after, last)).getFirst().getFirst();
    }
}
