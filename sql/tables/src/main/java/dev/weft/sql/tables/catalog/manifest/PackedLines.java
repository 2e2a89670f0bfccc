package dev.weft.sql.tables.catalog.manifest;

import com.google.common.collect.Maps;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.weft.sql.tables.catalog.manifest.DeletionLayer.Line;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The lines of a layer in one array, at about 90 bytes each. One is decoded each time that it is asked for. */
final class PackedLines {
    private static final int FILE_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;
    private static final int INLINE = -1;

    private final byte[] bytes;

    /** Where each line starts, in the order of their files' serials, with which they begin. */
    private final int[] starts;

    private final List<FileRef> packs;

    PackedLines(Map<FileRef, Line> lines) {
        Map<FileRef, Integer> packNumbers = new LinkedHashMap<>();
        var written = new ByteArrayOutputStream();
        ByteArrayDataOutput out = ByteStreams.newDataOutput(written);
        var offsets = new IntArrayList();
        lines.forEach((file, line) -> {
            offsets.add(written.size());
            out.writeLong(file.id().serial());
            out.writeLong(file.id().lease());
            out.writeInt(file.group());
            out.writeLong(file.size());
            out.writeInt(file.checksum());
            write(out, line, packNumbers);
        });
        bytes = written.toByteArray();
        packs = List.copyOf(packNumbers.keySet());
        starts = offsets.toIntArray();
        IntArrays.quickSort(starts, (left, right) -> Long.compare(serialAt(left), serialAt(right)));
    }

    private static void write(ByteArrayDataOutput out, Line line, Map<FileRef, Integer> packNumbers) {
        out.writeLong(line.stored());
        out.writeLong(line.since());
        out.writeLong(line.rows().count());
        out.writeInt(line.rows().bitmaps().size());
        for (Blob blob : line.rows().bitmaps()) {
            if (blob.pack().isPresent()) {
                out.writeInt(packNumbers.computeIfAbsent(blob.pack().get(), _ -> packNumbers.size()));
                out.writeLong(blob.offset());
                out.writeInt(blob.length());
            } else {
                byte[] bitmap = blob.decoded();
                out.writeInt(INLINE);
                out.writeInt(bitmap.length);
                out.write(bitmap);
            }
        }
    }

    Map<FileRef, Line> asMap() {
        return Maps.asMap(new Files(), file -> lineAt(starts[indexOf(file)]));
    }

    List<FileRef> packs() {
        return packs;
    }

    int heapBytes() {
        return 256 + bytes.length + Integer.BYTES * starts.length;
    }

    private int indexOf(FileRef file) {
        long serial = file.id().serial();
        int low = 0;
        for (int high = starts.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (serialAt(starts[middle]) < serial) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (int index = low; index < starts.length && serialAt(starts[index]) == serial; index++) {
            if (fileAt(starts[index]).equals(file)) {
                return index;
            }
        }
        return -1;
    }

    private long serialAt(int start) {
        return ByteBuffer.wrap(bytes).getLong(start);
    }

    private FileRef fileAt(int start) {
        ByteBuffer in = ByteBuffer.wrap(bytes).position(start);
        long serial = in.getLong();
        return new FileRef(new FileId(in.getLong(), serial), in.getInt(), in.getLong(), in.getInt(), false);
    }

    private Line lineAt(int start) {
        ByteBuffer in = ByteBuffer.wrap(bytes).position(start + FILE_BYTES);
        long stored = in.getLong();
        long since = in.getLong();
        long count = in.getLong();
        var bitmaps = new Blob[in.getInt()];
        Arrays.setAll(bitmaps, _ -> readBlob(in));
        return new Line(new DeletedRows(count, List.of(bitmaps)), stored, since);
    }

    private Blob readBlob(ByteBuffer in) {
        int pack = in.getInt();
        if (pack != INLINE) {
            return new Blob(Optional.empty(), Optional.of(packs.get(pack)), in.getLong(), in.getInt());
        }
        var bitmap = new byte[in.getInt()];
        in.get(bitmap);
        return Blob.of(bitmap);
    }

    private final class Files extends AbstractSet<FileRef> {
        @Override
        public boolean contains(Object other) {
            return other instanceof FileRef file && indexOf(file) >= 0;
        }

        @Override
        public Iterator<FileRef> iterator() {
            return Arrays.stream(starts).mapToObj(PackedLines.this::fileAt).iterator();
        }

        @Override
        public int size() {
            return starts.length;
        }
    }
}
