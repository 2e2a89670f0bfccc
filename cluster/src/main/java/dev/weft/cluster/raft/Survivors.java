package dev.weft.cluster.raft;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.raft.RollCall.Silence;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The gateways that run when a recovery begins. It may give up nothing that they have, so each must show its log to all.
 *
 * @param confirmed the last entry that each knows to be confirmed
 * @param heldUp whether any of them has a {@link HoldUp}
 */
public record Survivors(Set<Address> gateways, List<EntryId> confirmed, boolean heldUp) {
    static final Endpoint<Void, Account> ACCOUNT = new Endpoint<>("raft.account", Void.class, Account.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    /** One gateway's view. It has been shown the logs of {@code heard}, among which it is itself. */
    record Account(Address gateway, List<Address> heard, List<Silence> silences, EntryId confirmed, boolean heldUp) {}

    /** @throws ClusterException if none answers, or one runs whose log some other cannot see */
    public static Survivors among(List<Address> gateways, Rpc rpc) {
        RollCall<Account> roll = RollCall.take(
                gateways, gateway -> rpc.call(Peer.at(gateway), ACCOUNT, null, TIMEOUT), Thread::startVirtualThread);
        List<Account> accounts = roll.answers();
        if (accounts.isEmpty()) {
            throw new ClusterException("No gateway was told. "
                    + roll.silences().stream().map(Silence::why).sorted().collect(joining(". ")));
        }
        Survivors survivors = new Survivors(
                accounts.stream().flatMap(one -> one.heard.stream()).collect(toUnmodifiableSet()),
                accounts.stream().map(Account::confirmed).toList(),
                accounts.stream().anyMatch(Account::heldUp));
        Optional<String> obstacle = Stream.concat(
                        roll.silences().stream(), accounts.stream().flatMap(one -> one.silences.stream()))
                .filter(Silence::running)
                .map(silence -> "the gateway at %s is running, but does not show its log. %s"
                        .formatted(silence.gateway(), silence.why()))
                .findFirst()
                .or(() -> accounts.stream()
                        .sorted(comparingInt((Account one) -> one.heard.size()).reversed())
                        .flatMap(one -> survivors.unheardBy(one.gateway, one.heard).stream())
                        .findFirst());
        if (obstacle.isPresent()) {
            throw new ClusterException(
                    "Nothing was recovered, because %s. It may have confirmed changes that the others lack. Try again once it answers, or stop it to give those up"
                            .formatted(obstacle.get()));
        }
        return survivors;
    }

    /** Why a gateway that has seen only these logs may not go on. It continues a sentence after "because". */
    Optional<String> unheardBy(Address listener, Collection<Address> heard) {
        return gateways.stream()
                .filter(gateway -> !gateway.equals(listener) && !heard.contains(gateway))
                .findFirst()
                .map(gateway ->
                        "the gateway at %s is running, but does not show its log to %s".formatted(gateway, listener));
    }

    /**
     * The index up to which a gateway keeps its log, if it must rejoin because it could otherwise win an election without a
     * confirmed entry. That takes a gateway that was resumed from a snapshot.
     */
    OptionalLong rejoinsWith(History log, long committed, boolean votes) {
        if (confirmed.stream().anyMatch(entry -> entry.index() > committed && log.forksFrom(entry))) {
            return OptionalLong.of(committed);
        }
        return heldUp && votes && !confirmed.stream().allMatch(log::covers)
                ? OptionalLong.of(log.lastEntry().index())
                : OptionalLong.empty();
    }
}
