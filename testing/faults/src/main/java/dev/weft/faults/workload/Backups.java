package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Recorder;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.hostile.Excess;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Backs up to one folder again and again while nodes fail, and in the end restores some of its states into a fresh cluster.
 * A backup is one moment, so what it holds is recorded as a read that lasted as long as the backup, and judged like any other.
 */
final class Backups {
    private static final Duration PAUSE = Duration.ofSeconds(8);
    private static final int RESTORES_OF_EACH_KIND = 3;

    /** The folder as a backup left it. If that broke off, it holds the last whole one or, just possibly, the new one. */
    private record Copy(Path folder, long start, long end, boolean interrupted) {}

    private final Recorder recorder;
    private final Path dir;
    private final boolean breaksRestores;
    private final List<Copy> copies = new ArrayList<>();
    private int restores;

    Backups(Recorder recorder, Path dir, boolean breaksRestores) {
        this.breaksRestores = breaksRestores;
        this.recorder = recorder;
        this.dir = dir;
    }

    /** @param restored is put back from each backup into the running cluster, under another name */
    void start(Crew crew, Optional<Table> restored) {
        Command.run("mkdir", "-p", dir.toString()).orThrow();
        Client backer = crew.client("backer");
        crew.repeat(PAUSE, () -> {
            Call backup = backUp(backer);
            if (backup.succeeded()) {
                restored.ifPresent(table -> crew.redefine(() -> restoreTable(backer, backup, table)));
            }
        });
    }

    static Statement to(Path folder) {
        return Statement.command(Ask.BACKUP, "all", Call.NO_ARGUMENT, List.of("backup", folder.toString()));
    }

    private Call backUp(Client backer) {
        Path folder = dir.resolve("current");
        Call backup = backer.send(to(folder));
        boolean failed = !backup.succeeded();
        if (!failed || !copies.isEmpty()) {
            Path copy = dir.resolve(String.valueOf(copies.size()));
            Command.run("cp", "-al", folder.toString(), copy.toString()).orThrow();
            copies.add(new Copy(copy, failed ? copies.getLast().start() : backup.start(), backup.end(), failed));
        }
        return backup;
    }

    /** A restore that fails is sent again, unless its table has appeared all the same. */
    private void restoreTable(Client client, Call backup, Table table) {
        var copy = new Table(table.name() + "_of_" + backup.start());
        var read = new Statement(Ask.OTHER, copy.name(), copy.batchesAbove(0).text());
        List<String> words =
                List.of("restore", dir.resolve("current").toString(), "--table=" + table.name(), "--as=" + copy.name());
        client.insist(
                Statement.command(Ask.RESTORE_TABLE, copy.name(), Call.NO_ARGUMENT, words),
                restore -> restore.succeeded()
                        || client.insist(read, Call::isAnswered).succeeded());
        recorder.add(backup.as(
                Ask.BATCHES,
                table.name(),
                0,
                client.insist(read, Call::isAnswered).rows()));
        client.insist(copy.drop());
    }

    /** Tries the backups that took longest, since a fault most likely hit those, and some that broke off. */
    void restore(List<Statement> tableReads, Model anyModel) {
        copies.sort(Comparator.comparingLong(copy -> copy.start() - copy.end()));
        // What this cluster says is judged as the word of the original, so it must make no third copies of its own.
        try (var fresh = LocalCluster.of(breaksRestores ? 3 : 2)
                .gateways(1)
                .threads(2)
                .javaOptions("-Dweft.safekeeping-seconds=86400")
                .start()) {
            var gateway = new Gateway("restored", fresh.server(0), Optional.empty());
            Stream.of(true, false)
                    .flatMap(interrupted -> copies.stream()
                            .filter(copy -> copy.interrupted() == interrupted)
                            .limit(RESTORES_OF_EACH_KIND))
                    .forEach(copy -> {
                        if (breaksRestores && restores < fresh.size()) {
                            restoreThroughKill(fresh, fresh.node(restores++), copy);
                        } else {
                            fresh.weft("restore", copy.folder().toString()).orThrow();
                        }
                        read(gateway, copy, tableReads, anyModel);
                        empty(gateway);
                    });
        }
        Command.run("rm", "-rf", dir.toString());
    }

    /** Kills the node once a file has reached it. If the restore fails, it is sent again, as its message advises. */
    private static void restoreThroughKill(LocalCluster fresh, LocalNode victim, Copy copy) {
        File store = victim.dir().resolve("store").toFile();
        Set<String> before = Set.of(store.list());
        var first = CompletableFuture.supplyAsync(
                () -> fresh.weft("restore", copy.folder().toString()));
        while (!first.isDone() && before.containsAll(List.of(store.list()))) {
            LockSupport.parkNanos(1_000_000);
        }
        String moment = first.isDone() ? "after" : "during";
        victim.kill();
        boolean failed = first.join().exitCode() != 0;
        System.out.printf(
                "Killed %s %s a restore, which said: %s%n",
                victim, moment, first.join().messages().strip());
        fresh.startAll();
        fresh.awaitHealthy();
        if (failed) {
            Command second = fresh.weft("restore", copy.folder().toString());
            // A refusal means that the first was made after all, which the reads will show.
            if (!second.messages().contains("only into a cluster with no schemas")) {
                second.orThrow();
            }
        }
    }

    private void read(Gateway gateway, Copy copy, List<Statement> tableReads, Model anyModel) {
        Stream<Statement> modelReads = names(gateway, "SHOW MODELS").stream()
                .flatMap(name -> anyModel.relative(name).stream())
                .flatMap(model -> Stream.of(model.versions(), model.blocks(Call.NO_ARGUMENT), model.losses()));
        Stream.concat(tableReads.stream(), modelReads)
                .forEach(read -> recorder.add(new Call(
                        "backup-" + copy.folder().getFileName(),
                        gateway.name(),
                        read.ask(),
                        read.subject(),
                        read.argument(),
                        read.text(),
                        copy.start(),
                        copy.end(),
                        gateway.query(read.text()),
                        null)));
    }

    /** Empties a restored cluster, in which a restored schedule may have started a job. */
    private static void empty(Gateway gateway) {
        for (String model : names(gateway, "SHOW MODELS")) {
            Await.value(model + " is dropped", () -> gateway.query("DROP MODEL " + model));
        }
        names(gateway, "SELECT table_name FROM information_schema.views")
                .forEach(view -> gateway.query("DROP VIEW " + view));
        names(gateway, "SHOW TABLES").forEach(table -> gateway.query("DROP TABLE " + table));
        gateway.query("DROP SCHEMA IF EXISTS %s CASCADE".formatted(Excess.SCHEMA));
    }

    private static List<String> names(Gateway gateway, String listing) {
        return gateway.query(listing).stream().map(List::getFirst).toList();
    }
}
