package dev.weft.cluster.rpc;

import java.io.IOException;
import java.nio.channels.ByteChannel;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;

/** One process's TLS for links between nodes. Its key is made when it starts, and is never written anywhere. */
final class LinkTls {
    private static final String PROTOCOL = "TLSv1.3";
    private static final String CIPHER_SUITE = "TLS_AES_256_GCM_SHA384";
    private static final char[] NO_PASSWORD = {};

    private final SSLContext context;

    LinkTls(Secret secret, String nodeId) {
        var authority = new ClusterCertificate(secret);
        ClusterCertificate.Issued own = authority.issueForLinks(nodeId);
        try {
            KeyStore keys = emptyStore();
            keys.setKeyEntry("node", own.key(), NO_PASSWORD, new Certificate[] {own.certificate()});
            KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
            keyManagers.init(keys, NO_PASSWORD);

            KeyStore trusted = emptyStore();
            trusted.setCertificateEntry("cluster", authority.authorityCertificate());
            TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
            var trust = new PKIXBuilderParameters(trusted, null);
            trust.setRevocationEnabled(false);
            // All certificates have the same dates, and a node whose clock was reset must still be able to join.
            trust.setDate(own.certificate().getNotBefore());
            trustManagers.init(new CertPathTrustManagerParameters(trust));

            context = SSLContext.getInstance(PROTOCOL);
            context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("Every JDK has TLS 1.3", e);
        }

        // No session is ever resumed, so none need be remembered.
        context.getServerSessionContext().setSessionCacheSize(1);
        context.getClientSessionContext().setSessionCacheSize(1);
    }

    /** Fails unless the other end holds the key of a certificate that the cluster has issued to {@code peerId}. */
    TlsChannel open(ByteChannel socket, boolean initiating, String peerId) throws IOException {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(initiating);
        SSLParameters parameters = new SSLParameters(new String[] {CIPHER_SUITE}, new String[] {PROTOCOL});
        parameters.setNeedClientAuth(true);
        parameters.setNamedGroups(new String[] {"x25519"});
        engine.setSSLParameters(parameters);

        TlsChannel channel = new TlsChannel(socket, engine);
        channel.shakeHands();
        if (!engine.getSession().getPeerPrincipal().equals(ClusterCertificate.subjectOf(peerId))) {
            throw new IOException("its certificate is not that of node " + peerId);
        }
        return channel;
    }

    /**
     * Makes a key store of the type JKS. The default type would spend a tenth of a second on encrypting the key with
     * the empty password.
     */
    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
