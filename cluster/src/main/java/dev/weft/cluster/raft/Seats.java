package dev.weft.cluster.raft;

import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.panel.Panel;
import java.util.List;
import java.util.stream.Stream;

/** Tells which workers sit on the {@link Panel} or the {@link Jury}. */
public final class Seats {
    private Seats() {}

    public static boolean isSeated(Snapshot snapshot, String node) {
        Stream<String> panel =
                snapshot
                        .get(Panel.KEY)
                        .filter(entry -> entry.revision() >= Lineage.startOf(snapshot.revision()))
                        .stream()
                        .flatMap(entry -> entry.as(Panel.class).seats().stream())
                        .map(Panel.Seat::id);
        return Stream.concat(panel, Jury.in(snapshot).seats().stream().map(Jury.Juror::id))
                .anyMatch(node::equals);
    }

    /** Whether the workers outside a rack would be enough, if each of them had a seat. */
    public static boolean canDoWithout(Snapshot snapshot, String rack) {
        List<Member> workers =
                Member.allIn(snapshot).stream().filter(Panel::maySit).toList();
        long seats =
                workers.stream().filter(one -> isSeated(snapshot, one.id())).count();
        long outside = workers.stream().filter(one -> !one.rack().equals(rack)).count();
        return outside >= (seats < Panel.SEATS_TO_BIND ? seats - 1 : seats / 2 + 1);
    }
}
