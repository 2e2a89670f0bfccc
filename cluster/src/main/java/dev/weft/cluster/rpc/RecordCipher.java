package dev.weft.cluster.rpc;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts a link as records of AES-256-GCM, each a length and a sealed body. Every link and direction has its own key,
 * and a record's nonce is its number, so one that is changed, dropped, repeated or moved fails to open.
 */
final class RecordCipher {
    private static final int PLAIN_BYTES_MAX = 16 << 10;
    private static final int TAG_BYTES = 16;
    /**
     * After this many records, both ends replace the key by its hash. That is 16 GB at most, far below AES-GCM's limit
     * for one key.
     */
    private static final long RECORDS_PER_KEY = 1 << 20;

    private final Direction out;
    private final Direction in;

    RecordCipher(byte[] sendKey, byte[] receiveKey) {
        out = new Direction(Cipher.ENCRYPT_MODE, sendKey);
        in = new Direction(Cipher.DECRYPT_MODE, receiveKey);
        in.plain.limit(0);
    }

    /** Sends one record, with as much of the parts as fits. */
    int write(WritableByteChannel socket, ByteBuffer[] parts, int offset, int length) throws IOException {
        ByteBuffer plain = out.plain.clear();
        for (int part = offset; part < offset + length; part++) {
            move(parts[part], plain);
        }
        int count = plain.position();
        ByteBuffer sealed = out.sealed.clear().putInt(count + TAG_BYTES);
        out.transform(plain.flip(), sealed);
        sealed.flip();
        while (sealed.hasRemaining()) {
            socket.write(sealed);
        }
        return count;
    }

    int read(ReadableByteChannel socket, ByteBuffer into) throws IOException {
        while (!in.plain.hasRemaining()) {
            if (!fill(socket, Integer.BYTES)) {
                return -1;
            }
            int length = in.sealed.getInt();
            if (length < TAG_BYTES || length > PLAIN_BYTES_MAX + TAG_BYTES) {
                throw new ProtocolException("a record claims a length of " + length);
            }
            if (!fill(socket, length)) {
                return -1;
            }
            try {
                in.transform(in.sealed, in.plain.clear());
            } finally {
                in.plain.flip();
            }
        }
        return move(in.plain, into);
    }

    private boolean fill(ReadableByteChannel socket, int length) throws IOException {
        in.sealed.clear().limit(length);
        while (in.sealed.hasRemaining()) {
            if (socket.read(in.sealed) < 0) {
                return false;
            }
        }
        in.sealed.flip();
        return true;
    }

    private static int move(ByteBuffer from, ByteBuffer to) {
        int count = Math.min(from.remaining(), to.remaining());
        to.put(from.slice(from.position(), count));
        from.position(from.position() + count);
        return count;
    }

    private static final class Direction {
        final ByteBuffer plain = ByteBuffer.allocate(PLAIN_BYTES_MAX);
        final ByteBuffer sealed = ByteBuffer.allocate(Integer.BYTES + PLAIN_BYTES_MAX + TAG_BYTES);
        private final int mode;
        private final Cipher cipher;
        private SecretKeySpec key;
        private long records;

        Direction(int mode, byte[] key) {
            this.mode = mode;
            this.key = new SecretKeySpec(key, "AES");
            try {
                this.cipher = Cipher.getInstance("AES/GCM/NoPadding");
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("Every JDK has AES-GCM", e);
            }
        }

        void transform(ByteBuffer from, ByteBuffer to) throws IOException {
            if (records > 0 && records % RECORDS_PER_KEY == 0) {
                key = new SecretKeySpec(
                        Hashing.sha256().hashBytes(key.getEncoded()).asBytes(), "AES");
            }
            try {
                cipher.init(
                        mode,
                        key,
                        new GCMParameterSpec(
                                8 * TAG_BYTES,
                                ByteBuffer.allocate(12).putLong(records++).array()));
                cipher.doFinal(from, to);
            } catch (GeneralSecurityException e) {
                throw new IOException("a message was changed on its way", e);
            }
        }
    }
}
