package dev.weft.simulation.training.world;

import dev.weft.cluster.base.ProgressWatch;
import dev.weft.simulation.time.Jdk;
import dev.weft.store.CopyPlacement;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.job.publish.JobFinisher;
import dev.weft.training.version.BlockShape;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Version;
import io.airlift.log.Logger;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Stand-ins through which the simulation watches the real code, and spares it what is slow. */
public final class Taps {
    private Taps() {}

    public static void warmUp() {}

    /**
     * Planning runs without its watchdog, which guards the real clock and heap. The watchdog is a scoped value, and so belongs to
     * the one real thread: a strand that was switched out or killed while it planned would leave its own to all the others.
     */
    public static <T> T during(Runnable unused, Supplier<T> work) {
        return work.get();
    }

    /** A watch of progress is a scoped value too, so here each strand's is kept apart by hand. */
    public static <T> T during(ProgressWatch watch, Supplier<T> work) {
        World.current().watchByStrand.put(Jdk.currentThread(), watch);
        try {
            return work.get();
        } finally {
            World.current().watchByStrand.remove(Jdk.currentThread());
        }
    }

    public static Runnable signOfProgress() {
        World world = World.current();
        ProgressWatch watch = world.watchByStrand.get(Jdk.currentThread());
        return () -> {
            if (watch != null) {
                world.signsOfWriting++;
                watch.moved();
            }
        };
    }

    public static double measureFlops() {
        return 100e9;
    }

    public static List<Span> bands(BlockShape block, Rect tile, Rect wanted) {
        return World.current().hollow ? List.of() : block.bands(tile, wanted);
    }

    public static StoredFile writeManifest(Store store, Lease lease, CopyPlacement placement, Manifest manifest) {
        StoredFile stored = store.writeManifest(lease, placement, manifest);
        World.current().witness.wroteManifest(stored.ref(), manifest);
        return stored;
    }

    public static Optional<String> whatIsLost(Version version, Store store) {
        World.Witness witness = World.current().witness;
        boolean ofResult = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .getCallerClass()
                .equals(JobFinisher.class);
        witness.probed(version.manifest(), false);
        boolean readable = false;
        try {
            Optional<String> loss = DamageProbe.whatIsLost(version, store);
            readable = loss.isEmpty();
            witness.probed(version.manifest(), readable);
            return loss;
        } finally {
            if (ofResult) {
                witness.probedResult(store, version.manifest(), readable);
            }
        }
    }

    public static void info(Logger unused, String format, Object... arguments) {
        World.current().log(format, arguments);
    }

    public static void warn(Logger unused, String format, Object... arguments) {
        World.current().log(format, arguments);
    }

    /** The code logs a stack trace only for what it did not foresee. */
    public static void warn(Logger unused, Throwable cause, String format, Object... arguments) {
        World.current().scheduler.fail(format.formatted(arguments) + ": " + cause, cause);
    }

    public static void warn(Logger logger, Throwable cause, String message) {
        warn(logger, cause, "%s", message);
    }

    public static void error(Logger logger, Throwable cause, String format, Object... arguments) {
        warn(logger, cause, format, arguments);
    }

    public static void error(Logger logger, Throwable cause, String message) {
        warn(logger, cause, message);
    }
}
