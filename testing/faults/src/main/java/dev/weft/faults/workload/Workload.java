package dev.weft.faults.workload;

import static dev.weft.faults.client.Crew.THINKING;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Setup;
import dev.weft.faults.record.Recorder;
import dev.weft.faults.record.Rows;
import dev.weft.harness.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Trains one model after another, while analysts read the model and the tables and writers add to them. */
public final class Workload {
    private static final int RECENT_BATCHES = 60;

    /**
     * How long to wait for dropped files to go. A gateway may keep those of a client that has vanished for up to 200 s.
     */
    private static final Duration COLLECTING_LIMIT = Duration.ofMinutes(4);

    private final Recorder recorder;
    private final Path folder;
    private final Crew crew;
    private final Table source;
    private final Table ledger;
    private final Table archive;
    private final Table marks;
    private final List<Table> tables = new ArrayList<>();
    private final AtomicLong lastBatch = new AtomicLong();
    private final Rounds rounds;
    private final HotKeys hotKeys;
    private final NightShift nightShift;
    private final Operator operator;
    private long filesBefore;
    private boolean keepsHistory;
    private Optional<Ballast> ballast = Optional.empty();
    private Optional<Backups> backups = Optional.empty();
    private Optional<Guests> guests = Optional.empty();
    private Optional<Releases> releases = Optional.empty();
    private Optional<Auditor> auditor = Optional.empty();

    public Workload(List<Gateway> gateways, int nodes, Recorder recorder, long seed, Shape shape, Path folder) {
        this.folder = folder;
        this.recorder = recorder;
        recorder.add(new Setup(
                Setup.FORMAT, seed, nodes, gateways.stream().map(Gateway::name).toList(), shape.target()));
        crew = new Crew(gateways, recorder);
        source = new Table("faults" + recorder.now() / 1000);
        ledger = new Table(source.name() + "_ledger");
        archive = new Table(source.name() + "_archive");
        rounds = new Rounds(crew, new Model(source, 0, shape), seed, nodes, folder.resolve("start.safetensors"));
        marks = new Table(source.name() + "_marks");
        hotKeys = new HotKeys(crew, marks.name());
        nightShift = new NightShift(crew, recorder, archive, seed);
        operator = new Operator(crew, rounds, archive, nodes, folder.resolve("transfers"));
    }

    public Operator operator() {
        return operator;
    }

    /** Makes the tables, and trains and reads the models that all others must equal. Nothing may fail meanwhile. */
    public void runWithoutFaults(int nodesUp) {
        Await.until("the cluster is well", () -> operator.isWellWith(nodesUp));
        filesBefore = operator.countFiles();
        Client client = crew.client(Call.REFERENCE);
        Stream.of(source, ledger, archive).forEach(this::create);
        int bulkRows = rounds.reference().shape().bulkRows();
        if (bulkRows > 0) {
            client.demand(rounds.reference().bulk().createInBulk(bulkRows));
        }
        client.demand(hotKeys.create());
        nightShift.runWithoutFaults(client);
        rounds.runWithoutFaults(client);
    }

    private void create(Table table) {
        Stream.of(table.create(), table.append(0, 0)).forEach(crew.client(Call.REFERENCE)::demand);
        tables.add(table);
    }

    /** Starts all clients, and returns when the first round's job has started. */
    public void start() {
        rounds.start();
        new Analysts(crew, rounds).start();
        Client analyst = crew.client("table-analyst");
        crew.repeat(THINKING, () -> analyst.send(anyReadOfATable()));
        for (Table table : List.of(source, ledger)) {
            Client writer = crew.client("writer-" + table.name());
            crew.repeat(
                    THINKING,
                    () -> writer.send(table.append(
                            lastBatch.incrementAndGet(), rounds.current().round())));
        }
        hotKeys.start(() -> rounds.current().block(Call.NO_ARGUMENT));
        nightShift.start();
        Dashboards.start(crew, this::dashboard);
    }

    /**
     * Each thing is read in a way that fits the short path, or in one whose result is shared. The archive never changes, so only a
     * commit of the model can end a shared prediction.
     */
    private List<Statement> dashboard() {
        return List.of(
                hotKeys.lookupOfLatest(),
                hotKeys.reportOnLatest(),
                rounds.current().predictOne(archive, Call.NO_ARGUMENT),
                rounds.current().predict(archive, Call.NO_ARGUMENT),
                ledger.batchesAbove((lastBatch.get() / RECENT_BATCHES - 1) * RECENT_BATCHES));
    }

    private Statement anyReadOfATable() {
        var random = ThreadLocalRandom.current();
        Table table = random.nextBoolean() ? source : ledger;
        return random.nextBoolean()
                ? table.batchesAbove(lastBatch.get() - RECENT_BATCHES)
                : table.lookup(random.nextInt(Rows.inBatch(0)));
    }

