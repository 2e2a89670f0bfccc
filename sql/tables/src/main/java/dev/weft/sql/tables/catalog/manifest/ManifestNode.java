package dev.weft.sql.tables.catalog.manifest;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import com.google.common.base.Enums;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import io.trino.spi.TrinoException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * One manifest of a table's tree, and its form on disk.
 *
 * @param distinct counts the distinct values of everything below; only a root has it
 */
record ManifestNode(List<ManifestEntry> entries, DistinctCounts distinct) {
    private static final int FORMAT = 2;
    private static final int FORMAT_WITHOUT_ORIGINS = 1;

    Manifest encode() {
        List<String> fields = entries.stream()
                .flatMap(entry -> entry.columns().keySet().stream())
                .distinct()
                .toList();
        ByteArrayOutputStream payload = new ByteArrayOutputStream();
        payload.write(FORMAT);
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (deflater;
                var out = new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(payload, deflater)))) {
            out.writeInt(fields.size());
            for (String field : fields) {
                out.writeUTF(field);
            }
            for (ManifestEntry entry : entries) {
                writeEntry(out, entry, fields);
                writeOrigin(out, entry);
            }
            out.writeInt(distinct.sketches().size());
            for (Map.Entry<String, byte[]> sketch : distinct.sketches().entrySet()) {
                out.writeUTF(sketch.getKey());
                out.writeInt(sketch.getValue().length);
                out.write(sketch.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Manifest(entries.stream().map(ManifestEntry::ref).toList(), payload.toByteArray());
    }

    static ManifestNode decode(Manifest manifest) {
        ByteArrayInputStream payload = new ByteArrayInputStream(manifest.payload());
        int format = payload.read();
        if (format != FORMAT && format != FORMAT_WITHOUT_ORIGINS) {
            throw new TrinoException(NOT_SUPPORTED, "This table was written by a newer version of Weft");
        }
        try (var packed = new InflaterInputStream(payload)) {
            ByteBuffer bytes = ByteBuffer.wrap(packed.readAllBytes());
            var in = new DataInputStream(new ByteBufferBackedInputStream(bytes));
            Map<String, Integer> fields = new HashMap<>();
            for (int left = in.readInt(); left > 0; left--) {
                fields.put(in.readUTF(), fields.size());
            }
            List<ManifestEntry> entries = new ArrayList<>();
            for (FileRef child : manifest.children()) {
                ManifestEntry entry = readEntry(bytes, child, fields);
                entries.add(format == FORMAT ? withOrigin(in, entry) : entry);
            }
            Map<String, byte[]> sketches = new HashMap<>();
            for (int left = in.readInt(); left > 0; left--) {
                sketches.put(in.readUTF(), in.readNBytes(in.readInt()));
            }
            return new ManifestNode(List.copyOf(entries), new DistinctCounts(sketches));
        } catch (IOException | BufferUnderflowException e) {
            throw new UncheckedIOException("A table's manifest is malformed", new IOException(e));
        }
    }

    /** Roughly how much heap the decoded manifest takes. */
    int heapBytes() {
        return 1024 * distinct.sketches().size()
                + entries.stream().mapToInt(ManifestEntry::heapBytes).sum();
    }

    private static void writeEntry(DataOutputStream out, ManifestEntry entry, List<String> fields) throws IOException {
        out.writeLong(entry.tree().files());
        out.writeLong(entry.tree().rows());
        out.writeLong(entry.tree().bytes());
        out.writeInt(entry.firstBucket());
        out.writeInt(entry.lastBucket());
        PackedColumns.write(out, entry.columns(), fields);
    }

    private static ManifestEntry readEntry(ByteBuffer in, FileRef ref, Map<String, Integer> fields) {
        Subtree tree = new Subtree(ref, in.getLong(), in.getLong(), in.getLong());
        return new ManifestEntry(tree, in.getInt(), in.getInt(), new PackedColumns(in, fields));
    }

    private static void writeOrigin(DataOutputStream out, ManifestEntry entry) throws IOException {
        out.writeLong(entry.unfinished());
        out.writeUTF(entry.origin().kind().name());
        out.writeLong(entry.origin().version());
        out.writeLong(entry.origin().lease());
        out.writeLong(entry.origin().partition());
        out.writeInt(entry.origin().writes());
    }

    private static ManifestEntry withOrigin(DataInputStream in, ManifestEntry entry) throws IOException {
        long unfinished = in.readLong();
        FileOrigin.Kind kind = Enums.getIfPresent(FileOrigin.Kind.class, in.readUTF())
                .toJavaUtil()
                .orElseThrow(() -> new IOException("Unknown kind of file"));
        var origin = new FileOrigin(kind, in.readLong(), in.readLong(), in.readLong(), in.readInt());
        return new ManifestEntry(
                entry.tree(), entry.firstBucket(), entry.lastBucket(), entry.columns(), unfinished, origin);
    }
}
