package dev.weft.store.group;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import java.util.List;

/**
 * The triples of nodes on which files with three copies belong. Each node is in three, so there are as many triples as
 * nodes. More would share a repair among more disks, and make it likelier that several lost disks make up a triple.
 *
 * <p>The plan only guides writers and the {@link GroupBalancer}. No copy is found or given up by it.
 *
 * @param triples of node ids, as {@link TripleSearch} left them
 * @param absent the members that are left out, because they have been silent for long
 */
public record TriplePlan(List<List<String>> triples, List<String> absent) {
    public static final String KEY = "store/triples";
    public static final int COPIES = 3;

    /** The recorded plan, brought up to date with the members. Without one, the oldest groups stay where they are. */
    public static TriplePlan in(Snapshot snapshot) {
        return snapshot.get(KEY, TriplePlan.class)
                .orElseGet(() -> new TriplePlan(triplesInUse(snapshot), List.of()))
                .revisedFor(Member.allIn(snapshot));
    }

    /** The plan for these members that is nearest to this one. */
    public TriplePlan revisedFor(List<Member> members) {
        List<Member> nodes = storing(members);
        boolean fits = triples.size() == nodes.size()
                && triples.stream()
                        .flatMap(List::stream)
                        .collect(toSet())
                        .equals(nodes.stream().map(Member::id).collect(toSet()));
        return fits ? this : new TriplePlan(new TripleSearch(nodes).from(triples), absent);
    }

    /** @param members those for whom the plan was revised */
    public Triples among(List<Member> members) {
        return new Triples(storing(members), triples);
    }

    private List<Member> storing(List<Member> members) {
        return members.stream()
                .filter(member -> member.takesWork() && !absent.contains(member.id()))
                .toList();
    }

    private static List<List<String>> triplesInUse(Snapshot snapshot) {
        return snapshot.scan(CopyGroup.PREFIX).stream()
                .sorted(comparingLong(Entry::revision))
                .map(entry -> entry.as(CopyGroup.class))
                .filter(group -> group.copies() == COPIES)
                .map(group -> group.settled().nodes().stream().sorted().toList())
                .distinct()
                .toList();
    }
}
