package dev.weft.faults.workload;

import static dev.weft.faults.workload.Crew.THINKING;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Setup;
import dev.weft.faults.record.Recorder;
import dev.weft.faults.record.Rows;
import dev.weft.harness.Await;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Trains one model after another, while analysts read the model and the tables and writers add to them. */
public final class Workload {
    private static final int RECENT_BATCHES = 60;

    private final List<Gateway> gateways;
    private final Recorder recorder;
    private final long seed;
    private final Shape shape;
    private final Table source;
    private final Table ledger;
    private final Client operator;
    private final AtomicLong lastBatch = new AtomicLong();
    private final Table archive;

    /** It stays, idle, through all the faults. */
    private final Model reference;

    private final Crew crew;
    private final HotKeys hotKeys;
    private final NightShift nightShift;
    private int nodes;
    private Thread trainer;
    private Optional<Backups> backups = Optional.empty();
    private volatile Model model;
    private volatile long newestVersion;
    private volatile boolean lastRound;

    public Workload(List<Gateway> gateways, Recorder recorder, long seed, Shape shape) {
        this.gateways = gateways;
        this.recorder = recorder;
        this.seed = seed;
        this.shape = shape;
        source = new Table("faults" + recorder.now() / 1000);
        ledger = new Table(source.name() + "_ledger");
        archive = new Table(source.name() + "_archive");
        reference = new Model(source, 0, shape);
        crew = new Crew(gateways, recorder);
        hotKeys = new HotKeys(crew, source.name() + "_marks");
        nightShift = new NightShift(crew, recorder, archive, seed);
        operator = crew.client("operator");
    }

    /** Makes the tables, and trains and reads the model that all others must equal. Nothing may fail meanwhile. */
    public void runWithoutFaults(int nodes) {
        this.nodes = nodes;
        recorder.add(new Setup(
                Setup.FORMAT, seed, nodes, gateways.stream().map(Gateway::name).toList(), shape.target()));
        Await.until("the cluster is well", this::isWell);
        Client client = crew.client(Call.REFERENCE);
        for (Table table : List.of(source, ledger, archive)) {
            client.demand(table.create());
            client.demand(table.append(0, 0));
        }
        if (shape.bulkRows() > 0) {
            client.demand(reference.bulk().createInBulk(shape.bulkRows()));
        }
        client.demand(hotKeys.create());
        nightShift.runWithoutFaults(client);
        model = reference;
        Stream.of(model.create(seed), model.explain(nodes), model.finish(nodes), model.losses(), model.placement())
                .forEach(client::demand);
        List<List<String>> versions = client.demand(model.versions()).rows();
        gateways.parallelStream().forEach(gateway -> {
            var reader = crew.client(Call.REFERENCE, gateway);
            for (int index = gateways.indexOf(gateway); index < versions.size(); index += gateways.size()) {
                long version = Long.parseLong(versions.get(index).getFirst());
                Stream.of(model.blocks(version), model.predict(version), model.block(version), model.export(version))
                        .forEach(reader::demand);
            }
        });
    }

    /** Returns when the first round's job has started. */
    public void start() {
        Client client = crew.client("trainer");
        begin(client, reference.next());
        trainer = crew.spawn("trainer", () -> trainRounds(client));
        for (Gateway gateway : gateways) {
            repeat(crew.client("analyst-" + gateway.name(), gateway), this::readModel);
            Client watcher = crew.client("watcher-" + gateway.name(), gateway);
            crew.repeat(THINKING.multipliedBy(4), () -> watcher.send(model.jobs()));
        }
        repeat(crew.client("roaming-analyst"), this::readModel);
        repeat(crew.client("table-analyst"), this::readTables);
        for (Table table : List.of(source, ledger)) {
            repeat(
                    crew.client("writer-" + table.name()),
                    writer -> writer.send(table.append(lastBatch.incrementAndGet(), model.round())));
        }
        Client exporter = crew.client("exporter");
        crew.repeat(THINKING.multipliedBy(4), () -> {
            exporter.send(model.export(Call.NO_ARGUMENT));
            exporter.send(reference.export(ThreadLocalRandom.current().nextInt(shape.target() / shape.commitEvery() + 1)
                    * (long) shape.commitEvery()));
        });
        hotKeys.start(() -> model.block(Call.NO_ARGUMENT));
        nightShift.start();
    }

    /** Adds an operator who makes backups in this folder. Some are restored on this machine in the end. */
    public void backUpTo(Path dir) {
        backups = Optional.of(new Backups(recorder, dir));
        backups.get().start(crew);
    }

    /** Runs the action while no model is created or dropped. */
    public void withoutRedefining(Runnable action) {
        crew.withoutRedefining(action);
    }

    /** Adds a client that counts the copies of each version's files by looking at the disks. */
    public void auditDisks(ToIntFunction<String> disksHolding) {
        repeat(crew.client("auditor"), auditor -> {
            Model audited = ThreadLocalRandom.current().nextInt(4) == 0 ? reference : model;
            auditor.send(audited.versions());
            Call files = auditor.send(audited.files());
            Map<List<String>, Integer> counts = files.rows().stream()
                    .collect(Collectors.toMap(row -> row, row -> disksHolding.applyAsInt(row.get(1))));
            long looked = recorder.now();
            // A file is rightly gone if its version has meanwhile expired, or been written anew with more copies.
            counts.keySet().retainAll(auditor.send(audited.files()).rows());
            Map<String, Integer> fewest = new TreeMap<>();
            counts.forEach((row, count) -> fewest.merge(row.getFirst(), count, Math::min));
            recorder.add(new Call(
                    "auditor",
                    files.gateway(),
                    Ask.DISKS,
                    audited.name(),
                    Call.NO_ARGUMENT,
                    "",
                    files.start(),
                    looked,
                    fewest.entrySet().stream()
                            .map(count ->
                                    List.of(count.getKey(), count.getValue().toString()))
                            .toList(),
                    null));
            LockSupport.parkNanos(THINKING.multipliedBy(4).toNanos());
        });
    }

