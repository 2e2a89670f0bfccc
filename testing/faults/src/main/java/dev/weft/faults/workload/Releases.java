package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Trains one model night after night, some nights on corrupt labels or without publishing, and tags, restores and clones its
 * versions. Meanwhile a client on each gateway, and one that changes gateway, read the published version.
 */
final class Releases {
    private static final int ITERATIONS = 60;

    private final Crew crew;
    private final Client owner;
    private final Random random;
    private final String model;
    private final String table;
    private final Deque<Long> tagged = new ArrayDeque<>();
    private int clones;

    Releases(Crew crew, String prefix, long seed) {
        this.crew = crew;
        this.owner = crew.client("releaser");
        this.random = new Random(seed);
        this.model = prefix + "_released";
        this.table = prefix + "_sides";
    }

    /** Returns once a first version is published. The labels are easy to learn, so a night on the opposite ones is far worse. */
    void start() {
        owner.insist(other(
                "CREATE TABLE IF NOT EXISTS %s AS SELECT id, sin(id) AS x, sin(id) + sin(7919e0 * id) / 2 > 0 AS side FROM UNNEST(sequence(1, 2000)) t(id)"
                        .formatted(table)));
        owner.insist(source(false));
        owner.insist(other("""
                CREATE MODEL IF NOT EXISTS %s WITH (label = 'side', id = 'id', hidden = ARRAY[16], learning_rate = 0.05, batch_size = 64, \
                holdout = 0.2, validate_every = 25, publish_margin = 0.5, keep_versions = 1, keep_jobs = 2) AS TABLE %s_view""".formatted(model, table)));
        night(Ask.GOOD_NIGHT, true);
        Stream.concat(
                        crew.gateways().stream().map(gateway -> crew.client("production-" + gateway.name(), gateway)),
                        Stream.of(crew.client("production")))
                .forEach(reader -> crew.repeat(
                        Crew.THINKING.multipliedBy(2),
                        () -> reader.send(
                                ThreadLocalRandom.current().nextBoolean() ? published(model) : versions(model))));
        crew.repeat(Crew.THINKING, () -> crew.redefine(this::act));
    }

    /** For when the crew has been dismissed. */
    void finish() {
        Stream.of(
                        versions(model),
                        published(model),
                        drop(model),
                        other("DROP VIEW IF EXISTS %s_view".formatted(table)),
                        other("DROP TABLE IF EXISTS " + table))
                .forEach(owner::insist);
    }

    private void act() {
        switch (random.nextInt(6)) {
            case 0 -> night(Ask.BAD_NIGHT, false);
            case 1 -> corruptNight();
            case 2 -> tagPublished();
            case 3 -> tryAClone();
            default -> night(Ask.GOOD_NIGHT, true);
        }
    }

    private void night(Ask kind, boolean publish) {
        long target = latestVersion() + ITERATIONS;
        owner.insist(new Statement(
                kind,
                model,
                target,
                "TRAIN MODEL %s TO VERSION %d WITH (commit_every = 7, nodes = 2, publish = %b)"
                        .formatted(model, target, publish)));
    }

    private void corruptNight() {
        owner.insist(source(true));
        night(Ask.BAD_NIGHT, true);
        owner.insist(source(false));
        long good = tagged.isEmpty() ? publishedVersion() : tagged.getFirst();
        // Each try is a restore of its own, and one whose answer was lost may have been made too.
        while (!owner.send(new Statement(
                        Ask.RESTORE, model, good, "ALTER MODEL %s RESTORE VERSION %d".formatted(model, good)))
                .succeeded()) {
            LockSupport.parkNanos(Crew.THINKING.toNanos());
            owner.insist(versions(model));
        }
    }

    private void tagPublished() {
        long version = publishedVersion();
        if (!tagged.contains(version)) {
            owner.insist(new Statement(
                    Ask.TAG, model, version, "ALTER MODEL %s SET TAG v%d TO VERSION %2$d".formatted(model, version)));
            tagged.add(version);
        }
        if (tagged.size() > 2) {
            long oldest = tagged.remove();
            owner.insist(new Statement(
                    Ask.UNTAG, model, oldest, "ALTER MODEL %s DROP TAG IF EXISTS v%d".formatted(model, oldest)));
        }
    }

    private void tryAClone() {
        String clone = model + "_" + ++clones;
        Stream.of(
                        versions(model),
                        other("CREATE MODEL IF NOT EXISTS %s CLONE %s FOR VERSION AS OF 'published'"
                                .formatted(clone, model)),
                        versions(clone),
                        published(clone),
                        drop(clone))
                .forEach(owner::insist);
    }

    private long latestVersion() {
        return owner.insist(versions(model)).rows().stream()
                .mapToLong(row -> Long.parseLong(row.getFirst()))
                .max()
                .orElse(0);
    }

    private long publishedVersion() {
        return Long.parseLong(owner.insist(published(model)).rows().getFirst().getFirst());
    }

    private Statement source(boolean corrupt) {
        return other("CREATE OR REPLACE VIEW %s_view AS SELECT id, x, side <> %b AS side FROM %1$s"
                .formatted(table, corrupt));
    }

    private static Statement published(String name) {
        return new Statement(Ask.PUBLISHED, name, """
                SELECT version, to_hex(checksum(ROW(layer, row_offset, col_offset, to_array(block)))) FROM ( \
                SELECT version, layer, row_offset, col_offset, block FROM %s.weights FOR VERSION AS OF 'published' UNION ALL \
                SELECT version, layer, row_offset, col_offset, block FROM %1$s.optimizer_state FOR VERSION AS OF 'published') GROUP BY 1""".formatted(name));
    }

    private static Statement versions(String name) {
        return new Statement(Ask.RELEASES, name, """
                SELECT version, fingerprint, min_copies, CAST(to_unixtime(committed_at) * 1000 AS bigint), restored_from, \
                cloned_from IS NOT NULL, array_join(tags, '+') FROM %s.versions ORDER BY 1""".formatted(name));
    }

    private static Statement drop(String name) {
        return new Statement(Ask.DROP, name, "DROP MODEL IF EXISTS " + name);
    }

    private Statement other(String sql) {
        return new Statement(Ask.OTHER, model, sql);
    }
}
