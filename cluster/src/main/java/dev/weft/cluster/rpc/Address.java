package dev.weft.cluster.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.util.stream.Stream;

/**
 * Where a node listens. Clients use the base {@code port}, and the others follow from it in steps of 200, so that 200
 * nodes on consecutive base ports fit in a range of 1,000.
 */
public record Address(String host, int port) {
    private static final int STEP = 200;
    private static final int PORT_MAX = 65_535 - 4 * STEP;

    public Address {
        if (host.isBlank() || !isPort(port)) {
            throw new IllegalArgumentException(
                    "'%s:%d' is not a host and a port from 1 to %d".formatted(host, port, PORT_MAX));
        }
    }

    /** Returns the port, if it leaves room for those that follow from it. */
    public static int checkPort(int port) {
        checkArgument(isPort(port), "%s is not a port from 1 to %s", port, PORT_MAX);
        return port;
    }

    private static boolean isPort(int port) {
        return port >= 1 && port <= PORT_MAX;
    }

    /** Reads {@code host} or {@code host:port}. */
    public static Address parse(String text, int defaultPort) {
        HostAndPort parsed = HostAndPort.fromString(text.strip());
        return new Address(parsed.getHost(), parsed.getPortOrDefault(defaultPort));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String hostAndPort) {
        return parse(hostAndPort, 0);
    }

    public int rpcPort() {
        return port + STEP;
    }

    /** The port for calls between gateways. */
    public int raftPort() {
        return port + 2 * STEP;
    }

    /** The port for the block executor's links. */
    public int blockPort() {
        return port + 3 * STEP;
    }

    /** The SQL engine's second port, for HTTPS or for its internal traffic. */
    public int sparePort() {
        return port + 4 * STEP;
    }

    /** Lists addresses in a message. */
    public static String names(Stream<Address> addresses) {
        return addresses.map(Address::toString).distinct().sorted().collect(joining(", "));
    }

    public InetSocketAddress socket(int onPort) {
        return new InetSocketAddress(host, onPort);
    }

    @JsonValue
    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