    private void trainRounds(Client client) {
        while (true) {
            Model trained = model;
            client.insist(trained.finish(nodes));
            if (lastRound) {
                return;
            }
            crew.redefine(() -> {
                // Once more, since a catalog that was recovered meanwhile may have lost the job's end.
                client.insist(trained.finish(nodes));
                begin(client, trained.next());
                readWhole(client, trained);
                client.insist(trained.drop());
            });
        }
    }

    private void begin(Client client, Model next) {
        client.insist(next.create(seed));
        client.insist(next.start(nodes));
        model = next;
        newestVersion = 0;
    }

    private static void readWhole(Client client, Model model) {
        Stream.of(model.versions(), model.blocks(Call.NO_ARGUMENT), model.predict(Call.NO_ARGUMENT), model.losses())
                .forEach(client::insist);
    }

    private void readModel(Client analyst) {
        var random = ThreadLocalRandom.current();
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> analyst.send(model.blocks(Call.NO_ARGUMENT));
            case 3 -> analyst.send(model.predict(Call.NO_ARGUMENT));
            case 4 ->
                analyst.send(model.blocks(
                        Math.max(0, newestVersion / shape.commitEvery() - random.nextInt(30)) * shape.commitEvery()));
            default -> latestVersion(analyst, model).ifPresent(version -> newestVersion = version);
        }
    }

    private static Optional<Long> latestVersion(Client client, Model model) {
        return client.send(model.versions()).rows().reversed().stream()
                .findFirst()
                .map(row -> Long.valueOf(row.getFirst()));
    }

    private void readTables(Client analyst) {
        var random = ThreadLocalRandom.current();
        Table table = random.nextBoolean() ? source : ledger;
        analyst.send(
                random.nextBoolean()
                        ? table.batchesAbove(lastBatch.get() - RECENT_BATCHES)
                        : table.lookup(random.nextInt(Rows.inBatch(0))));
    }

    /** Whether every gateway says that all nodes are up and no copy is missing. */
    public boolean isWell() {
        var health = new Statement(
                Ask.OTHER,
                "nodes",
                "SELECT count_if(alive), count(*), coalesce(sum(missing_copies), 0) FROM system.nodes");
        var well = List.of(List.of(String.valueOf(nodes), String.valueOf(nodes), "0"));
        return gateways.stream().allMatch(_ -> operator.send(health).rows().equals(well));
    }

    public int countNodes() {
        return Integer.parseInt(Client.run(gateways.getFirst(), "SELECT count(*) FROM system.nodes")
                .getFirst()
                .getFirst());
    }

    public boolean hasCommittedSince(long time) {
        return operator.send(model.versions()).rows().stream().anyMatch(row -> Long.parseLong(row.get(3)) > time);
    }

    public boolean hasCatalog() {
        return operator.send(new Statement(Ask.OTHER, "nodes", "SHOW SCHEMAS")).succeeded();
    }

    /** Returns once the gateway has read the catalog. */
    public void awaitAnswerFrom(String gateway) {
        gateways.stream()
                .filter(each -> each.name().equals(gateway))
                .forEach(each -> crew.client("operator", each).insist(archive.lookup(0)));
    }

    /** Returns once the node has left the cluster. */
    public void drain(String machine) {
        var member =
                new Statement(Ask.OTHER, "nodes", "SELECT 1 FROM system.nodes WHERE machine = '%s'".formatted(machine));
        Await.until(machine + " is drained", () -> {
            operator.send(new Statement(Ask.OTHER, "nodes", "DRAIN NODE '%s'".formatted(machine)));
            return operator.insist(member).rows().isEmpty();
        });
    }

    /** The machine of the leading gateway, if one is known. */
    public Optional<String> leader() {
        return operator
                .send(new Statement(Ask.OTHER, "nodes", "SELECT machine FROM system.nodes WHERE leader"))
                .rows()
                .stream()
                .findFirst()
                .map(List::getFirst);
    }

    /** Lets the round finish, and reads everything once more through every gateway. */
    public void finish() throws InterruptedException {
        lastRound = true;
        nightShift.wrapUp();
        trainer.join();
        nightShift.join();
        crew.dismiss();
        var tableReads =
                List.of(source.batchesAbove(0), ledger.batchesAbove(0), archive.batchesAbove(0), hotKeys.everything());
        Await.until("the cluster is well", this::isWell);
        for (Gateway gateway : gateways) {
            var client = crew.client(Call.LAST, gateway);
            readWhole(client, model);
            readWhole(client, reference);
            Stream.of(model.placement(), reference.placement(), model.jobs()).forEach(client::insist);
            tableReads.forEach(client::insist);
        }
        Stream.of(
                        model.drop(),
                        reference.drop(),
                        reference.bulk().drop(),
                        source.drop(),
                        ledger.drop(),
                        archive.drop(),
                        hotKeys.drop())
                .forEach(operator::insist);
        backups.ifPresent(made -> made.restore(tableReads, model));
    }

    private void repeat(Client client, Consumer<Client> step) {
        crew.repeat(THINKING, () -> step.accept(client));
    }
}
