package dev.weft.cluster.membership;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.health.Judge;
import dev.weft.cluster.health.Observations;
import dev.weft.cluster.health.Verdict;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * This node's view of the others. Each gateway has a {@link Judge}, and workers hear the leader's verdicts a second or
 * so later. A verdict is a hint for placing work; no promise may rest on it.
 */
public interface Membership {
    Member self();

    /** All members, alive or not, in the order of their ids, from the node's latest and possibly stale snapshot. */
    List<Member> members();

    /**
     * The member with this id. The result is empty if it has been removed or replaced, or joined within the last second
     * or so.
     */
    Optional<Member> member(String id);

    /**
     * Whether the member is up. This turns false within about a second of its process ending, and within five of its
     * falling silent.
     */
    boolean isAlive(String id);

    default List<Member> alive() {
        return members().stream().filter(member -> isAlive(member.id())).toList();
    }

    /**
     * The judge's verdict on a member, which costs a lookup in a map. A worker hears neither the particulars nor who is starting.
     */
    Verdict verdict(String id);

    default boolean isFitFor(Duty duty, String id) {
        return verdict(id).isFitFor(duty);
    }

    /** Those of the candidates that are fit for a duty, or all of them if none is. */
    default List<Member> preferFitFor(Duty duty, List<Member> candidates) {
        List<Member> fit = candidates.stream()
                .filter(member -> isFitFor(duty, member.id()))
                .toList();
        return fit.isEmpty() ? candidates : fit;
    }

    /** Takes this node's evidence to the judges. */
    Observations observations();

    /**
     * Says that calls to a member go unanswered, though its heartbeats arrive. A gateway checks that in the background,
     * and takes the member for down until it answers again. So do the workers, if the gateway leads.
     */
    void doubt(String id);

    /** The report in the last heartbeat of a live member. Only gateways have these. */
    Optional<NodeReport> lastReport(String id);

    /** Adds a small record to this node's heartbeats. The supplier is asked about once a second and must not block. */
    void publish(String name, Supplier<?> report);

    /** The gateway that leads, as far as this node knows. */
    Optional<Member> leader();

    /**
     * Returns once a majority of all the snapshot's members have answered a probe sent after this call began. To tie a
     * commit to that majority, have it require {@link Member#PREFIX} unchanged from the same snapshot.
     *
     * @throws NoMajority after a few seconds without one
     */
    void probeMajority(Snapshot snapshot);

    /** Marks a member as draining, or as active again. */
    default void setState(String id, Member.State state) {
        setState(id, state, _ -> {});
    }

    /** @param check may throw to refuse the change. It sees the members as they are when the change commits */
    void setState(String id, Member.State state, Consumer<Snapshot> check);

    /** Forgets a member for good, and with it any files it still holds. This needs a majority of all members. */
    default void remove(String id) {
        removeIf(id, _ -> true);
    }

    /**
     * Removes a member only if the condition holds in a fresh snapshot, and that snapshot's members are still the same
     * at the commit.
     */
    void removeIf(String id, Predicate<Snapshot> condition);

    /**
     * On a gateway, what running nodes must wait for, so that their absence at one time does not stop the catalog.
     *
     * @param isUp tells by their ids which nodes to count on, unless they leave too or cannot write
     */
    default Optional<String> catalogWaitsFor(Collection<Member> leavers, Predicate<String> isUp) {
        return Optional.empty();
    }

    /** How many gateways the cluster should have. One that was drained leaves its seat vacant until it is replaced. */
    default long gatewaySeats() {
        return members().stream().filter(Member::gateway).count();
    }

    /** Whether this node is a gateway that has learnt that it was removed while it seemed dead. */
    default boolean isDrainedGateway() {
        return false;
    }

    /** Whether no member is down, so that a failure is hardly for lack of one. */
    default boolean areAllAlive() {
        return alive().size() == members().size();
    }
}
