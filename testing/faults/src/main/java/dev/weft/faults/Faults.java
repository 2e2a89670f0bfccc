package dev.weft.faults;

import dev.weft.faults.check.History;
import dev.weft.faults.check.Report;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Login;
import dev.weft.faults.nemesis.Kind;
import dev.weft.faults.nemesis.Nemesis;
import dev.weft.faults.record.Event;
import dev.weft.faults.record.FaultLog;
import dev.weft.faults.record.Recorder;
import dev.weft.faults.rig.Blueprint;
import dev.weft.faults.rig.Rig;
import dev.weft.faults.rig.Sandbox;
import dev.weft.faults.workload.Design;
import dev.weft.faults.workload.Shape;
import dev.weft.faults.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "weft faults",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        showDefaultValues = true,
        description = {
            "Trains, reads and writes while nodes fail, records all that the clients send and get back, and checks the record"
                    + " against each promise. Exits with 1 if one is broken.",
            "By default it starts a cluster here and draws faults from a seed. As root, with nftables and xfsprogs installed,"
                    + " these include partitions, power loss and full or failing disks."
        })
public final class Faults implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--seed", description = "For the faults and the model.")
    private long seed = new Random().nextInt(1_000_000);

    @Option(names = "--seconds", description = "For how long faults happen.")
    private int seconds = 300;

    @Option(names = "--faults", description = "Stop earlier, after this many faults.")
    private int faults = Integer.MAX_VALUE;

    @Option(names = "--nodes", description = "With the gateways.")
    private int nodes = 7;

    @Option(names = "--gateways", description = "Three or five.")
    private int gateways = 3;

    @Option(names = "--racks", description = "Deal the nodes into so many racks.")
    private int racks;

    /**
     * This checks the promises in the shape of a large cluster; the gain is coverage, not speed. It is off as it is for
     * a node. Turn it on after a change to gateways. See journal/fault-campaign.md.
     */
    @Option(names = "--dedicated", description = "The gateways store and compute nothing.")
    private boolean dedicated;

    /**
     * This lets the rule on grants be judged; the gain is coverage, not speed. It is off because a local cluster asks
     * no passwords. Turn it on after a change to sign-ins, rights or TLS. See journal/fault-campaign.md.
     */
    @Option(names = "--guarded", description = "Encrypt, ask for passwords, and grant and revoke rights throughout.")
    private boolean guarded;

    @Option(names = "--memory", description = "Of each node. With 1G, a wide model is short of memory.")
    private String memory = "2G";

    @Option(names = "--threads", description = "That each node trains with.")
    private int threads = 1;

    @Option(names = "--kinds", split = ",", description = "Only these: ${COMPLETION-CANDIDATES}.")
    private List<Kind> kinds;

    @Option(names = "--storms", description = "The share of episodes with several faults at once.")
    private double stormShare = 0.5;

    /**
     * This judges restored backups as reads; the gain is coverage, not speed. It is off as an addition to the usual
     * workload, and no other reason was recorded. Turn it on after a change to backups or to the collection of files.
     * See journal/fault-campaign.md.
     */
    @Option(names = "--backups", description = "Also make backups throughout, and restore some in the end.")
    private boolean backups;

    /**
     * This checks restores that break off; the gain is coverage, not speed. It is off because it needs --backups. Turn
     * it on after a change to restores. See journal/fault-campaign.md.
     */
    @Option(
            names = "--break-restores",
            description = "With --backups, kill a node during each of the first three restores.")
    private boolean breaksRestores;

    /**
     * This puts loads, deletes and exports under faults; the gain is coverage, not speed. It is off as an addition to
     * the usual workload, and no other reason was recorded. Turn it on after a change to any of them. See
     * journal/fault-campaign.md.
     */
    @Option(names = "--chores", description = "Also load, delete, update, optimize and run weft export throughout.")
    private boolean chores;

    /**
     * This lets the rules on published versions and clones be judged; the gain is coverage, not speed. It is off as an
     * addition to the usual workload, and no other reason was recorded. Turn it on after a change to versions or tags.
     * Its runs are in journal/fault-campaign.md.
     */
    @Option(
            names = "--releases",
            description = "Also publish, tag, restore and clone a model throughout, and read its published version.")
    private boolean releases;

    /**
     * This puts joins under faults; the gain is coverage, not speed. It is off as an addition to the usual workload,
     * and no other reason was recorded. Turn it on after a change to how queries are run or restarted. See
     * journal/fault-campaign.md.
     */
    @Option(names = "--joins", description = "Also read the tables through joins.")
    private boolean joins;

    /**
     * This puts background merges under faults; the gain is coverage, not speed. It is off so that a seed keeps its
     * workload. Turn it on after a change to merging or to tables' commits. See journal/promise-checks.md.
     */
    @Option(
            names = "--trickle",
            description = "Also append, update and delete in a table that only the cluster merges.")
    private boolean trickle;

    /**
     * This lets the rules on deleted rows and drawn samples be judged; the gain is coverage, not speed. It is off so that
     * a seed keeps its workload. Turn it on after a change to deletions or to the feed. See journal/promise-checks.md.
     */
    @Option(
            names = "--corrections",
            description = "Also correct tables from several clients at once, and train on them.")
    private boolean corrections;

    /**
     * This lets the rule on history be judged; the gain is coverage, not speed. It is off because kept files hide that
     * they were collected too soon, and no space returns within a run. Turn it on after a change to tables' versions.
     * See journal/promise-checks.md.
     */
    @Option(names = "--history", description = "Keep a day of history, read the past, and bring a dropped table back.")
    private boolean history;

    /**
     * This puts the restore of one table under faults; the gain is coverage, not speed. It is off because it needs
     * --backups. Turn it on after a change to restores. See journal/promise-checks.md.
     */
    @Option(names = "--restore-tables", description = "With --backups, restore a table from each while nodes fail.")
    private boolean restoresTables;

    /**
     * This puts balancing under faults; the gain is coverage, not speed. It is off because the usual tables are too small
     * to move, and a larger one slows the run. Turn it on after a change to placement. See journal/promise-checks.md.
     */
    @Option(names = "--added-nodes", description = "So many of the workers join only when the faults begin.")
    private int addedNodes;

    @Option(names = "--dir", description = "A new folder for the logs and the record. Default: a temporary one.")
    private Path dir;

    @Option(
            names = "--server",
            split = ",",
            paramLabel = "URL",
            description = "Use the gateways of a running cluster, and inject nothing.")
    private List<URI> servers;

    @Option(names = "--secret-file", paramLabel = "FILE", description = "Of that cluster, if it asks for passwords.")
    private Path secret;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description = "Where the record goes. Default: record.jsonl in the folder.")
    private Path record;

    @Option(names = "--check", paramLabel = "FILE", description = "Only check this record.")
    private Path check;

    @Option(
            names = "--fault-log",
            paramLabel = "FILE",
            description = "Faults that someone else injected, as lines of 'unix-seconds kind nodes'.")
    private Path faultLog;

    @Option(
            names = "--width",
            split = ",",
            description = "Of the model's three hidden layers: one for all, or one for each.")
    private List<Integer> widths = List.of(192);

    @Option(names = "--batch-size")
    private int batchSize = 512;

    @Option(names = "--iterations", description = "Of each model, and of the run without faults.")
    private int iterations = 400;

    @Option(names = "--commit-every")
    private int commitEvery = 10;

    /**
     * This puts the sampling of a source under faults; the gain is coverage, not speed. It is off because the usual
     * source is small. Turn it on after a change to the feed. See journal/feed.md.
     */
    @Option(names = "--bulk-rows", description = "More rows for the source. With over two million, it is sampled.")
    private int bulkRows;

    /**
     * This puts vectors of keys under faults; the gain is coverage, not speed. It is off because the usual model is a
     * small standard network. Turn it on after a change to embeddings. See journal/embeddings.md and
     * journal/fault-campaign.md.
     */
    @Option(names = "--embed", description = "The model also learns vectors for keys.")
    private boolean embeds;

    @Option(names = "--keys", description = "How many keys each row has, with --embed.")
    private int keys = 1;

    @Option(
            names = "--with",
            paramLabel = "OPTION",
            description = "One more option of the model, such as 'residual = true'.")
    private List<String> modelOptions = List.of();

    /**
     * This puts a program of one's own under faults; the gain is coverage, not speed. It is off because the usual model
     * is a small standard network. Turn it on after a change to the language or the planner. See
     * journal/fault-campaign.md.
     */
    @Option(names = "--program", description = "The model is a hand-written program.")
    private boolean handWritten;

    /**
     * This shows an import that was confirmed and then lost; the gain is coverage, not speed. It is off as an addition
     * to the usual workload, and no other reason was recorded. Turn it on after a change to imports. See
     * journal/fault-campaign.md.
     */
    @Option(names = "--imports", description = "Each model starts from a file, by weft import.")
    private boolean imports;

    /**
     * This lets the rule on equal bits judge each layout, and the skipping of zeros; the gain is coverage, not speed.
     * It is off because the usual run leaves the layout to the planner. Turn it on after a change to layouts or
     * kernels. See journal/fault-campaign.md.
     */
    @Option(
            names = "--layouts",
            description = "The models take turns among the layouts, and the run without faults skips no zeros.")
    private boolean variesLayout;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Faults())
                .setExecutionExceptionHandler((failure, _, _) -> {
                    System.err.println("weft faults: " + failure);
                    return 2;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (check != null) {
            return check(check);
        }
        if (servers == null && !Sandbox.isInside() && Sandbox.isPossible()) {
            return Sandbox.enter(spec.commandLine().getParseResult().originalArgs());
        }
        Path folder = (dir == null ? Files.createTempDirectory("weft-faults-") : Files.createDirectories(dir))
                .toAbsolutePath();
        Path file = record == null ? folder.resolve("record.jsonl") : record;
        System.out.println("Seed " + seed + ". The record is " + file);
        try (var recorder = new Recorder(file)) {
            try {
                if (servers == null) {
                    breakOwnCluster(folder, recorder);
                } else {
                    watchCluster(folder, recorder);
                }
            } catch (IllegalStateException | AssertionError e) {
                recorder.trouble(e.getMessage());
            }
        }
        return check(file);
    }

    private void breakOwnCluster(Path folder, Recorder recorder) throws IOException, InterruptedException {
        List<Kind> wanted = kinds == null ? Kind.usual() : kinds;
        List<Kind> possible = wanted.stream()
                .filter(kind -> Sandbox.isInside() || !kind.needsSandbox())
                .toList();
        if (possible.size() < wanted.size()) {
            System.out.println("Without root, nftables and xfsprogs the only faults are " + possible);
        }
        if (nodes <= gateways || nodes - addedNodes < gateways || gateways < 3 || possible.isEmpty()) {
            throw new IllegalArgumentException(
                    "A run needs three gateways or more, a worker, and a kind of fault that is possible here");
        }
        if (possible.contains(Kind.ANNOUNCED_RACK) && racks < 3) {
            throw new IllegalArgumentException("The fault announced-rack needs --racks 3 or more");
        }
        if (guarded && !Sandbox.isInside()) {
            throw new IllegalArgumentException(
                    "Nodes on loopback ask for no password, so --guarded needs root, nftables and xfsprogs");
        }
        var blueprint = new Blueprint(nodes, gateways, racks, dedicated, guarded, memory, threads, history);
        try (var rig = new Rig(blueprint, folder, possible.stream().anyMatch(Kind::setsClocks))) {
            rig.start(nodes - addedNodes);
            rig.found();
            List<URI> urls = IntStream.range(0, gateways).mapToObj(rig::url).toList();
            Workload workload = start(gateways(urls, guarded ? rig.secret() : null, folder), nodes, folder, recorder);
            workload.auditDisks(rig::disksHolding);
            rig.start(nodes);
            new Nemesis(rig, workload.operator(), recorder, seed, possible, stormShare)
                    .run(faults, recorder.now() + seconds * 1000L);
            workload.finish();
        }
    }

    private void watchCluster(Path folder, Recorder recorder) throws IOException, InterruptedException {
        List<Gateway> given = gateways(servers, secret, folder);
        Workload workload = start(
                given, given.getFirst().query("SELECT 1 FROM system.nodes").size() + addedNodes, folder, recorder);
        System.out.println("READY: inject faults for " + seconds + " s, then leave every node up");
        Thread.sleep(Duration.ofSeconds(seconds));
        System.out.println("Finishing");
        workload.finish();
    }

    private Workload start(List<Gateway> servers, int size, Path folder, Recorder recorder) throws IOException {
        var design = new Design(widths, embeds ? keys : 0, handWritten, modelOptions);
        var shape = new Shape(design, batchSize, iterations, commitEvery, bulkRows, imports, variesLayout);
        var workload = new Workload(servers, size, recorder, seed, shape, folder);
        workload.runWithoutFaults(size - addedNodes);
        if (addedNodes > 0) {
            workload.addBallast();
        }
        if (trickle) {
            workload.addTrickle();
        }
        if (corrections) {
            workload.addCorrections(seed);
        }
        workload.start();
        if (backups) {
            workload.addBackups(breaksRestores, restoresTables);
        }
        if (chores) {
            workload.addChores();
        }
        if (history) {
            workload.addHistory();
        }
        if (joins) {
            workload.addJoins();
        }
        if (releases) {
            workload.addReleases(seed);
        }
        if (servers.getFirst().login().isPresent()) {
            workload.addGuests();
        }
        return workload;
    }

    private static List<Gateway> gateways(List<URI> urls, Path secret, Path folder) throws IOException {
        Optional<Login> login = secret == null ? Optional.empty() : Optional.of(Login.fromSecret(secret, folder));
        return IntStream.range(0, urls.size())
                .mapToObj(index -> new Gateway("node-" + index, urls.get(index), login))
                .toList();
    }

    private int check(Path file) throws IOException {
        List<Event> events = new ArrayList<>(Recorder.read(file));
        if (faultLog != null) {
            events.addAll(FaultLog.parse(
                    Files.readAllLines(faultLog), History.of(events).setup().gateways()));
        }
        return Report.print(History.of(events), System.out) ? 0 : 1;
    }
}
