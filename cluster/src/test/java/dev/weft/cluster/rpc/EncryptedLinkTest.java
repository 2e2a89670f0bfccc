package dev.weft.cluster.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import io.airlift.security.pem.PemReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.Security;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class EncryptedLinkTest {
    private static final Secret SECRET = Secret.of("the secret of the cluster in this test");
    private static final LinkTls SENDER = new LinkTls(SECRET, "sender");
    private static final LinkTls RECEIVER = new LinkTls(SECRET, "receiver");

    private final SocketChannel near;
    private final SocketChannel far;
    private final Tap tap = new Tap();
    private TlsChannel sender;
    private TlsChannel receiver;

    EncryptedLinkTest() throws IOException {
        try (var port = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            near = SocketChannel.open(port.getLocalAddress());
            far = port.accept();
            near.socket().setTcpNoDelay(true);
            far.socket().setTcpNoDelay(true);
        }
    }

    @AfterEach
    void close() throws IOException {
        near.close();
        far.close();
    }

    @Test
    void theTextArrivesButCannotBeReadOnTheWay() throws Exception {
        connect(SENDER, "sender");
        send("the weights of layer 3");

        assertThat(receive()).isEqualTo("the weights of layer 3");
        assertThat(tap.seen.toString(ISO_8859_1)).doesNotContain("weights", "sender");
    }

    @Test
    void aChangedRecordIsRefused() throws Exception {
        connect(SENDER, "sender");
        tap.tampering = record -> {
            record[8] ^= 1;
            return record;
        };
        send("first");
        assertThatThrownBy(this::receive).isInstanceOf(SSLException.class);
    }

    @Test
    void aRepeatedRecordIsRefused() throws Exception {
        connect(SENDER, "sender");
        tap.tampering = record -> Bytes.concat(record, record);
        send("first");
        assertThat(receive()).isEqualTo("first");
        assertThatThrownBy(this::receive).isInstanceOf(SSLException.class);
    }

    @Test
    void aRecordAfterAMissingOneIsRefused() throws Exception {
        connect(SENDER, "sender");
        tap.tampering = _ -> new byte[0];
        send("first");
        tap.tampering = UnaryOperator.identity();
        send("second");
        assertThatThrownBy(this::receive).isInstanceOf(SSLException.class);
    }

    /** Each link has keys of its own, so one recording cannot be damaged again and again as the fuzzers do. */
    @Test
    void damageAnywhereInAStreamOpensOnlyWhatWasSentBeforeIt() throws Exception {
        int length = checkOpeningOf(UnaryOperator.identity());
        var random = new Random(4);
        for (int each = 0; each < length; each++) {
            int place = each;
            int flips = random.nextInt(1, 256);
            checkOpeningOf(wire -> splice(wire, place, 1, (byte) (wire[place] ^ flips)));
            checkOpeningOf(wire -> splice(wire, place, length));
            checkOpeningOf(wire -> splice(wire, place, 1));
            checkOpeningOf(wire -> splice(wire, place, 0, (byte) flips));
            checkOpeningOf(wire -> splice(wire, place, 2, (byte) 0, (byte) 0));
            checkOpeningOf(wire -> splice(wire, place, 2, (byte) -1, (byte) -1));
            checkOpeningOf(wire -> splice(wire, place, 0, wire));
        }
    }

    /**
     * Sends three records over a new link, and returns their length. Exactly those must open that lie before the damage,
     * with no failure but a refusal, and with as little memory as the fuzzers allow.
     */
    private static int checkOpeningOf(UnaryOperator<byte[]> damage) throws Exception {
        var link = new EncryptedLinkTest();
        try {
            link.connect(SENDER, "sender");
            link.tap.seen.reset();
            link.tap.tampering = _ -> new byte[0];
            var textByEnd = new TreeMap<>(Map.of(0, ""));
            for (String text : List.of("what one ", "node tells ", "another")) {
                link.send(text);
                textByEnd.put(link.tap.seen.size(), textByEnd.lastEntry().getValue() + text);
            }
            byte[] sound = link.tap.seen.toByteArray();
            byte[] damaged = damage.apply(sound.clone());
            link.near.socket().getOutputStream().write(damaged);
            link.near.shutdownOutput();

            var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long before = threads.getCurrentThreadAllocatedBytes();
            String opened = link.receiveUntilRefused();
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
            String beforeDamage =
                    textByEnd.floorEntry(commonLength(sound, damaged)).getValue();
            // TLS 1.3 lets a receiver ignore the two bytes in each record's header that once gave the version.
            for (int start : textByEnd.headMap(sound.length).keySet()) {
                for (int at = start + 1; at <= start + 2 && at < damaged.length; at++) {
                    damaged[at] = sound[at];
                }
            }
            assertThat(opened)
                    .isIn(
                            beforeDamage,
                            textByEnd.floorEntry(commonLength(sound, damaged)).getValue());
            return sound.length;
        } finally {
            link.close();
        }
    }

    private static int commonLength(byte[] one, byte[] other) {
        return Arrays.equals(one, other) ? one.length : Arrays.mismatch(one, other);
    }

    private static byte[] splice(byte[] bytes, int place, int removed, byte... inserted) {
        int rest = Math.min(bytes.length, place + removed);
        return Bytes.concat(Arrays.copyOf(bytes, place), inserted, Arrays.copyOfRange(bytes, rest, bytes.length));
    }

    @Test
    void bytesArriveWhateverTheSizesOfWritesAndReads() throws Exception {
        connect(SENDER, "sender");
        transfer(20 << 20);
    }

    @Test
    void aCertificateOfAnotherClusterIsRefused() {
        var foreign = new LinkTls(Secret.of("the secret of quite another cluster, too"), "sender");
        assertThatThrownBy(() -> connect(foreign, "sender")).isInstanceOf(IOException.class);
    }

    @Test
    void anOlderVersionOfTlsIsRefused() throws Exception {
        SSLEngine older = SSLContext.getDefault().createSSLEngine();
        older.setUseClientMode(true);
        older.setEnabledProtocols(new String[] {"TLSv1.2"});
        inBackground(() -> {
            new TlsChannel(near, older).shakeHands();
            return null;
        });
        assertThatThrownBy(() -> RECEIVER.open(far, false, "sender"))
                .isInstanceOf(SSLException.class)
                .hasMessageContaining("TLSv1.2");
    }

    @Test
    void aNodeCannotPassForAnother() {
        assertThatThrownBy(() -> connect(SENDER, "gateway")).hasMessage("its certificate is not that of node gateway");
    }

    @Test
    void eachCertificateHasAKeyOfItsOwnAndCannotSignAnother() throws Exception {
        var cluster = new ClusterCertificate(SECRET);
        X509Certificate authority = new ClusterCertificate(SECRET).authorityCertificate();
        List<X509Certificate> issued = List.of(
                cluster.issueForLinks("a").certificate(),
                cluster.issueForLinks("a").certificate(),
                PemReader.readCertificateChain(cluster.issueTo("a")).getFirst());

        assertThat(issued)
                .map(X509Certificate::getPublicKey)
                .doesNotHaveDuplicates()
                .doesNotContain(authority.getPublicKey());
        for (X509Certificate certificate : issued) {
            certificate.verify(authority.getPublicKey());
            assertThat(certificate.getBasicConstraints()).isEqualTo(-1);
        }
    }

    /** The JDK changes keys every 137 GB, which a training link carries in minutes. It reads that limit once in a process. */
    @Test
    void aLinkThatIsOnlyWrittenToOutlivesItsKeys() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process child = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), ShortLivedKeys.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), ISO_8859_1);
        assertThat(child.waitFor()).as(output).isZero();
    }

    static final class ShortLivedKeys {
        static void main() throws Exception {
            Security.setProperty("jdk.tls.keyLimits", "AES/GCM/NoPadding KeyUpdate 2^20");
            var link = new EncryptedLinkTest();
            link.connect(SENDER, "sender");
            link.transfer(20 << 20);
            assertThat(link.near.socket().getInputStream().available())
                    .as("replies to changes of keys")
                    .isPositive();
        }
    }

    private void connect(LinkTls initiator, String claimedId) throws Exception {
        Future<TlsChannel> initiated = inBackground(() -> {
            try {
                return initiator.open(tap, true, "receiver");
            } catch (IOException e) {
                near.close();
                throw e;
            }
        });
        receiver = RECEIVER.open(far, false, claimedId);
        sender = initiated.get();
    }

    private void transfer(int length) throws Exception {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        Future<?> sent = inBackground(() -> {
            var sizes = new Random(2);
            for (int from = 0; from < length; ) {
                int head = Math.min(length - from, sizes.nextInt(50));
                int body = Math.min(length - from - head, sizes.nextInt(1 << sizes.nextInt(20)));
                ByteBuffer[] parts = {ByteBuffer.wrap(bytes, from, head), ByteBuffer.wrap(bytes, from + head, body)};
                from += sender.write(parts, 0, 2);
            }
            return near.shutdownOutput();
        });
        var sizes = new Random(3);
        ByteBuffer arrived = ByteBuffer.allocateDirect(length + 1);
        while (receiver.read(arrived.limit(
                        Math.min(length + 1, arrived.position() + 1 + sizes.nextInt(1 << sizes.nextInt(20)))))
                >= 0) {
            assertThat(arrived.position()).isLessThanOrEqualTo(length);
        }
        sent.get();
        assertThat(arrived.flip().mismatch(ByteBuffer.wrap(bytes))).isEqualTo(-1);
    }

    private void send(String text) throws IOException {
        sender.write(new ByteBuffer[] {ISO_8859_1.encode(text)}, 0, 1);
    }

    private String receive() throws IOException {
        ByteBuffer text = ByteBuffer.allocate(100);
        receiver.read(text);
        return ISO_8859_1.decode(text.flip()).toString();
    }

    private String receiveUntilRefused() throws IOException {
        ByteBuffer text = ByteBuffer.allocate(100);
        try {
            while (receiver.read(text) >= 0) {
                assertThat(text.hasRemaining()).isTrue();
            }
        } catch (SSLException _) {
            // What was opened before the refusal is judged all the same.
        }
        return ISO_8859_1.decode(text.flip()).toString();
    }

    private static <T> Future<T> inBackground(Callable<T> work) {
        var task = new FutureTask<>(work);
        Thread.startVirtualThread(task);
        return task;
    }

    /** Stands on the wire, on the sender's side. */
    private final class Tap implements ByteChannel {
        final ByteArrayOutputStream seen = new ByteArrayOutputStream();
        UnaryOperator<byte[]> tampering = UnaryOperator.identity();

        @Override
        public int write(ByteBuffer from) throws IOException {
            byte[] bytes = new byte[from.remaining()];
            from.get(bytes);
            seen.writeBytes(bytes);
            // On a virtual thread, even a blocking channel may take only a part.
            for (ByteBuffer passed = ByteBuffer.wrap(tampering.apply(bytes)); passed.hasRemaining(); ) {
                near.write(passed);
            }
            return bytes.length;
        }

        @Override
        public int read(ByteBuffer into) throws IOException {
            return near.read(into);
        }

        @Override
        public boolean isOpen() {
            return near.isOpen();
        }

        @Override
        public void close() throws IOException {
            near.close();
        }
    }
}
