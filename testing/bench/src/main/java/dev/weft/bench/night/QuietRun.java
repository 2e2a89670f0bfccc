package dev.weft.bench.night;

import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.function.Consumer;

/**
 * A second cluster, with no analysts, appends or faults, that trains the same model to versions that the night has reached.
 * It follows while the night lasts, so that the verdict does not take as long again.
 */
final class QuietRun implements AutoCloseable {
    private final LocalCluster cluster =
            LocalCluster.of(2).threads(2).memory("3G").start();

    /** @param cores as {@code taskset} takes them, or null for those of this process */
    QuietRun(String cores, Consumer<Sql> prepare) {
        if (cores != null) {
            // It complains of any thread that ends meanwhile, which does no harm.
            cluster.nodes().forEach(node -> Command.run("taskset", "-apc", cores, String.valueOf(node.pid())));
        }
        try (Sql sql = cluster.connect()) {
            prepare.accept(sql);
        }
    }

    Bits trainTo(long version) {
        try (Sql sql = cluster.connect()) {
            sql.execute("TRAIN MODEL freight TO VERSION " + version);
            return Bits.latest(sql);
        }
    }

    @Override
    public void close() {
        cluster.close();
    }
}
