package dev.weft.bench.night;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Consumer;

/**
 * The night's faults. A new process would hide what the old one leaked, so the nodes with even numbers are only ever
 * paused, and those are the ones whose resources are judged.
 */
final class Faults {
    private enum Kind {
        KILL,
        STOP,
        WIPE,
        PAUSE_MORTAL,
        PAUSE_SURVIVOR
    }

    private final LocalCluster cluster;
    private final Random random;

    /** The kinds are drawn without replacement, so that a night of a few faults has them all. */
    private final List<Kind> undrawn = new ArrayList<>();

    Faults(LocalCluster cluster, long seed) {
        this.cluster = cluster;
        this.random = new Random(seed);
    }

    static boolean survives(LocalNode node) {
        return node.index() % 2 == 0;
    }

    /** Makes the next fault and mends it. Once the cluster is healthy again, it returns what it did. */
    String strike() throws InterruptedException {
        if (undrawn.isEmpty()) {
            undrawn.addAll(List.of(Kind.values()));
            Collections.shuffle(undrawn, random);
        }
        Kind kind = undrawn.removeLast();
        List<LocalNode> candidates = cluster.nodes().stream()
                .filter(node -> survives(node) == (kind == Kind.PAUSE_SURVIVOR))
                .toList();
        LocalNode victim = candidates.get(random.nextInt(candidates.size()));
        Duration length = Duration.ofSeconds(random.nextInt(2, 20));
        Consumer<LocalNode> harm = switch (kind) {
            case KILL -> LocalNode::kill;
            case STOP -> LocalNode::stop;
            case WIPE -> LocalNode::wipe;
            case PAUSE_MORTAL, PAUSE_SURVIVOR -> LocalNode::pause;
        };
        harm.accept(victim);
        Thread.sleep(length);
        if (victim.isRunning()) {
            victim.resume();
        } else {
            victim.start();
        }
        cluster.awaitHealthy();
        return "%s %s for %d s"
                .formatted(kind.name().toLowerCase(Locale.ROOT).split("_")[0], victim, length.toSeconds());
    }
}
