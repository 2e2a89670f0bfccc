package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A gateway and a worker with the smallest heaps, for all tests of one class. After each test, both must still run and answer. */
final class SmallestNodes implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
    static final long NODE_BYTES = 1536L << 20;

    private final int threads;
    private LocalCluster cluster;
    private Sql sql;

    SmallestNodes(int threads) {
        this.threads = threads;
    }

    LocalCluster cluster() {
        return cluster;
    }

    Sql sql() {
        return sql;
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        cluster = LocalCluster.of(2)
                .gateways(1)
                .threads(threads)
                .memory((NODE_BYTES >> 20) + "M")
                .start();
        sql = cluster.connect();
    }

    /** A node that went down is started again, so that it fails only the test that ended it. */
    @Override
    public void afterEach(ExtensionContext context) {
        List<LocalNode> down =
                cluster.nodes().stream().filter(node -> !node.isRunning()).toList();
        if (!down.isEmpty()) {
            cluster.startAll();
        }
        assertThat(down).as("the nodes that went down").isEmpty();
        assertThat(sql.longValue("SELECT count(*) FROM TABLE(sequence(1, 25))")).isEqualTo(25);
    }

    @Override
    public void afterAll(ExtensionContext context) {
        if (cluster != null) {
            cluster.close();
        }
    }
}
