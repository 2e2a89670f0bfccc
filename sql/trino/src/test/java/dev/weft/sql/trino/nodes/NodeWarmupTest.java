package dev.weft.sql.trino.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.node.InternalNode;
import io.trino.spi.NodeVersion;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NodeWarmupTest implements Clock {
    private static final InternalNode NODE =
            new InternalNode("a", URI.create("http://a:1"), new NodeVersion("1"), false);

    private final Deque<Runnable> due = new ArrayDeque<>();
    private final List<InternalNode> warmedUp = new ArrayList<>();
    private final NodeWarmup nodeWarmup = new NodeWarmup(this, due::add, this::runAndFail);
    private long now;

    @Test
    void onlyARestartIsWarmedUpOnceAndAFailureKeepsNobodyOut() {
        assertThat(isReady("first")).isTrue();
        assertThat(isReady("second")).isFalse();
        assertThat(isReady("second")).isFalse();

        due.forEach(Runnable::run);

        assertThat(warmedUp).containsExactly(NODE);
        assertThat(isReady("second")).isTrue();
    }

    @Test
    void anEarlierProcessesWarmUpDoesNotCountAndNobodyWaitsForEver() {
        List.of("first", "second", "third").forEach(this::isReady);

        due.removeFirst().run();
        assertThat(isReady("third")).isFalse();

        sleep(NodeWarmup.TIME_MAX.plusMillis(1));
        assertThat(isReady("third")).isTrue();
    }

    private boolean isReady(String bootId) {
        return nodeWarmup.isReady(new Address("a", 1), bootId, NODE);
    }

    private void runAndFail(InternalQuery query) {
        warmedUp.add(nodeWarmup.nodeFor(query.user()).orElseThrow());
        throw WeftError.NODE_FAILED.because("It died", null);
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void sleep(Duration duration) {
        now += duration.toNanos();
    }
}
