package dev.weft.simulation.training;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.simulation.training.world.Boot;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.World;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import dev.weft.store.StoreException;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.lease.LeaseRecord;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Users who read, train, stop, replace and drop one model and rewrite its source, all at once and through any gateway. */
final class Clients {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final List<String> TAGS = List.of("audit", "trial");

    private final World world;
    private final Referee referee;
    private final boolean publishing;
    private boolean stopped;
    private int statementsRunning;

    /** @param publishing whether they also use holdouts, tags, restores and clones */
    Clients(World world, Referee referee, boolean publishing) {
        this.publishing = publishing;
        this.world = world;
        this.referee = referee;
    }

    void start() {
        repeat(Duration.ofSeconds(3), "read", this::read);
        repeat(Duration.ofSeconds(6), "read", this::read);
        repeat(Duration.ofSeconds(world.withSearches ? 150 : 15), "insert", Statements::rewriteSource);
        repeat(Duration.ofSeconds(4), "train", this::train);
        repeat(Duration.ofSeconds(4), "train", this::train);
        repeat(Duration.ofSeconds(90), "stop", Statements::stop);
        repeat(Duration.ofSeconds(30), "replace", this::create);
        repeat(Duration.ofSeconds(60), "drop", statements -> {
            statements.drop();
            create(statements);
        });
        if (publishing) {
            startPublishing();
        }
        if (world.withSearches) {
            repeat(Duration.ofSeconds(2), "search", this::search);
            repeat(Duration.ofSeconds(30), "stop", Statements::stop);
        }
    }

    private void startPublishing() {
        ModelRef model = ModelRef.toAnyNamed(Statements.MODEL);
        repeat(Duration.ofSeconds(3), "read published", statements -> readPublished(statements, Statements.MODEL));
        repeat(Duration.ofSeconds(9), "read clone", statements -> readPublished(statements, Statements.CLONE));
        repeat(
                Duration.ofSeconds(3),
                "restore",
                statements -> statements.versions().restore(model, anyVersion()));
        repeat(
                Duration.ofSeconds(8),
                "publish",
                statements -> statements.versions().publish(model, VersionSelector.LATEST));
        repeat(
                Duration.ofSeconds(8),
                "tag",
                statements -> statements.versions().tag(model, world.any(TAGS), anyVersion()));
        repeat(
                Duration.ofSeconds(20),
                "untag",
                statements -> statements.versions().untag(model, world.any(TAGS), true));
        repeat(
                Duration.ofSeconds(12),
                "clone",
                statements -> statements.cloneOrReplace(Statements.CLONE, Statements.MODEL, anyVersion()));
        repeat(
                Duration.ofSeconds(30),
                "clone back",
                statements -> statements.cloneOrReplace(Statements.MODEL, Statements.CLONE, VersionSelector.LATEST));
    }

    private VersionSelector anyVersion() {
        Snapshot truth = world.consensus.truth();
        List<Version> kept = Versions.all(truth, Models.get(truth, Statements.MODEL));
        return kept.isEmpty()
                ? VersionSelector.LATEST
                : new VersionSelector.Numbered(world.any(kept).number());
    }

    private void readPublished(Statements statements, String name) {
        Snapshot atStart = world.consensus.truth();
        try (PinnedSnapshot pin = statements.gateway().store.pin()) {
            Model model = Models.get(pin.snapshot(), name);
            world.check(
                    Tags.of(pin.snapshot(), model).published().orElse(-1L)
                            >= Tags.of(atStart, model).published().orElse(-1L),
                    "Promise 2: a read saw an older version than was published before it began");
            readSlowly(
                    statements,
                    pin,
                    model,
                    Versions.get(pin.snapshot(), model, new VersionSelector.Tagged(Tags.PUBLISHED)));
        }
    }

    void stop() {
        stopped = true;
        world.check(world.within(Duration.ofMinutes(2), () -> statementsRunning == 0), "A statement hangs");
    }

    void create(Statements statements) {
        Map<String, Object> options = new HashMap<>(Map.of(
                "label",
                "y",
                "hidden",
                List.of(8L, 8L),
                "optimizer",
                "sgd",
                "batch_size",
                16L,
                "keep_versions",
                1L + world.random.nextInt(4),
                "geometry",
                "block = 2, layout = " + world.any(List.of("pipeline", "grid", "data"))));
        if (publishing) {
            options.put("keep_jobs", (long) world.random.nextInt(4));
            if (world.withSearches || world.random.nextInt(4) > 0) {
                options.putAll(Map.of(
                        "holdout",
                        0.1,
                        "validate_every",
                        5L,
                        "patience",
                        (long) world.random.nextInt(3),
                        "publish_margin",
                        0.03));
            }
        }
        statements.createOrReplace(options, 4, 2);
    }

