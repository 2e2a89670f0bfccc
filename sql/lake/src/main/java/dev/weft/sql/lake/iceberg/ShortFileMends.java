package dev.weft.sql.lake.iceberg;

import com.google.common.primitives.Longs;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.util.ByteBuffers;

/** Keeps a file of Avro that lacks its end from passing for one with fewer records. The engine's agent finds this class by its name. */
public final class ShortFileMends {
    /** Avro's writers end a block with the record that fills it to one of these sizes: in Python and Rust, in C++, and in Java. */
    private static final List<Integer> FULL_BLOCK_BYTES = List.of(16_000, 16_384, 64_000);

    private ShortFileMends() {}

    @Fault(
            is = "A manifest, a list of manifests or a data file of Avro that lacks its end has fewer records",
            cure = "It is refused",
            test = "`DamagedTablesTest`")
    @Mend("/org/apache/iceberg/avro/AvroIterable.newFileReader")
    public static Object open(MethodHandle original, Object records) throws ReflectiveOperationException {
        return WholeAvroReader.open(
                (InputFile) PrivateFields.read(records, records.getClass(), "file"),
                (DatumReader<?>) PrivateFields.read(records, records.getClass(), "reader"));
    }

    @Fault.SameAs("ShortFileMends.open")
    @Mend("/org/apache/iceberg/ManifestFiles.newInputFile")
    public static Object findManifest(MethodHandle original, FileIO io, ManifestFile manifest) throws Throwable {
        return CountedManifest.of((InputFile) original.invoke(io, manifest), manifest);
    }

    @Fault.SameAs("ShortFileMends.open")
    @Mend("/org/apache/iceberg/BaseSnapshot.cacheManifests")
    public static void keepList(MethodHandle original, Object snapshot, FileIO io) throws Throwable {
        original.invoke(snapshot, io);
        checkList((Snapshot) snapshot, (List<?>) PrivateFields.read(snapshot, snapshot.getClass(), "allManifests"), io);
    }

    /** A search for orphans and an expiry read each list without keeping it. */
    @Fault.SameAs("ShortFileMends.open")
    @Mend("plugin/iceberg/IcebergUtil.loadAllManifestsFromManifestList")
    public static Object readList(MethodHandle original, Table table, String list) throws Throwable {
        var manifests = (List<?>) original.invoke(table, list);
        for (Snapshot snapshot : table.snapshots()) {
            if (list.equals(snapshot.manifestListLocation())) {
                checkList(snapshot, manifests, table.io());
            }
        }
        return manifests;
    }

    /**
     * Nothing records a list's length, so one that ends between two blocks is known only by its snapshot's counts. A wrong count of files
     * is handed on for ever, so a list must also lack manifests. If those were not counted, it must end where another block could follow.
     */
    private static void checkList(Snapshot snapshot, List<?> manifests, FileIO io) {
        String list = snapshot.manifestListLocation();
        if (list != null
                && (lacksFiles(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP, manifests, ManifestContent.DATA)
                        || lacksFiles(
                                snapshot, SnapshotSummary.TOTAL_DELETE_FILES_PROP, manifests, ManifestContent.DELETES))
                && manifestsCountedBy(snapshot)
                        .map(count -> manifests.size() < count)
                        .orElseGet(() -> couldGoOn(io.newInputFile(list)))) {
            throw WholeAvroReader.shortened(list);
        }
    }

    private static boolean lacksFiles(Snapshot snapshot, String total, List<?> manifests, ManifestContent content) {
        long files = 0;
        for (Object listed : manifests) {
            if (listed instanceof ManifestFile manifest && manifest.content() == content) {
                if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
                    return false;
                }
                files += (long) manifest.addedFilesCount() + manifest.existingFilesCount();
            }
        }
        return files < count(snapshot, total).orElse(0L);
    }

    private static Optional<Long> manifestsCountedBy(Snapshot snapshot) {
        return count(snapshot, SnapshotSummary.CREATED_MANIFESTS_COUNT)
                .flatMap(created ->
                        count(snapshot, SnapshotSummary.KEPT_MANIFESTS_COUNT).map(kept -> created + kept));
    }

    private static Optional<Long> count(Snapshot snapshot, String name) {
        return Optional.ofNullable(snapshot.summary())
                .map(summary -> summary.get(name))
                .map(Longs::tryParse);
    }

    static boolean couldGoOn(InputFile list) {
        var records = new GenericDatumReader<>();
        try (InputStream bytes = list.newStream();
                var blocks = new DataFileStream<>(bytes, records)) {
            boolean isFull = true;
            while (blocks.hasNext()) {
                long count = blocks.getBlockCount();
                isFull = isFull(ByteBuffers.toByteArray(blocks.nextBlock()), count, records);
            }
            return isFull;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + list.location(), e);
        }
    }

    private static boolean isFull(byte[] block, long count, DatumReader<Object> records) throws IOException {
        var rest = new ByteArrayInputStream(block);
        Decoder decoder = DecoderFactory.get().directBinaryDecoder(rest, null);
        for (long record = 1; record < count; record++) {
            records.read(null, decoder);
        }
        int beforeLast = block.length - rest.available();
        return FULL_BLOCK_BYTES.stream().anyMatch(full -> beforeLast < full && full <= block.length);
    }
}
