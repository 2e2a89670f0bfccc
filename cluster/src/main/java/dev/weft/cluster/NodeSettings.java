package dev.weft.cluster;

import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Encryption;
import dev.weft.cluster.rpc.Secret;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How to start a node. Begin with {@link #builder}.
 *
 * @param directory the node's directory, of which this module uses {@code cluster/}
 * @param gateways one, three or five; a node whose own address is among them is a gateway
 * @param host this node's name for the others. By default, the gateway with this port that names this machine, or else
 *     the local address from which the gateways are reached
 * @param machine by default, the host
 * @param computes false for a dedicated gateway
 * @param encryption what it asks of its links. On loopback the usual is nothing
 */
public record NodeSettings(
        Path directory,
        List<Address> gateways,
        Optional<String> host,
        int port,
        Optional<String> machine,
        String rack,
        boolean computes,
        int cores,
        long memoryBytes,
        Secret secret,
        Encryption encryption,
        JoinCondition joinCondition,
        StartNotice startNotice) {
    public static Builder builder(Path directory, List<Address> gateways, int port) {
        return new Builder(directory, gateways, port);
    }

    /** Whether a node with these settings, on this machine, finds itself among the gateways. */
    public boolean describeAGateway() {
        return NodeLocation.of(this).gateway();
    }

    /** Whether the directory names no node, so that a new one would start in it. */
    public boolean describeANewNode() {
        return !Identity.existsIn(clusterDirectory());
    }

    Path clusterDirectory() {
        return directory.resolve("cluster");
    }

    public static final class Builder {
        private final Path directory;
        private final List<Address> gateways;
        private final int port;
        private String host;
        private String machine;
        private String rack = "default";
        private boolean computes = true;
        private int cores = Runtime.getRuntime().availableProcessors();
        private long memoryBytes = Runtime.getRuntime().maxMemory();
        private Secret secret = Secret.NONE;
        private Encryption encryption = Encryption.UNASKED;
        private JoinCondition joinCondition = (_, _) -> {};
        private StartNotice startNotice = (_, _, _) -> () -> {};

        private Builder(Path directory, List<Address> gateways, int port) {
            this.directory = directory;
            this.gateways = List.copyOf(gateways);
            this.port = port;
        }

        /** A null host keeps the default. */
        public Builder host(String host) {
            this.host = host;
            return this;
        }

        /** A null machine keeps the default. */
        public Builder machine(String machine) {
            this.machine = machine;
            return this;
        }

        public Builder rack(String rack) {
            this.rack = rack;
            return this;
        }

        public Builder computes(boolean computes) {
            this.computes = computes;
            return this;
        }

        public Builder cores(int cores) {
            this.cores = cores;
            return this;
        }

        public Builder memoryBytes(long memoryBytes) {
            this.memoryBytes = memoryBytes;
            return this;
        }

        public Builder secret(Secret secret) {
            this.secret = secret;
            return this;
        }

        public Builder encrypt(boolean encrypt) {
            return encryption(Encryption.requiredIf(encrypt));
        }

        public Builder encryption(Encryption encryption) {
            this.encryption = encryption;
            return this;
        }

        public Builder joinCondition(JoinCondition joinCondition) {
            this.joinCondition = joinCondition;
            return this;
        }

        public Builder startNotice(StartNotice startNotice) {
            this.startNotice = startNotice;
            return this;
        }

        public NodeSettings build() {
            return new NodeSettings(
                    directory,
                    gateways,
                    Optional.ofNullable(host),
                    port,
                    Optional.ofNullable(machine),
                    rack,
                    computes,
                    cores,
                    memoryBytes,
                    secret,
                    encryption,
                    joinCondition,
                    startNotice);
        }
    }
}
