package dev.weft.sql.tables.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import dev.weft.cluster.rpc.Secret;
import io.airlift.security.cert.CertificateBuilder;
import io.airlift.security.pem.PemWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import javax.security.auth.x500.X500Principal;

/**
 * The cluster's own certificate authority. Its key follows from the secret, so every node can issue its own certificate,
 * and a client that trusts the authority's trusts every gateway, also those added later.
 */
public final class ClusterCertificate {

    private static final LocalDate FIRST_DAY = LocalDate.of(2020, 1, 1);
    /** The last day that the builder's two-digit years can express. */
    private static final LocalDate LAST_DAY = LocalDate.of(2049, 12, 30);

    private final KeyPair keys;
    /** The authority's name. It differs between clusters, or a client could trust only one of them at a time. */
    private final X500Principal name;

    public ClusterCertificate(Secret secret) {
        name = new X500Principal(
                "CN=Weft cluster " + secret.derive("certificate name").substring(0, 12));
        try {
            // This generator's output depends on its seed alone. A test pins the result.
            SecureRandom fromSecret = SecureRandom.getInstance("SHA1PRNG");
            fromSecret.setSeed(secret.derive("certificate authority").getBytes(UTF_8));
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"), fromSecret);
            keys = generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every JDK has P-256", e);
        }
    }

    /** The authority's certificate, as PEM, which clients are given to trust. It is no secret. */
    public String authority() {
        return sign(issued(name).addSanDnsName("weft.invalid"));
    }

    /** The private key and a certificate for this machine's names and addresses, as PEM. */
    public String issueTo(String host) throws IOException {
        Set<String> names = new TreeSet<>(List.of(host, "localhost"));
        NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .forEach(address -> names.add(address.getHostAddress().replaceFirst("%.*", "")));
        try {
            names.add(InetAddress.getLocalHost().getHostName());
        } catch (UnknownHostException _) {
            // If the machine cannot resolve its own name, no client knows it by that name either.
        }
        CertificateBuilder certificate = issued(new X500Principal("CN=Weft node"));
        for (String each : names) {
            if (InetAddresses.isInetAddress(each)) {
                certificate.addSanIpAddress(InetAddresses.forString(each));
            } else {
                certificate.addSanDnsName(each);
            }
        }
        return PemWriter.writePrivateKey(keys.getPrivate()) + sign(certificate);
    }

    private CertificateBuilder issued(X500Principal subject) {
        return CertificateBuilder.certificateBuilder()
                .setKeyPair(keys)
                .setIssuer(name)
                .setSubject(subject)
                .setSerialNumber(new SecureRandom().nextLong(1, Long.MAX_VALUE))
                .setNotBefore(FIRST_DAY)
                .setNotAfter(LAST_DAY);
    }

    private static String sign(CertificateBuilder certificate) {
        try {
            return PemWriter.writeCertificate(certificate.buildSelfSigned());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every JDK has ECDSA", e);
        }
    }
}
