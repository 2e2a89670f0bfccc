package dev.weft.cluster.rpc;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Moves bytes between a blocking channel and the JDK's TLS engine. One thread may read while another writes. A link ends
 * when its socket closes, without TLS's own goodbye, since every message on it says how long it is.
 */
final class TlsChannel {
    /** A link that carries much moves this many records in one system call. Others keep buffers for one. */
    private static final int RECORDS_AT_ONCE = 4;

    private static final ByteBuffer[] NOTHING = {ByteBuffer.allocate(0)};

    private final ByteChannel socket;
    private final SSLEngine engine;
    private final int recordBytes;

    /** A reader writes too, when the other end asks for new keys. */
    private final Lock writing = new ReentrantLock();

    private final ByteBuffer opened;
    private ByteBuffer received;
    private ByteBuffer sealed;

    TlsChannel(ByteChannel socket, SSLEngine engine) {
        this.socket = socket;
        this.engine = engine;
        recordBytes = engine.getSession().getPacketBufferSize();
        opened = ByteBuffer.allocate(engine.getSession().getApplicationBufferSize())
                .flip();
        received = ByteBuffer.allocate(recordBytes).flip();
        sealed = ByteBuffer.allocate(recordBytes);
    }

    /**
     * In TLS 1.3 the initiator is done before the other end has judged its certificate, so it waits for one byte more.
     * That also leaves nothing unread on a link that is only ever written to.
     */
    void shakeHands() throws IOException {
        engine.beginHandshake();
        for (obeyEngine(); engine.getHandshakeStatus() != NOT_HANDSHAKING; obeyEngine()) {
            if (!openRecord(NOTHING[0])) {
                throw new EOFException("it closed the connection");
            }
        }
        ByteBuffer[] acceptance = {ByteBuffer.allocate(1)};
        if (!engine.getUseClientMode()) {
            while (acceptance[0].hasRemaining()) {
                write(acceptance, 0, 1);
            }
        } else if (read(acceptance[0]) < 0) {
            throw new EOFException("it closed the connection");
        }
    }

    /** Sends as much of the parts as fits in a few records, and returns how much that was. */
    int write(ByteBuffer[] parts, int offset, int length) throws IOException {
        long wanted = 0;
        for (int part = offset; part < offset + length; part++) {
            wanted += parts[part].remaining();
        }
        writing.lock();
        try {
            if (wanted > sealed.capacity() && sealed.capacity() == recordBytes) {
                sealed = ByteBuffer.allocate(RECORDS_AT_ONCE * recordBytes);
            }
            int taken = 0;
            sealed.clear();
            do {
                SSLEngineResult result = engine.wrap(parts, offset, length, sealed);
                if (result.getStatus() != SSLEngineResult.Status.OK) {
                    throw new SSLException("the link cannot be written: " + result.getStatus());
                }
                taken += result.bytesConsumed();
            } while (taken < wanted && sealed.remaining() >= recordBytes);
            for (sealed.flip(); sealed.hasRemaining(); ) {
                socket.write(sealed);
            }
            return taken;
        } finally {
            writing.unlock();
        }
    }

    /** Returns at least one byte if there is room for one, or -1 at the end. */
    int read(ByteBuffer into) throws IOException {
        int start = into.position();
        while (into.hasRemaining() && into.position() == start) {
            if (opened.hasRemaining()) {
                int count = Math.min(opened.remaining(), into.remaining());
                into.put(opened.array(), opened.position(), count);
                opened.position(opened.position() + count);
            } else if (into.remaining() >= opened.capacity() ? openRecord(into) : openRecordAside()) {
                obeyEngine();
            } else {
                return -1;
            }
        }
        return into.position() - start;
    }

    private boolean openRecordAside() throws IOException {
        try {
            return openRecord(opened.clear());
        } finally {
            opened.flip();
        }
    }

    /** Decrypts the next TLS record into the buffer. Returns false if the link has ended. */
    private boolean openRecord(ByteBuffer into) throws IOException {
        while (true) {
            SSLEngineResult.Status status = engine.unwrap(received, into).getStatus();
            switch (status) {
                case OK -> {
                    return true;
                }
                case CLOSED -> {
                    return false;
                }
                case BUFFER_OVERFLOW -> throw new SSLException("a record is larger than expected");
                case BUFFER_UNDERFLOW -> {
                    if (!receiveMore()) {
                        return false;
                    }
                }
            }
        }
    }

    private boolean receiveMore() throws IOException {
        if (received.remaining() >= recordBytes) {
            throw new SSLException("a record is larger than TLS allows");
        }
        boolean wasFilled = received.limit() == recordBytes && received.capacity() == recordBytes;
        received =
                wasFilled ? ByteBuffer.allocate(RECORDS_AT_ONCE * recordBytes).put(received) : received.compact();
        try {
            return socket.read(received) >= 0;
        } finally {
            received.flip();
        }
    }

    /** Does what the engine needs apart from reading: the steps of the handshake, and later the changes of keys. */
    private void obeyEngine() throws IOException {
        while (true) {
            SSLEngineResult.HandshakeStatus status = engine.getHandshakeStatus();
            if (status == NEED_TASK) {
                engine.getDelegatedTask().run();
            } else if (status == NEED_WRAP) {
                write(NOTHING, 0, 1);
            } else {
                return;
            }
        }
    }
}
