package dev.weft.store.disk;

import static dev.weft.store.disk.CopyFormat.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.simulation.machine.SimulatedDisk;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalCopiesTest {
    private final Random random = new Random(1);
    private final SimulatedDisk disk = new SimulatedDisk();
    private final LocalCopies copies = new LocalCopies(disk.mount(), "alpha");

    @ParameterizedTest
    @ValueSource(ints = {0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 4 * CHUNK_BYTES, 11 * CHUNK_BYTES + 7})
    void readsBackAnyRangeHoweverItWasWritten(int size) {
        byte[] bytes = randomBytes(size);
        FileRef file = write(1, bytes);
        for (int trial = 0; trial < 200; trial++) {
            int from = trial == 0 ? 0 : nearABoundary(size);
            int to = trial == 0 ? size : Math.max(from, nearABoundary(size));
            var into = ByteBuffer.allocate(3 + to - from).position(3);
            assertThat(copies.read(file, from, into)).isTrue();
            assertThat(into.hasRemaining()).isFalse();
            assertThat(into.position(3)).isEqualTo(ByteBuffer.wrap(bytes, from, to - from));
        }
    }

    @Test
    void writesHeapSegmentsOfFloats() {
        float[] floats = new float[40_000];
        Arrays.fill(floats, 0.25f);
        try (DraftCopy draftCopy = copies.draft(new FileId(1, 1))) {
            draftCopy.write(MemorySegment.ofArray(floats));
            var into = ByteBuffer.allocateDirect(4 * floats.length);
            copies.read(finish(draftCopy, new FileId(1, 1)), 0, into);
            assertThat(MemorySegment.ofBuffer(into.flip()).toArray(ValueLayout.JAVA_FLOAT_UNALIGNED))
                    .isEqualTo(floats);
        }
    }

    @Test
    void aFlippedBitFailsItsChunkAndNoOther() {
        FileRef file = write(1, randomBytes(3 * CHUNK_BYTES));
        disk.flipBit(file.toString(), CHUNK_BYTES + 5);

        var into = ByteBuffer.allocate(1);
        assertThat(copies.read(file, 2 * CHUNK_BYTES - 1, into)).isFalse();
        assertThat(into.position()).isZero();
        assertThat(copies.has(file)).isFalse();
        assertThat(copies.read(file, 2 * CHUNK_BYTES, into)).isTrue();
    }

    @Test
    void refusesTheIntactBytesOfAnotherFile() {
        FileRef file = write(1, randomBytes(100));
        disk.overwrite(file.toString(), disk.contents(write(2, randomBytes(100)).toString()));
        assertThat(copies.read(file, 0, ByteBuffer.allocate(100))).isFalse();
    }

    @Test
    void refusesACopyThatWasCutShort() {
        FileRef file = write(1, randomBytes(100));
        disk.overwrite(file.toString(), Arrays.copyOf(disk.contents(file.toString()), 104));
        assertThat(copies.read(file, 0, ByteBuffer.allocate(1))).isFalse();
    }

    @Test
    void keepsInstalledCopiesAndNoDraftsThroughAPowerLoss() {
        copies.draft(new FileId(1, 9)).write(ByteBuffer.allocate(CHUNK_BYTES));
        FileRef file = write(1, randomBytes(100));
        disk.losePower();

        assertThat(new LocalCopies(disk.mount(), "alpha").read(file, 0, ByteBuffer.allocate(100)))
                .isTrue();
        assertThat(disk.names()).containsExactly(file.toString());
    }

    @Test
    void neverSyncsTwice() {
        DraftCopy draftCopy = copies.draft(new FileId(1, 1));
        draftCopy.seal();
        disk.failNextSync = true;
        assertThatThrownBy(draftCopy::sync).hasMessage("The disk of machine alpha failed: Input/output error");
        assertThatThrownBy(draftCopy::sync).isInstanceOf(IllegalStateException.class);
        assertThat(disk.names()).isEmpty();
    }

    /** The mended copy may have been pieced together from the old one, which it has replaced. */
    @Test
    void aMendedCopyWhoseNameCannotBeSyncedCanStillBeRead() {
        byte[] bytes = randomBytes(100);
        FileRef file = write(1, bytes);
        disk.flipBit(file.toString(), 5);
        assertThat(copies.read(file, 0, ByteBuffer.allocate(100))).isFalse();

        disk.failNextSyncOfNames = true;
        assertThatThrownBy(() -> write(1, bytes)).hasMessageContaining("Input/output error");

        assertThat(copies.has(file)).isFalse();
        assertThat(copies.read(file, 0, ByteBuffer.allocate(100))).isTrue();
    }

    @Test
    void stopsAtTheReserveAndLeavesNothingBehind() {
        disk.full = true;
        assertThatThrownBy(() -> write(1, randomBytes(100))).hasMessage("The disk of machine alpha is full");
        assertThat(disk.names()).isEmpty();
    }

    private FileRef write(long serial, byte[] bytes) {
        var id = new FileId(1, serial);
        try (DraftCopy draftCopy = copies.draft(id);
                Arena arena = Arena.ofConfined()) {
            MemorySegment offHeap = arena.allocateFrom(ValueLayout.JAVA_BYTE, bytes);
            for (int offset = 0; offset < bytes.length; ) {
                int length = Math.min(bytes.length - offset, 1 + random.nextInt(1 << random.nextInt(19)));
                switch (random.nextInt(3)) {
                    case 0 -> draftCopy.write(ByteBuffer.wrap(bytes, offset, length));
                    case 1 -> draftCopy.write(MemorySegment.ofArray(bytes).asSlice(offset, length));
                    default -> draftCopy.write(offHeap.asSlice(offset, length));
                }
                offset += length;
            }
            return finish(draftCopy, id);
        }
    }

    private static FileRef finish(DraftCopy draftCopy, FileId id) {
        var file = new FileRef(id, 7, draftCopy.size(), draftCopy.seal(), false);
        draftCopy.sync();
        draftCopy.install(file);
        return file;
    }

    private int nearABoundary(int size) {
        return Math.clamp(random.nextInt(size / CHUNK_BYTES + 2) * CHUNK_BYTES + random.nextInt(-1, 2), 0, size);
    }

    private byte[] randomBytes(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return bytes;
    }
}
