package dev.weft.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import io.airlift.security.cert.CertificateBuilder;
import io.airlift.security.pem.PemWriter;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The cluster's own certificate authority. Its key follows from the secret, so every node can issue its own certificates,
 * and a client that trusts the authority's trusts every gateway, also those added later. That key only signs them: each
 * is for a new random key, and cannot sign another.
 */
public final class ClusterCertificate {
    private static final LocalDate FIRST_DAY = LocalDate.of(2020, 1, 1);

    /** The last that the builder's two-digit years can express. */
    private static final LocalDate LAST_DAY = LocalDate.of(2049, 12, 30);

    record Issued(PrivateKey key, X509Certificate certificate) {}

    private final SecureRandom random = new SecureRandom();
    private final KeyPair keys;
    private final X509Certificate authority;

    public ClusterCertificate(Secret secret) {
        // The name differs between clusters, or a client could trust only one of them at a time.
        var name = new X500Principal(
                "CN=Weft cluster " + secret.derive("certificate name").substring(0, 12));
        try {
            // This generator's output depends on its seed alone. A test pins the result.
            SecureRandom fromSecret = SecureRandom.getInstance("SHA1PRNG");
            fromSecret.setSeed(secret.derive("certificate authority").getBytes(UTF_8));
            keys = newKeys(fromSecret);
            X509Certificate plain = CertificateBuilder.certificateBuilder()
                    .setKeyPair(keys)
                    .setIssuer(name)
                    .setSubject(name)
                    .setSerialNumber(newSerialNumber())
                    .setNotBefore(FIRST_DAY)
                    .setNotAfter(LAST_DAY)
                    .addSanDnsName("weft.invalid")
                    .buildSelfSigned();

            // The plain certificate has the key identifier that clients' copies have. Strict clients also require a
            // statement of the key's use, which is added here.
            authority = sign(new JcaX509v3CertificateBuilder(plain)
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("Every JDK has ECDSA with P-256", e);
        }
    }

    /** What clients trust, as PEM. It is no secret. */
    public String authority() {
        return toPem(authority);
    }

    X509Certificate authorityCertificate() {
        return authority;
    }

    /** A new private key and its certificate for this machine's names and addresses, as PEM, for serving HTTPS. */
    public String issueTo(String host) throws IOException {
        Set<String> names = new TreeSet<>(List.of(host, "localhost"));
        NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .forEach(address -> names.add(address.getHostAddress().replaceFirst("%.*", "")));
        try {
            names.add(InetAddress.getLocalHost().getHostName());
        } catch (UnknownHostException _) {
            // Then no client knows the machine by that name either.
        }
        Issued issued = issue(new X500Principal("CN=Weft node"), names, KeyPurposeId.id_kp_serverAuth);
        return PemWriter.writePrivateKey(issued.key()) + toPem(issued.certificate());
    }

    /** A new key and its certificate, for either end of a link between nodes. */
    Issued issueForLinks(String nodeId) {
        return issue(subjectOf(nodeId), Set.of(), KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth);
    }

    static X500Principal subjectOf(String nodeId) {
        return new X500Principal("CN=%s, OU=Weft links".formatted(Rdn.escapeValue(nodeId)));
    }

    private Issued issue(X500Principal subject, Set<String> names, KeyPurposeId... purposes) {
        try {
            KeyPair own = newKeys(random);
            X509v3CertificateBuilder certificate = new JcaX509v3CertificateBuilder(
                            authority,
                            BigInteger.valueOf(newSerialNumber()),
                            authority.getNotBefore(),
                            authority.getNotAfter(),
                            subject,
                            own.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.authorityKeyIdentifier, false, authorityKeyIdentifier());
            if (!names.isEmpty()) {
                GeneralName[] each =
                        names.stream().map(ClusterCertificate::toGeneralName).toArray(GeneralName[]::new);
                certificate.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(each));
            }
            return new Issued(own.getPrivate(), sign(certificate));
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("Cannot issue a certificate for " + subject, e);
        }
    }

    private X509Certificate sign(X509v3CertificateBuilder certificate)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(
                        certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
    }

    /** Identifies the authority by its key alone, since each copy of its certificate has a serial number of its own. */
    private AuthorityKeyIdentifier authorityKeyIdentifier() throws IOException {
        byte[] extension = authority.getExtensionValue(Extension.subjectKeyIdentifier.getId());
        return new AuthorityKeyIdentifier(
                SubjectKeyIdentifier.getInstance(JcaX509ExtensionUtils.parseExtensionValue(extension))
                        .getKeyIdentifier());
    }

    private static GeneralName toGeneralName(String name) {
        return new GeneralName(InetAddresses.isInetAddress(name) ? GeneralName.iPAddress : GeneralName.dNSName, name);
    }

    private long newSerialNumber() {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    private static KeyPair newKeys(SecureRandom source) throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), source);
        return generator.generateKeyPair();
    }

    private static String toPem(X509Certificate certificate) {
        try {
            return PemWriter.writeCertificate(certificate);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("A certificate that was just made cannot be encoded", e);
        }
    }
}
