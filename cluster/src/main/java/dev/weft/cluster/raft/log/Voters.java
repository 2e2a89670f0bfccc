package dev.weft.cluster.raft.log;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Sets;
import dev.weft.cluster.rpc.Address;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;

/** The gateways as Raft knows them, by address. While one is being replaced, {@code previous} is not empty. */
public record Voters(Set<Address> current, Set<Address> previous) {
    public static Voters of(RaftConfiguration configuration) {
        return new Voters(addresses(configuration.getCurrentPeers()), addresses(configuration.getPreviousPeers()));
    }

    public Set<Address> all() {
        return Stream.concat(current.stream(), previous.stream()).collect(toUnmodifiableSet());
    }

    public boolean isMajority(Collection<Address> some) {
        return isMajority(some, current) && (previous.isEmpty() || isMajority(some, previous));
    }

    /** Whether these are all but one of the voters, or all. While one is being replaced, that must hold of the old ones too. */
    public boolean isAllButOne(Set<Address> some) {
        return Stream.of(current, previous)
                .allMatch(voters -> Sets.difference(voters, some).size() <= 1);
    }

    /** Ratis puts ids in JMX names, which may not have colons. */
    public static RaftPeerId id(Address address) {
        return RaftPeerId.valueOf(address.toString().replace(':', '~'));
    }

    public static Address address(RaftPeerId id) {
        return Address.parse(id.toString().replace('~', ':'));
    }

    public static List<RaftPeer> peers(Collection<Address> addresses) {
        return addresses.stream()
                .map(address -> RaftPeer.newBuilder()
                        .setId(id(address))
                        .setAddress(address.toString())
                        .build())
                .toList();
    }

    private static boolean isMajority(Collection<Address> some, Set<Address> of) {
        return of.stream().filter(some::contains).count() > of.size() / 2;
    }

    private static Set<Address> addresses(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> address(peer.getId())).collect(toUnmodifiableSet());
    }
}
