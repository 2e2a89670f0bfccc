package dev.weft.executor.memory;

import dev.weft.executor.ScratchException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Bytes in a mapped file, which the operating system may write out and read back at any moment. So each use copies the
 * units that it touches, and checks the copy. The checksums stay on the heap, because a lost write would otherwise take
 * a checksum back in time together with its bytes.
 */
final class PagedBytes implements RandomAccessBytes {
    private final MemorySegment mapped;
    private final int unitBytes;
    private final int[] checksums;

    /** @param mapped holds zeros, in a whole number of units */
    PagedBytes(MemorySegment mapped, int unitBytes) {
        this.mapped = mapped;
        this.unitBytes = unitBytes;
        this.checksums = new int[Math.toIntExact(mapped.byteSize() / unitBytes)];
        expectZeros();
    }

    @Override
    public long size() {
        return mapped.byteSize();
    }

    @Override
    public MemorySegment read(long offset, long length) {
        int first = (int) (offset / unitBytes);
        int end = (int) Math.ceilDiv(offset + length, unitBytes);
        return MemorySegment.ofArray(checkedCopy(first, end - first)).asSlice(offset % unitBytes, length);
    }

    /** Threads may write different bytes at once, even of one unit. */
    @Override
    public synchronized void write(long offset, MemorySegment from) {
        for (long done = 0; done < from.byteSize(); ) {
            int unit = (int) ((offset + done) / unitBytes);
            long within = (offset + done) % unitBytes;
            long length = Math.min(unitBytes - within, from.byteSize() - done);
            // The rest of the unit is checked first, or the new checksum would vouch for its damage.
            byte[] contents = checkedCopy(unit, 1);
            MemorySegment.copy(from, done, MemorySegment.ofArray(contents), within, length);
            checksums[unit] = checksum(contents, 0);
            MemorySegment.copy(from, done, mapped, offset + done, length);
            done += length;
        }
    }

    @Override
    public void clear() {
        mapped.fill((byte) 0);
        expectZeros();
    }

    private void expectZeros() {
        Arrays.fill(checksums, checksum(new byte[unitBytes], 0));
    }

    private byte[] checkedCopy(int firstUnit, int units) {
        byte[] copy = new byte[Math.multiplyExact(units, unitBytes)];
        MemorySegment.copy(mapped, (long) firstUnit * unitBytes, MemorySegment.ofArray(copy), 0, copy.length);
        for (int unit = 0; unit < units; unit++) {
            if (checksum(copy, unit * unitBytes) != checksums[firstUnit + unit]) {
                throw new ScratchException("a page came back damaged", null);
            }
        }
        return copy;
    }

    private int checksum(byte[] bytes, int from) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, from, unitBytes);
        return (int) checksum.getValue();
    }
}
