package dev.weft.sql.lake.iceberg;

import com.google.common.primitives.Longs;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Optional;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DatumReader;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;

/** Keeps a file of Avro that lacks its end from passing for one with fewer records. The engine's agent finds this class by its name. */
public final class ShortFileMends {
    /** No writer of Avro begins another block before this many bytes, unless it is told to. */
    private static final int FULL_BLOCK_BYTES = 16_000;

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
     * Nothing records a list's length, so one that ends between two blocks is known only by its snapshot's counts. Writers get those
     * wrong now and then, so they count against a list only if another block could have followed.
     */
    private static void checkList(Snapshot snapshot, List<?> manifests, FileIO io) {
        String list = snapshot.manifestListLocation();
        if (list != null
                && (lacksFiles(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP, manifests, ManifestContent.DATA)
                        || lacksFiles(
                                snapshot, SnapshotSummary.TOTAL_DELETE_FILES_PROP, manifests, ManifestContent.DELETES))
                && couldGoOn(io.newInputFile(list))) {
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
        return files
                < Optional.ofNullable(snapshot.summary())
                        .map(summary -> summary.get(total))
                        .map(Longs::tryParse)
                        .orElse(0L);
    }

    private static boolean couldGoOn(InputFile list) {
        try (InputStream bytes = list.newStream();
                var blocks = new DataFileStream<>(bytes, new GenericDatumReader<>())) {
            int last = FULL_BLOCK_BYTES;
            while (blocks.hasNext()) {
                last = blocks.nextBlock().remaining();
            }
            return last >= FULL_BLOCK_BYTES;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + list.location(), e);
        }
    }
}
