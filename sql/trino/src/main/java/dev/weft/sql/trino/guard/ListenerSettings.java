package dev.weft.sql.trino.guard;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.ClusterCertificate;
import dev.weft.cluster.rpc.Secret;
import io.airlift.security.pem.PemReader;
import io.airlift.security.pem.PemWriter;
import io.trino.spi.HostAddress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * How the engine listens. Clients always use a gateway's base port. Trino has one plain port and one for TLS, so where
 * only one of clients and nodes use TLS, a gateway hears the other nodes on its spare port.
 *
 * @param passwords whether clients must use TLS and sign in
 * @param encrypt whether the engine's port for other nodes uses TLS. Only probes and metrics come there, since nodes speak by calls
 * @param certificate the operator's own for the gateways, with its chain, in place of the cluster's
 * @param key its private key, which only gateways read
 * @param hostNames by which trusted clients may call a node, besides those that it knows itself
 */
public record ListenerSettings(
        boolean passwords, boolean encrypt, Optional<Path> certificate, Optional<Path> key, Set<String> hostNames) {
    /** Where the other nodes reach a member's engine. */
    public URI internalUri(Member member) {
        return URI.create((encrypt ? "https://" : "http://") + internalAddress(member));
    }

    public HostAddress internalAddress(Member member) {
        return HostAddress.fromParts(member.address().host(), internalPort(member));
    }

    private int internalPort(Member member) {
        return member.gateway() && passwords != encrypt
                ? member.address().sparePort()
                : member.address().port();
    }

    /**
     * Returns the Trino properties for these settings. Trino reads keys only from files, so they are written to the
     * directory.
     */
    public Map<String, String> prepare(ClusterNode node, Path directory) {
        Member self = node.self();
        Map<String, String> properties = new HashMap<>(Map.of("http-server.http.enabled", "false"));
        // Heeding forwarded headers would show a client's address behind a load balancer. It must stay off, because
        // anyone can forge them. They are ignored, since Trino would refuse such requests. See docs/security.md.
        properties.put("http-server.process-forwarded", "ignore");
        listen(properties, encrypt, internalPort(self));
        if (self.gateway()) {
            listen(properties, passwords, self.address().port());
        }
        if (passwords) {
            properties.put("http-server.authentication.type", PasswordCheck.NAME);
            // This would let clients in over plain HTTP without a password, so it must stay off. Where that is wanted,
            // start the nodes with --trust-clients. See journal/security.md.
            properties.put("http-server.authentication.allow-insecure-over-http", "false");
        }
        if (passwords && self.gateway()) {
            // Trino's own pages show queries and their plans. They are off where passwords are asked, since the console
            // is what follows Weft's grants. Use that there. See cluster/README.md.
            properties.put("web-ui.enabled", "false");
        }
        try {
            if (properties.containsKey("http-server.https.port")) {
                properties.put(
                        "http-server.https.keystore.path",
                        write(
                                directory.resolve("key.pem"),
                                ownKey(node.secret(), self.address().host(), self.gateway())));
            }
            if (encrypt) {
                String trusted = new ClusterCertificate(node.secret()).authority()
                        + (certificate.isPresent() ? operatorsChain() : "");
                properties.put("internal-communication.https.required", "true");
                properties.put(
                        "internal-communication.https.truststore.path",
                        write(directory.resolve("trusted.pem"), trusted));
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new ClusterException("Cannot use the TLS certificate and key: " + e, e);
        }
        return properties;
    }

    private static void listen(Map<String, String> properties, boolean tls, int port) {
        String protocol = tls ? "http-server.https" : "http-server.http";
        properties.put(protocol + ".enabled", "true");
        properties.put(protocol + ".port", String.valueOf(port));
    }

    /** What a gateway shows its clients, for a server other than the engine's. */
    public SSLContext gatewaysTls(Secret secret, String host) throws IOException, GeneralSecurityException {
        String pem = ownKey(secret, host, true);
        char[] noPassword = {};
        KeyStore keys = KeyStore.getInstance("JKS");
        keys.load(null, null);
        keys.setKeyEntry(
                "gateway",
                PemReader.loadPrivateKey(pem, Optional.empty()),
                noPassword,
                PemReader.readCertificateChain(pem).toArray(Certificate[]::new));
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(keys, noPassword);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), null, null);
        return context;
    }

    private String ownKey(Secret secret, String host, boolean gateway) throws IOException, GeneralSecurityException {
        if (certificate.isEmpty() || !gateway) {
            return new ClusterCertificate(secret).issueTo(host);
        }
        Path keyFile = key.or(() -> certificate).orElseThrow();
        // Loading the key here fails with one line, where Trino's error would take pages.
        PemReader.loadKeyStore(certificate.get().toFile(), keyFile.toFile(), Optional.empty());
        return PemWriter.writePrivateKey(PemReader.loadPrivateKey(keyFile.toFile(), Optional.empty()))
                + operatorsChain();
    }

    private String operatorsChain() throws IOException, GeneralSecurityException {
        StringBuilder chain = new StringBuilder();
        for (var link : PemReader.readCertificateChain(certificate.orElseThrow().toFile())) {
            chain.append(PemWriter.writeCertificate(link));
        }
        return chain.toString();
    }

    private static String write(Path file, String text) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        return Files.writeString(file, text).toString();
    }
}
