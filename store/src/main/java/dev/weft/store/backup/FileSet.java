package dev.weft.store.backup;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** References in the order of their arrival, at most one for each id. It takes about 50 bytes for each, since a backup may have millions. */
public final class FileSet {
    private static final int WORDS = 4;
    private static final int FILES_PER_PAGE = 1 << 10;

    private final List<long[]> pages = new ArrayList<>();

    /** A hash table of positions, each plus one. */
    private int[] slots = new int[16];

    private int size;

    /** Returns whether the file is new here. */
    public boolean add(FileRef file) {
        int slot = slotOf(file.id());
        if (slots[slot] != 0) {
            return false;
        }
        if (size % FILES_PER_PAGE == 0) {
            pages.add(new long[WORDS * FILES_PER_PAGE]);
        }
        LongBuffer.wrap(pages.getLast(), WORDS * (size % FILES_PER_PAGE), WORDS)
                .put(file.id().lease())
                .put(file.id().serial())
                .put(file.manifest() ? ~file.size() : file.size())
                .put(((long) file.group() << Integer.SIZE) | Integer.toUnsignedLong(file.checksum()));
        slots[slot] = ++size;
        if (2 * size > slots.length) {
            slots = new int[2 * slots.length];
            for (int position = 0; position < size; position++) {
                slots[slotOf(get(position).id())] = position + 1;
            }
        }
        return true;
    }

    public boolean contains(FileRef file) {
        return positionOf(file) >= 0;
    }

    /** The position of the file with this one's id, or -1. */
    public int positionOf(FileRef file) {
        return slots[slotOf(file.id())] - 1;
    }

    public FileRef get(int position) {
        long[] page = pages.get(Objects.checkIndex(position, size) / FILES_PER_PAGE);
        int at = WORDS * (position % FILES_PER_PAGE);
        long bytes = page[at + 2];
        return new FileRef(
                new FileId(page[at], page[at + 1]),
                (int) (page[at + 3] >> Integer.SIZE),
                bytes < 0 ? ~bytes : bytes,
                (int) page[at + 3],
                bytes < 0);
    }

    public Stream<FileRef> stream() {
        return IntStream.range(0, size).mapToObj(this::get);
    }

    public FileSet where(Predicate<FileRef> wanted) {
        var some = new FileSet();
        stream().filter(wanted).forEach(some::add);
        return some;
    }

    public int size() {
        return size;
    }

    public long bytes() {
        return stream().mapToLong(FileRef::size).sum();
    }

    private int slotOf(FileId id) {
        int slot = Long.hashCode((id.serial() + 31 * id.lease()) * 0x9E3779B97F4A7C15L) & (slots.length - 1);
        while (slots[slot] != 0 && !get(slots[slot] - 1).id().equals(id)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
