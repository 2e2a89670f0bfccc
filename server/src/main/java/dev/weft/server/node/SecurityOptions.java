package dev.weft.server.node;

import dev.weft.cluster.base.SettingsException;
import dev.weft.sql.trino.guard.ListenerSettings;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that say whom a node lets in, and what it encrypts. Give every node the same. */
final class SecurityOptions {
    @Option(names = "--encrypt", description = "Encrypts all that the nodes send each other.")
    private boolean encrypt;

    @Option(
            names = "--trust-clients",
            description = "No TLS, no passwords, and all rights for everyone, as on loopback. For closed networks.")
    private boolean trustClients;

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "What gateways show clients, as PEM. Default: one that follows from the secret.")
    private Path certificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Its private key, unless that is in the same file.")
    private Path key;

    @Option(
            names = "--host-names",
            split = ",",
            paramLabel = "NAME",
            description = "Where no password is asked: other names by which clients reach the node, or * for any.")
    private Set<String> hostNames = new HashSet<>();

    boolean encrypt() {
        return encrypt;
    }

    ListenerSettings at(InetAddress listeningOn) {
        if (key != null && certificate == null) {
            throw new SettingsException("--tls-key needs --tls-certificate");
        }
        boolean passwords = !trustClients && !listeningOn.isLoopbackAddress();
        return new ListenerSettings(
                passwords, encrypt, Optional.ofNullable(certificate), Optional.ofNullable(key), hostNames);
    }
}
