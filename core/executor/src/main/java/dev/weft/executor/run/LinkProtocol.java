package dev.weft.executor.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.cluster.rpc.PeerConnection;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.memory.MemoryPool;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;

/**
 * The bytes on a connection between two executors, which carries messages one way. Each is a fixed header, the nodes
 * that it has yet to reach, and the encoded block. The header's checksum covers the block and where it belongs. A header
 * of length 0 only says that the sender is alive.
 */
final class LinkProtocol {
    /** Both ends derive the messages from the layout, so this also changes when the planner cuts or numbers them differently. */
    private static final int VERSION = 6;

    private static final int RUN_ID_BYTES_MAX = 256;
    private static final int HEADER_BYTES = 2 * Long.BYTES + 5 * Integer.BYTES + CriticalPath.BYTES;
    /** Where a header's checksum stands. It covers all that follows. */
    private static final int CHECKSUM_AT = Integer.BYTES;

    /** @param onward the nodes to which the receiver must pass the message */
    record Envelope(BlockMessage message, List<Integer> onward) {}

    record Greeting(String runId, int node) {}

    private final PeerConnection channel;
    private final IntSupplier nodes;
    private ByteBuffer header = ByteBuffer.allocateDirect(HEADER_BYTES);
    private volatile long bytesRead;
    private long arrivingSince;

    LinkProtocol(PeerConnection channel, int nodeCount) {
        this(channel, () -> nodeCount);
    }

    /** @param nodes how many the run has, which grows when some join */
    LinkProtocol(PeerConnection channel, IntSupplier nodes) {
        this.channel = channel;
        this.nodes = nodes;
    }

    static int checksum(MemorySegment bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.asByteBuffer());
        return (int) crc.getValue();
    }

    static void greet(PeerConnection channel, Greeting greeting) throws IOException {
        byte[] id = greeting.runId().getBytes(UTF_8);
        ByteBuffer bytes = ByteBuffer.allocate(3 * Integer.BYTES + id.length);
        bytes.putInt(VERSION).putInt(greeting.node()).putInt(id.length).put(id).flip();
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }

    static Greeting readGreeting(PeerConnection channel) throws IOException {
        LinkProtocol linkProtocol = new LinkProtocol(channel, 0);
        ByteBuffer fixed = linkProtocol.fill(ByteBuffer.allocate(3 * Integer.BYTES));
        int version = fixed.getInt();
        int node = fixed.getInt();
        int length = fixed.getInt();
        if (version != VERSION || length < 0 || length > RUN_ID_BYTES_MAX) {
            throw new IOException("The peer speaks version " + version + " of the block protocol, not " + VERSION);
        }
        byte[] id = linkProtocol.fill(ByteBuffer.allocate(length)).array();
        return new Greeting(new String(id, UTF_8), node);
    }

    long bytesRead() {
        return bytesRead;
    }

    /** When the header of the latest message had been read. */
    long arrivingSince() {
        return arrivingSince;
    }

    /** Writes a message, and returns how many bytes that took. */
    long write(Envelope envelope) throws IOException {
        BlockMessage message = envelope.message();
        makeRoom(envelope.onward().size());
        header.clear()
                .putInt(message.length())
                .putInt(0)
                .putInt(envelope.onward().size())
                .putLong(message.frame())
                .putInt(message.transfer())
                .putInt(message.row())
                .putLong(message.iteration());
        message.path().then(CriticalPath.Part.OUTBOX, System.nanoTime()).write(header);
        envelope.onward().forEach(header::putInt);
        header.putInt(CHECKSUM_AT, message.checksum() ^ addressChecksum(header.position()));
        ByteBuffer[] parts = {header.flip(), message.bytes().asByteBuffer()};
        long written = 0;
        while (parts[1].hasRemaining()) {
            written += channel.write(parts);
        }
        return written;
    }

    void writeSignOfLife() throws IOException {
        header.clear().put(new byte[HEADER_BYTES]).flip();
        while (header.hasRemaining()) {
            channel.write(header);
        }
    }

    Envelope read(MemoryPool pool) throws IOException {
        int length;
        do {
            length = fill(header.clear().limit(HEADER_BYTES)).getInt();
        } while (length == 0);
        arrivingSince = System.nanoTime();
        int combinedChecksum = header.getInt();
        int hops = header.getInt();
        long frame = header.getLong();
        int transfer = header.getInt();
        int row = header.getInt();
        long iteration = header.getLong();
        CriticalPath path = CriticalPath.read(header, arrivingSince);
        int nodeCount = nodes.getAsInt();
        if (length < 0 || length > BlockMessage.LENGTH_MAX || hops < 0 || hops > nodeCount) {
            throw new IOException("A malformed message header");
        }
        makeRoom(hops);
        fill(header.limit(HEADER_BYTES + hops * Integer.BYTES).position(HEADER_BYTES))
                .position(HEADER_BYTES);
        List<Integer> onward = new ArrayList<>(hops);
        while (header.hasRemaining()) {
            onward.add(header.getInt());
            if (onward.getLast() < 0 || onward.getLast() >= nodeCount) {
                throw new IOException("A message for a node that is not in the run");
            }
        }
        int checksum = combinedChecksum ^ addressChecksum(header.limit());
        int bytes = length;
        MemoryPool.Block block = pool.patiently(() -> pool.allocate(bytes));
        MemorySegment body = block.memory().asSlice(0, length);
        fill(body.asByteBuffer());
        if (checksum(body) != checksum) {
            throw new IOException("A message was damaged on its way");
        }
        return new Envelope(
                new BlockMessage(
                        frame, transfer, row, block, length, checksum, iteration, path.arrivedAt(System.nanoTime())),
                onward);
    }

    private int addressChecksum(int end) {
        int from = CHECKSUM_AT + Integer.BYTES;
        CRC32C crc = new CRC32C();
        crc.update(header.slice(from, end - from));
        return (int) crc.getValue();
    }

    /** Keeps what the header holds. */
    private void makeRoom(int hops) {
        if (header.capacity() < HEADER_BYTES + hops * Integer.BYTES) {
            header = ByteBuffer.allocateDirect(HEADER_BYTES + 2 * hops * Integer.BYTES)
                    .put(header.clear());
        }
    }

    private ByteBuffer fill(ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            int count = channel.read(buffer);
            if (count < 0) {
                throw new EOFException("The peer closed the link");
            }
            bytesRead += count;
        }
        return buffer.flip();
    }
}