    /** Adds an analyst who reads the tables through joins, which a gateway runs over the workers' scans. */
    public void addJoins() {
        Client joiner = crew.client("joiner");
        crew.repeat(
                THINKING,
                () -> Stream.of(source, ledger)
                        .forEach(table -> joiner.send(table.joinedBatchesAbove(lastBatch.get() - RECENT_BATCHES))));
    }

    /** Adds an operator who makes backups throughout. Some are restored on this machine in the end. */
    public void addBackups(boolean breaksRestores, boolean restoresTables) {
        backups = Optional.of(new Backups(recorder, folder.resolve("backups"), breaksRestores));
        backups.get().start(crew, restoresTables ? Optional.of(ledger) : Optional.empty());
    }

    /** Adds {@code weft load}, {@code weft export}, DELETE, UPDATE and {@code optimize}. */
    public void addChores() throws IOException {
        var churn = new Table(source.name() + "_churn");
        create(churn);
        new Chores(crew, churn, Files.createDirectories(folder.resolve("chores")))
                .start(rounds, List.of(source, churn, marks));
        hotKeys.startUpdates();
    }

    /** Adds small appends, updates and deletes in a table that only the cluster merges. */
    public void addTrickle() {
        var trickle = new Table(source.name() + "_trickle");
        crew.client(Call.REFERENCE).demand(trickle.createBucketed());
        create(trickle);
        new Trickle(crew, recorder, trickle).start();
    }

    /** Adds tables that several clients correct at once, and models of a rare label on them. Nothing may fail meanwhile. */
    public void addCorrections(long seed) {
        var corrections = new Corrections(crew, source.name() + "_corrected", seed);
        corrections.runWithoutFaults();
        corrections.start();
    }

    /** Adds reads of the past of the tables so far, and a table that is dropped and brought back. The nodes must keep history. */
    public void addHistory() {
        keepsHistory = true;
        var phoenix = new Table(source.name() + "_phoenix");
        Stream.of(phoenix.create(), phoenix.append(0, 0)).forEach(crew.client(Call.REFERENCE)::demand);
        Historians.readThePast(
                crew,
                recorder,
                tables.stream().filter(table -> !table.equals(archive)).toList());
        Historians.dropAndUndrop(crew, phoenix);
    }

    /** Adds a table whose files must move to the nodes that are added from now on. */
    public void addBallast() {
        ballast = Optional.of(new Ballast(crew, new Table(source.name() + "_ballast")));
        ballast.get().start();
    }

    /** Adds a model that is published, tagged, restored and cloned, and clients that read its published version. */
    public void addReleases(long seed) {
        releases = Optional.of(new Releases(crew, source.name(), seed));
        releases.get().start();
    }

    /** Adds users who gain and lose the right to a table. The cluster must ask for passwords. */
    public void addGuests() {
        guests = Optional.of(new Guests(crew, new Table(source.name() + "_book")));
        guests.get().start();
    }

    /** Adds a client that counts the copies of each version's files by looking at the disks. */
    public void auditDisks(ToIntFunction<String> disksHolding) {
        auditor = Optional.of(new Auditor(crew, recorder, disksHolding));
        auditor.get().start(rounds);
    }

    /** Lets the round finish, reads everything once more through every gateway, and drops it. */
    public void finish() {
        rounds.wrapUp();
        nightShift.wrapUp();
        rounds.join();
        nightShift.join();
        crew.dismiss();
        List<Model> models = List.of(rounds.current(), rounds.reference());
        List<Statement> tableReads = Stream.concat(
                        tables.stream().map(table -> table.batchesAbove(0)), Stream.of(hotKeys.everything()))
                .toList();
        Await.until("the cluster is well", operator::isWell);
        for (Gateway gateway : crew.gateways()) {
            Client client = crew.client(Call.LAST, gateway);
            models.stream().flatMap(Model::readsOfEverything).forEach(client::insist);
            models.stream().map(Model::placement).forEach(client::insist);
            client.insist(rounds.current().jobs());
            tableReads.forEach(client::insist);
        }
        auditor.ifPresent(own -> models.forEach(own::auditRepair));
        ballast.ifPresent(Ballast::finish);
        guests.ifPresent(Guests::finish);
        releases.ifPresent(Releases::finish);
        Client cleaner = crew.client("cleaner");
        models.stream().map(Model::drop).forEach(cleaner::insist);
        tables.stream().map(Table::drop).forEach(cleaner::insist);
        Stream.of(rounds.reference().bulk().drop(), marks.drop()).forEach(cleaner::insist);
        long deadline = recorder.now() + COLLECTING_LIMIT.toMillis();
        backups.ifPresent(made -> made.restore(tableReads, rounds.current()));
        // Where history is kept, the dropped tables rightly stay.
        while (!keepsHistory && operator.countFiles() > filesBefore && recorder.now() < deadline) {
            LockSupport.parkNanos(THINKING.toNanos());
        }
    }
}
