package dev.weft.store.group;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A few nodes that each keep a copy of the same files. A group whose members are changing is <em>moving</em>, and takes
 * no new files until the move is over.
 *
 * @param copies how many members it should have, machines permitting
 * @param sealed it is {@linkplain GroupSize large enough}, and writers choose it no more
 * @param sealedAfter the revision of the entry that the seal replaced, until the group changes again, and otherwise zero
 * @param balancing it is moving at the {@link GroupBalancer}'s wish, so its leavers go although they are sound
 */
public record CopyGroup(int id, int copies, List<Holder> holders, boolean sealed, long sealedAfter, boolean balancing) {
    public static final String PREFIX = "store/group/";

    /**
     * @param machine remembered so that an error can name it after the node is gone
     * @param joining it has not been shown to have every file yet
     * @param leaving it keeps its copies until those who stay have theirs
     */
    public record Holder(String node, String machine, boolean joining, boolean leaving) {
        public static Holder of(Member member) {
            return new Holder(member.id(), member.machine(), false, false);
        }

        public static Holder newcomer(Member member) {
            return new Holder(member.id(), member.machine(), true, false);
        }

        public Holder leaving(boolean leaves) {
            return new Holder(node, machine, joining, leaves);
        }
    }

    public CopyGroup {
        holders = List.copyOf(holders);
    }

    public CopyGroup(int id, int copies, List<Holder> holders) {
        this(id, copies, holders, false, 0, false);
    }

    public static String key(int id) {
        return PREFIX + id;
    }

    public static Optional<CopyGroup> in(Snapshot snapshot, int id) {
        return snapshot.get(key(id), CopyGroup.class);
    }

    /**
     * Whether the node is draining and holds no group, so that it may leave. That stays true while its entry is
     * unchanged: a new group that cannot do without it rewrites that entry, and no other takes it in, except to fetch
     * copies that its holders lack.
     */
    public static boolean hasDrained(Snapshot snapshot, String node) {
        return Member.in(snapshot, node).filter(Member::drains).isPresent()
                && snapshot.scan(PREFIX, CopyGroup.class).stream()
                        .noneMatch(group -> group.nodes().contains(node));
    }

    /** The revision at which the group last changed. */
    public long revisionIn(Snapshot snapshot) {
        return snapshot.get(key(id)).orElseThrow().revision();
    }

    public boolean moving() {
        return holders.stream().anyMatch(holder -> holder.joining() || holder.leaving());
    }

    /** The ids of all holders. */
    public List<String> nodes() {
        return holders.stream().map(Holder::node).toList();
    }

    public Stream<Holder> staying() {
        return holders.stream().filter(holder -> !holder.leaving());
    }

    public CopyGroup with(List<Holder> others) {
        return others.equals(holders) ? this : new CopyGroup(id, copies, others, sealed, 0, false);
    }

    /** The group as it moves to these nodes, for the sake of balance. */
    public CopyGroup boundFor(List<Member> target) {
        List<String> ids = target.stream().map(Member::id).toList();
        Stream<Holder> present = holders.stream().map(holder -> holder.leaving(!ids.contains(holder.node())));
        Stream<Holder> newcomers =
                target.stream().filter(member -> !nodes().contains(member.id())).map(Holder::newcomer);
        return new CopyGroup(id, copies, Stream.concat(present, newcomers).toList(), sealed, 0, true);
    }

    /** @param revision of the entry that has this group */
    public CopyGroup seal(long revision) {
        return new CopyGroup(id, copies, holders, true, revision, balancing);
    }

    public CopyGroup reopened() {
        return new CopyGroup(id, copies, holders, false, 0, balancing);
    }

    /**
     * Whether the group takes a file whose writer chose it at that revision of its entry. A seal changes no holder, so the
     * files that were on their way need not be sent again.
     */
    public static boolean admits(Snapshot snapshot, int id, long chosenAt) {
        return snapshot.get(key(id))
                .filter(entry -> entry.revision() == chosenAt
                        || entry.as(CopyGroup.class).sealedAfter() == chosenAt)
                .isPresent();
    }

    /** The group once its move is over. */
    public CopyGroup settled() {
        return with(staying()
                .map(holder -> new Holder(holder.node(), holder.machine(), false, false))
                .toList());
    }
}
