package dev.weft.store.transfer;

import dev.weft.cluster.rpc.Endpoint;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.disk.LocalCopies.Finding;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** The calls that carry files. */
final class FileCalls {
    /** The most that one call carries. */
    static final int PIECE_BYTES = 1 << 20;

    static final Endpoint<Piece, Receipt> APPEND = new Endpoint<>("store.append", Piece.class, Receipt.class);
    static final Endpoint<Range, Bytes> READ = new Endpoint<>("store.read", Range.class, Bytes.class);
    static final Endpoint<Files, Files> HAS = new Endpoint<>("store.has", Files.class, Files.class);
    static final Endpoint<FileRef, Void> DISCARD = new Endpoint<>("store.discard", FileRef.class, Void.class);
    static final Endpoint<Claim, Boolean> CLAIM = new Endpoint<>("store.claim", Claim.class, Boolean.class);
    static final Endpoint<FileId, Void> RELEASE = new Endpoint<>("store.release", FileId.class, Void.class);

    /** Asks for a file's room, on condition that it leaves enough for so many more files. */
    record Claim(FileId file, long size, int filesLeft) {}

    /**
     * A piece of a new file, whose bytes travel beside this record. The piece that reaches the file's end is answered
     * only when the copy is synced.
     */
    record Piece(FileRef file, int attempt, long groupRevision, long position) {}

    /**
     * The answer to a piece.
     *
     * @param problem one line on why the piece was refused, or empty if it was taken
     * @param filledGroup the file was taken, and its group should now be sealed
     */
    record Receipt(Verdict verdict, String problem, boolean filledGroup) {
        static final Receipt TAKEN = new Receipt(Verdict.TAKEN, "");
        static final Receipt GROUP_CHANGED = new Receipt(Verdict.GROUP_CHANGED, "its copy group keeps changing");

        Receipt(Verdict verdict, String problem) {
            this(verdict, problem, false);
        }
    }

    enum Verdict {
        TAKEN,
        GROUP_CHANGED,
        DISK_FULL,
        FELL_SICK,
        FAILED
    }

    record Range(FileRef file, long position, int length) {}

    /**
     * The answer to a read.
     *
     * @param checksum covers the bytes that travel with the answer, since TCP's own checksum is too weak
     */
    record Bytes(Finding finding, int checksum) {}

    record Files(List<FileRef> files) {}

    private FileCalls() {}

    static int checksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice());
        return (int) checksum.getValue();
    }
}
