package dev.weft.simulation.training.world;

import dev.weft.cluster.base.ProgressWatch;
import dev.weft.language.Operator;
import dev.weft.language.Slot;
import dev.weft.simulation.time.Jdk;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.SplitMix;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.model.Model;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.ScoringNodes;
import dev.weft.training.scoring.Validator;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;

/** Stands in for the held-out rows. They are a copy of the source's one number, and a loss is a hash of that and of the weights. */
public record ToyValidator(Store store, ScoringNodes nodes) implements Validator {
    private static final Duration LONG_SCAN = Duration.ofSeconds(40);

    /** From 1 to 1.1, so that a version is as often better than another as worse. */
    public static float loss(Version version, long source) {
        return 1 + Math.floorMod(SplitMix.mix(version.fingerprint().hashCode() * 31L + source), 100) / 1000f;
    }

    @Override
    public FileRef heldOutRows(TrainingRecipe recipe, Optional<Version.HeldOut> drawn, Lease lease) {
        return drawn.map(Version.HeldOut::rows).filter(this::isReadable).orElseGet(() -> {
            scan(World.current());
            ByteBuffer rows = ToyFeeds.encode(sourceOf(recipe));
            FileRef file = store.write(lease, CopyPlacement.table(), rows).ref();
            return Taps.writeManifest(store, lease, CopyPlacement.table(), new Manifest(List.of(file), new byte[0]))
                    .ref();
        });
    }

    @Override
    public boolean areLost(FileRef rows) {
        return !isReadable(rows);
    }

    @Override
    public float lossWithColumnsOf(Model scored, Version version, FileRef drawn, FileRef others) {
        return loss(scored, version, drawn);
    }

    @Override
    public boolean lackFeaturesOf(Model model, FileRef rows) {
        return false;
    }

    @Override
    public Validator scoringOn(ScoringNodes others) {
        return new ToyValidator(store, others);
    }

    @Override
    public float loss(Model model, Version version, FileRef rows) {
        var order = new ScoringNodes.Order(
                new Scorers.Subject(model, version),
                rows,
                List.of(new ScoringNodes.Chosen(0, new byte[] {1})),
                List.of());
        Optional<List<ScoringNodes.Piece>> pieces = nodes.score(order);
        World.current().count(pieces.isPresent() ? "scored in the executor" : "scored elsewhere");
        if (pieces.isPresent()) {
            World.current()
                    .check(
                            pieces.get().size() == 1,
                            "A row was scored %d times",
                            pieces.get().size());
            return ByteBuffer.wrap(pieces.get().getFirst().losses()).getFloat();
        }
        VersionManifest.read(store, version.manifest()).tileFiles().forEach(store::readAll);
        return loss(version, read(rows));
    }

    @Override
    public ScoringNodes.Share shareOf(ScoringNodes.Order order) {
        Version version = order.subject().version();
        List<ScoringNodes.Piece> pieces = new ArrayList<>();
        return new ScoringNodes.Share() {
            @Override
            public void readState(Slot slot, Rect rect, Matrix into) {
                VersionManifest.read(store, version.manifest()).tileFiles().forEach(store::readAll);
            }

            @Override
            public void readFeatures(Rect rect, Matrix into) {}

            @Override
            public void lookUp(Operator.Lookup lookup, Span rows, Matrix into) {}

            @Override
            public void predicted(Span rows, Matrix values) {
                ByteBuffer loss = ByteBuffer.allocate(Float.BYTES).putFloat(loss(version, read(order.rows())));
                pieces.add(new ScoringNodes.Piece(0, loss.array()));
            }

            @Override
            public List<ScoringNodes.Piece> pieces() {
                return pieces;
            }
        };
    }

    /** The worst tenth of the versions is no better. */
    public static final float LOSS_OF_A_CONSTANT = 1.09f;

    @Override
    public float lossOfSharedConstant(Model model, FileRef drawn, FileRef others) {
        return lossOfBestConstant(model, drawn);
    }

    @Override
    public float lossOfBestConstant(Model model, FileRef rows) {
        read(rows);
        return LOSS_OF_A_CONSTANT;
    }

    @Override
    public double errorOfGap(Scorers.Subject one, Scorers.Subject other, FileRef drawn) {
        return 0;
    }

    @Override
    public double errorOfGapOnAllHeldOutRows(TrainingRecipe recipe, Version version, Scorers.Subject other) {
        return 0;
    }

    @Override
    public float lossOfAllHeldOutRows(TrainingRecipe recipe, Version version) {
        return loss(version, sourceOf(recipe));
    }

    /** Some scans outlast the patience of a stop. Every other one of those stands still, unless that would make its job give up. */
    private void scan(World world) {
        ProgressWatch watch = world.watchByStrand.get(Jdk.currentThread());
        if (world.withSearches && watch != null && world.random.nextInt(3) == 0) {
            boolean moves = world.longScans++ % 2 == 1
                    || Jobs.all(world.consensus.truth()).stream()
                            .anyMatch(job ->
                                    job.isActive() && job.terms().deadline().isPresent());
            world.count(moves ? "long scan" : "scan that stands still");
            var rows = new AtomicLong();
            try (var _ = watch.during(
                    () -> ProgressWatch.follow(() -> ProgressWatch.Reading.ofQuery(rows.get(), "a scan")))) {
                for (long second = 0; second < LONG_SCAN.toSeconds(); second++) {
                    world.scannedAt = world.now();
                    Jdk.sleep(Duration.ofSeconds(1));
                    if (moves) {
                        rows.incrementAndGet();
                        world.signsOfScanning.add(store);
                    }
                }
            } catch (InterruptedException _) {
                throw new CancellationException("The scan was cancelled");
            }
        }
    }

    private boolean isReadable(FileRef rows) {
        try {
            read(rows);
            return true;
        } catch (UnreadableFileException _) {
            return false;
        }
    }

    private long read(FileRef rows) {
        return ToyFeeds.read(store, store.readManifest(rows).children().getFirst());
    }

    private long sourceOf(TrainingRecipe recipe) {
        return ToyFeeds.read(store, FileRef.parse(recipe.source().files().getFirst()));
    }
}