    /** Targets are multiples of 40, so the two trainers often send the same one, as does a client that resends. */
    private void train(Statements statements) {
        TrainRequest.Extent extent = switch (world.random.nextInt(4)) {
            case 0 -> new TrainRequest.Iterations(1 + world.random.nextInt(60));
            case 1 -> new TrainRequest.For(Duration.ofSeconds(1 + world.random.nextInt(15)));
            default -> new TrainRequest.ToVersion((latestVersion() / 40 + 1) * 40);
        };
        statements.train(
                extent,
                world.any(List.of(0, 0, 1, 3, 10)),
                1 + world.random.nextInt(4),
                !publishing || world.random.nextInt(5) > 0);
    }

    private void search(Statements statements) {
        statements.search(
                world.random.nextInt(3) == 0
                        ? new TrainRequest.For(Duration.ofSeconds(1 + world.random.nextInt(30)))
                        : new TrainRequest.Iterations(1 + world.random.nextInt(30)),
                1 + world.random.nextInt(4));
    }

    long latestVersion() {
        Snapshot truth = world.consensus.truth();
        return Models.find(truth, Statements.MODEL)
                .map(model -> Versions.latestNumber(truth, model))
                .orElse(-1L);
    }

    void read(Statements statements) {
        Snapshot atStart = world.consensus.truth();
        Store store = statements.gateway().store;
        try (PinnedSnapshot pin = store.pin()) {
            Model model = Models.get(pin.snapshot(), Statements.MODEL);
            world.check(
                    Versions.latestNumber(pin.snapshot(), model) >= Versions.latestNumber(atStart, model)
                            || Models.find(world.consensus.truth(), Statements.MODEL)
                                    .filter(model::equals)
                                    .isEmpty(),
                    "Promise 2: a read saw an older version than was committed before it began");
            readSlowly(statements, pin, model, Versions.get(pin.snapshot(), model, VersionSelector.LATEST));
        }
    }

    private void readSlowly(Statements statements, PinnedSnapshot pin, Model model, Version version) {
        // A slow query, whose version is long out of date when it reads it.
        world.scheduler.pass(world.upTo(Duration.ofSeconds(world.random.nextInt(3) == 0 ? 15 : 1)));
        try {
            referee.checkContent(statements.gateway().store, model, version);
        } catch (UnreadableFileException e) {
            boolean pinLapsed = !world.consensus
                    .truth()
                    .scan(LeaseRecord.PREFIX)
                    .containsAll(pinLeases(pin.snapshot(), statements.gateway()));
            world.check(
                    e.reason() == StoreException.Reason.UNREACHABLE
                            || pinLapsed
                            || referee.isAnyDestroyed(List.of(e.file().toString())),
                    "Promise 2: a pinned version lost a file: %s",
                    e.getMessage());
            throw e;
        }
    }

    private static List<Entry> pinLeases(Snapshot snapshot, Boot gateway) {
        return snapshot.scan(LeaseRecord.PREFIX + gateway.server.id + "/" + gateway.bootId()).stream()
                .filter(entry -> entry.as(LeaseRecord.class).pins())
                .toList();
    }

    /** Whether the statement succeeded. It may take effect later even if not. */
    boolean send(String name, Consumer<Statements> statement) {
        Server server = world.any(world.gateways());
        if (!server.isReady()) {
            return false;
        }
        Boot gateway = server.boot;
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        world.scheduler.spawn(gateway.life, () -> {
            try {
                statement.accept(new Statements(world, gateway));
                world.count(name);
                outcome.complete(true);
            } catch (ClusterException | ModelException e) {
                if (world.verbose && !e.getMessage().contains("being trained")) {
                    world.log("%s fails: %s", name, e.getMessage());
                }
                outcome.complete(false);
            }
        });
        statementsRunning++;
        world.scheduler.spawn(world.ether, () -> {
            world.within(Duration.ofDays(1), () -> outcome.isDone() || gateway.life.ended);
            statementsRunning--;
        });
        world.within(PATIENCE, () -> outcome.isDone() || gateway.life.ended);
        return outcome.getNow(false);
    }

    private void repeat(Duration gapMax, String name, Consumer<Statements> statement) {
        world.scheduler.spawn(world.ether, () -> {
            for (world.scheduler.pass(world.upTo(gapMax)); !stopped; world.scheduler.pass(world.upTo(gapMax))) {
                send(name, statement);
            }
        });
    }
}
