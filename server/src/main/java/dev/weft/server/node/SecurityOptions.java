package dev.weft.server.node;

import dev.weft.cluster.base.SettingsException;
import dev.weft.cluster.rpc.Encryption;
import dev.weft.sql.trino.guard.ListenerSettings;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that say whom a node lets in, and what it encrypts. Give every node the same. */
final class SecurityOptions {
    /**
     * Encryption keeps the traffic between nodes from being read or replayed. A job on two local nodes was 4% slower with it, and took 8% more
     * processor time, so it is off on loopback and where clients are trusted. Turn it on there wherever others can watch the network. See
     * journal/encrypting-by-default.md.
     */
    @Option(
            names = "--encrypt",
            description =
                    "Encrypts all that the nodes send each other. Default: where clients need passwords; --encrypt=false turns it off.")
    private Boolean encrypt;

    /**
     * This spares clients a certificate and a password. It is off because whoever reaches a gateway then has all
     * rights. Turn it on for a closed network or a benchmark, or behind a firewall to replace lost passwords.
     * journal/security.md has what it turns off, and docs/security.md the advice.
     */
    @Option(
            names = "--trust-clients",
            description = "No TLS, no passwords, and all rights for everyone, as on loopback. For closed networks.")
    private boolean trustClients;

    /**
     * An operator's own certificate spares clients a copy of the cluster's, which is no gain in speed. It is off
     * because the one that follows from the secret needs no further file. Give one if clients already trust its
     * authority. See journal/security.md.
     */
    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "What gateways show clients, as PEM. Default: one that follows from the secret.")
    private Path certificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Its private key, unless that is in the same file.")
    private Path key;

    /**
     * This admits requests under further names. It is off because a web page could otherwise reach a node that asks no
     * password, through a visitor's browser. Give a name such as a load balancer's when clients use it. See
     * docs/security.md.
     */
    @Option(
            names = "--host-names",
            split = ",",
            paramLabel = "NAME",
            description = "Where no password is asked: other names by which clients reach the node, or * for any.")
    private Set<String> hostNames = new HashSet<>();

    Encryption encryption() {
        if (encrypt == null) {
            return trustClients ? Encryption.UNASKED : Encryption.USUAL;
        }
        return Encryption.requiredIf(encrypt);
    }

    ListenerSettings at(InetAddress listeningOn) {
        if (key != null && certificate == null) {
            throw new SettingsException("--tls-key needs --tls-certificate");
        }
        boolean passwords = !trustClients && !listeningOn.isLoopbackAddress();
        return new ListenerSettings(
                passwords,
                encryption() == Encryption.REQUIRED,
                Optional.ofNullable(certificate),
                Optional.ofNullable(key),
                hostNames);
    }
}
