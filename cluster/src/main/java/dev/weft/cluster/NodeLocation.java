package dev.weft.cluster;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.SettingsException;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Encryption;
import dev.weft.cluster.rpc.Secret;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** This node's own address and role, worked out from a command line that is the same on every machine. */
record NodeLocation(Address address, boolean gateway, InetAddress bindAddress) {
    static NodeLocation of(NodeSettings settings) {
        List<Address> gateways = settings.gateways();
        if (!Set.of(1, 3, 5).contains(gateways.size()) || Set.copyOf(gateways).size() < gateways.size()) {
            throw new SettingsException("A cluster needs one, three or five different gateways, not " + gateways);
        }
        Optional<Address> asGateway = gateways.stream()
                .filter(gateway -> gateway.port() == settings.port())
                .filter(gateway -> settings.host()
                        .map(host -> isSameHost(host, gateway.host()))
                        .orElseGet(() -> isThisMachine(gateway.host())))
                .findFirst();
        Address address = asGateway.orElseGet(
                () -> new Address(settings.host().orElseGet(() -> hostFacing(gateways)), settings.port()));
        if (isLoopback(address.host()) && gateways.stream().map(Address::host).allMatch(NodeLocation::isLoopback)) {
            return new NodeLocation(
                    address, asGateway.isPresent(), resolve(address.host()).orElseThrow());
        }
        if (settings.secret() == Secret.NONE) {
            throw new SettingsException(
                    "A node that listens beyond loopback needs the cluster's secret; 'weft secret' makes one");
        }
        return new NodeLocation(address, asGateway.isPresent(), new InetSocketAddress(0).getAddress());
    }

    Encryption askedOfLinks(Encryption wanted) {
        return wanted == Encryption.USUAL && bindAddress.isLoopbackAddress() ? Encryption.UNASKED : wanted;
    }

    InetSocketAddress listenOn(int port) {
        return new InetSocketAddress(bindAddress, port);
    }

    private static boolean isSameHost(String one, String other) {
        return one.equals(other)
                || resolve(one)
                        .filter(found -> resolve(other).equals(Optional.of(found)))
                        .isPresent();
    }

    private static boolean isLoopback(String host) {
        return resolve(host).filter(InetAddress::isLoopbackAddress).isPresent();
    }

    private static boolean isThisMachine(String host) {
        Optional<InetAddress> found = resolve(host);
        try {
            return found.isPresent()
                    && (found.get().isLoopbackAddress() || NetworkInterface.getByInetAddress(found.get()) != null);
        } catch (SocketException e) {
            throw new ClusterException("Cannot list this machine's addresses: " + e.getMessage(), e);
        }
    }

    /**
     * Finds the local address from which the gateways are reached. Connecting a datagram socket sends nothing, but
     * makes the system choose a route.
     */
    private static String hostFacing(List<Address> gateways) {
        for (Address gateway : gateways) {
            try (DatagramSocket socket = new DatagramSocket()) {
                socket.connect(gateway.socket(gateway.port()));
                return socket.getLocalAddress().getHostAddress();
            } catch (IOException | UncheckedIOException _) {
                // Another gateway may have a route.
            }
        }
        throw new ClusterException("There is no route to any of the gateways " + gateways);
    }

    private static Optional<InetAddress> resolve(String host) {
        try {
            return Optional.of(InetAddress.getByName(host));
        } catch (UnknownHostException _) {
            return Optional.empty();
        }
    }
}
