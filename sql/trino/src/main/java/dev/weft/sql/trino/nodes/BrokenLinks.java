package dev.weft.sql.trino.nodes;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.base.BanList;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Pairs of nodes that have lately failed to reach each other, though both send heartbeats. A statement that is restarted
 * must do without one of each pair, or it would fail in the same way.
 */
final class BrokenLinks {
    static final Duration MEMORY = Duration.ofSeconds(20);

    private final Address self;
    private final Clock clock;
    private final BanList<Link> links = new BanList<>(MEMORY);

    private record Link(Address caller, Address silent) {
        List<Address> ends() {
            return List.of(silent, caller);
        }
    }

    BrokenLinks(Address self, Clock clock) {
        this.self = self;
        this.clock = clock;
    }

    void add(Address caller, Address silent) {
        links.ban(new Link(caller, silent), clock.millis());
    }

    /**
     * Chooses a few nodes to do without, so that every broken link has one of them at an end. It never chooses this
     * node, nor the last that computes. A link to a node that is down needs no other explanation, and is forgotten.
     */
    Set<Address> toAvoid(Set<Address> alive, int computing) {
        links.forgiveIf(link -> !alive.containsAll(link.ends()));
        List<Link> left = new ArrayList<>(links.banned(clock.millis()));
        Set<Address> avoided = new HashSet<>();
        while (!left.isEmpty() && avoided.size() < computing - 1) {
            Multiset<Address> ends = LinkedHashMultiset.create();
            left.forEach(link -> ends.addAll(link.ends()));
            ends.setCount(self, 0);
            Address worst = Collections.max(ends.elementSet(), Comparator.comparingInt(ends::count));
            avoided.add(worst);
            left.removeIf(link -> link.ends().contains(worst));
        }
        return avoided;
    }
}
