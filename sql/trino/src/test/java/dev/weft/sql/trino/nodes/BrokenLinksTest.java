package dev.weft.sql.trino.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class BrokenLinksTest {
    private static final Address SELF = new Address("self", 1);
    private static final Address A = new Address("a", 1);
    private static final Address B = new Address("b", 1);
    private static final Address C = new Address("c", 1);
    private static final Set<Address> ALL = Set.of(SELF, A, B, C);

    private long now;
    private final BrokenLinks links = new BrokenLinks(SELF, new Clock() {
        @Override
        public long nanos() {
            return now;
        }

        @Override
        public void sleep(Duration duration) {}
    });

    @Test
    void theSilentEndIsAvoidedForAWhile() {
        links.add(A, B);
        assertThat(links.toAvoid(ALL, 3)).containsExactly(B);
        now += BrokenLinks.MEMORY.toNanos();
        assertThat(links.toAvoid(ALL, 3)).isEmpty();
    }

    @Test
    void aNodeThatReachesNobodyIsItselfAvoided() {
        links.add(A, B);
        links.add(A, C);
        assertThat(links.toAvoid(ALL, 3)).containsExactly(A);
    }

    @Test
    void theGatewayNeverAvoidsItselfNorItsLastWorker() {
        links.add(A, SELF);
        assertThat(links.toAvoid(ALL, 3)).containsExactly(A);
        links.add(SELF, B);
        links.add(SELF, C);
        assertThat(links.toAvoid(ALL, 3)).hasSize(2).doesNotContain(SELF);
    }

    @Test
    void aNodeThatWasDownIsUsedAgainAsSoonAsItIsBack() {
        links.add(A, B);
        assertThat(links.toAvoid(Set.of(SELF, A, C), 2)).isEmpty();
        assertThat(links.toAvoid(ALL, 3)).isEmpty();
    }
}
