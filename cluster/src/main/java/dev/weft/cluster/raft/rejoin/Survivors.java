package dev.weft.cluster.raft.rejoin;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.call.RollCall;
import dev.weft.cluster.raft.call.RollCall.Silence;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.History;
import dev.weft.cluster.raft.log.LogTail;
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
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The gateways that run when a recovery begins. It may give up nothing that they have, so each must show its log to all.
 *
 * @param confirmed the last entry that each knows to be confirmed
 * @param ends the last entries of the logs that have all of those. Any of them may be confirmed too
 * @param heldUp whether any of them has a {@code HoldUp}
 * @param moveMayLose see {@link MoveRule#mayLoseCommits}
 */
public record Survivors(
        Set<Address> gateways, List<EntryId> confirmed, List<EntryId> ends, boolean heldUp, boolean moveMayLose) {
    public static final Endpoint<Void, Account> ACCOUNT = new Endpoint<>("raft.account", Void.class, Account.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    /** One gateway's view. It has been shown the logs of {@code heard}, among which it is itself. */
    public record Account(
            Address gateway,
            List<Address> heard,
            List<Silence> silences,
            EntryId confirmed,
            LogTail tail,
            boolean heldUp,
            boolean moveMayLose) {
        /** Whether each has confirmed what the other lacks, and no recovery has given up either. Most gateways had forgotten then. */
        private boolean contradicts(Account other) {
            return Lineage.startOf(confirmed.term()) == Lineage.startOf(other.confirmed.term())
                    && !tail.holds(other.confirmed)
                    && !other.tail.holds(confirmed);
        }
    }

    /** @throws ClusterException if none answers, one runs whose log some other cannot see, or two logs have parted */
    public static Survivors among(List<Address> gateways, Rpc rpc) {
        RollCall<Account> roll = RollCall.take(
                gateways, gateway -> rpc.call(Peer.at(gateway), ACCOUNT, null, TIMEOUT), Thread::startVirtualThread);
        List<Account> accounts = roll.answers();
        if (accounts.isEmpty()) {
            throw new ClusterException("No gateway was told. "
                    + roll.silences().stream().map(Silence::why).sorted().collect(joining(". ")));
        }
        Survivors survivors = of(accounts);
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

    /** @throws ClusterException if there are two branches, of which either may be the confirmed one */
    public static Survivors of(List<Account> accounts) {
        List<EntryId> confirmed = accounts.stream().map(Account::confirmed).toList();
        List<Account> contenders = accounts.stream()
                .filter(one -> confirmed.stream().allMatch(one.tail::covers))
                .toList();
        refuseIfAny(accounts, Account::contradicts);
        refuseIfAny(contenders, (one, other) -> other.tail.wouldReplace(one.tail.lastEntry()));
        return new Survivors(
                accounts.stream().flatMap(one -> one.heard.stream()).collect(toUnmodifiableSet()),
                confirmed,
                contenders.stream().map(one -> one.tail.lastEntry()).toList(),
                accounts.stream().anyMatch(Account::heldUp),
                accounts.stream().anyMatch(Account::moveMayLose));
    }

    private static void refuseIfAny(List<Account> accounts, BiPredicate<Account, Account> haveParted) {
        for (Account one : accounts) {
            String parted = Address.names(accounts.stream()
                    .filter(other -> haveParted.test(one, other))
                    .map(Account::gateway));
            if (!parted.isEmpty()) {
                throw new ClusterException(
                        "Nothing was recovered, because the log at %s has parted from that at %s, and either may have confirmed changes. Start all workers, which may know. To give one up, restart its gateways with their cluster/raft moved away, and try again"
                                .formatted(one.gateway, parted));
            }
        }
    }

    /** Why a gateway that has seen only these logs may not go on. It continues a sentence after "because". */
    public Optional<String> unheardBy(Address listener, Collection<Address> heard) {
        return gateways.stream()
                .filter(gateway -> !gateway.equals(listener) && !heard.contains(gateway))
                .findFirst()
                .map(gateway ->
                        "the gateway at %s is running, but does not show its log to %s".formatted(gateway, listener));
    }

    /**
     * The index up to which a gateway keeps its log, if it must rejoin because it could otherwise win an election without an
     * entry that may be confirmed. That takes a gateway that was resumed from a snapshot.
     */
    public OptionalLong rejoinsWith(History log, long committed, boolean votes) {
        if (confirmed.stream().anyMatch(entry -> entry.index() > committed && log.forksFrom(entry))) {
            return OptionalLong.of(committed);
        }
        return heldUp
                        && votes
                        && !Stream.concat(confirmed.stream(), ends.stream()).allMatch(log::covers)
                ? OptionalLong.of(log.lastEntry().index())
                : OptionalLong.empty();
    }
}
