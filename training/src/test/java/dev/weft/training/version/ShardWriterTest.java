package dev.weft.training.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.executor.FrozenRows;
import dev.weft.language.ExtraInputs;
import dev.weft.language.KeyBuckets;
import dev.weft.language.KeyedTable;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.encoding.KeyEncoder;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Versions of a keyed table, written by ever different numbers of nodes, against a plain map. */
final class ShardWriterTest {
    private static final KeyedTable TABLE = ProgramCompiler.bind(
                    "v[0] AS (zero_blocks(key_space, 3)), f[i:1...] AS (matmul(keys[i][1], v[0])) PREDICT f[i]",
                    new Signature(
                            4,
                            1,
                            0,
                            7,
                            Map.of(),
                            new ExtraInputs(List.of(new ExtraInputs.Keys(Optional.empty(), 0)), List.of())))
            .keyedTables()
            .getFirst();

    private final List<AutoCloseable> started = new ArrayList<>();
    private final SortedMap<Long, Float> expected = new TreeMap<>();
    private final Random random = new Random(1);
    private Store store;
    private Lease lease;
    private Path directory;

    @BeforeEach
    void start(@TempDir Path folder) {
        directory = folder;
        MemoryCluster cluster = new MemoryCluster();
        for (int index = 0; index < 3; index++) {
            ClusterNode node = cluster.addNode();
            store = StoreNode.start(node, directory.resolve("node-" + index));
            started.addAll(List.of(node, store));
        }
        lease = store.openLease("test").lease();
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : started.reversed()) {
            each.close();
        }
    }

    @Test
    void everyVersionHasTheLatestRowOfEachKeyHoweverTheKeysAreDivided() {
        VersionManifest version = VersionManifest.of(List.of(), LossHistory.EMPTY);
        for (int owners : List.of(1, 3, 2, 5, 1)) {
            List<ShardWriter> writers = resume(version, owners);
            for (int changes : List.of(3000 / owners, 0, 40, 300, 1)) {
                List<ShardWriter.Written> written = write(writers, random.longs(changes, 0, 5000));
                version = manifestOf(written);
                CoverageCheck.checkKeyed(List.of(TABLE), version);
                assertThat(rowsOf(version)).containsExactlyElementsOf(expected.entrySet());
                assertThat(written.stream()
                                .mapToLong(ShardWriter.Written::fingerprint)
                                .sum())
                        .isEqualTo(fingerprintAtOnce());
            }
        }
    }

    @Test
    void commitsWriteNothingForKeysThatWereNotMetAndLeaveFewRuns() {
        List<ShardWriter> writers = List.of(new ShardWriter(store, TABLE, KeyBuckets.ALL));
        StoredRun large = manifestOf(write(writers, LongStream.range(0, 50_000)))
                .shards()
                .getFirst()
                .runs()
                .getFirst();
        long rowsWritten = 0;
        for (int commit = 0; commit < 64; commit++) {
            List<StoredRun> runs = write(writers, random.longs(100, 0, 50_000))
                    .getFirst()
                    .shard()
                    .runs();
            rowsWritten += runs.getFirst().rows();
            assertThat(runs).hasSizeLessThanOrEqualTo(7).endsWith(large);
        }
        assertThat(rowsWritten).isLessThan(6 * 64 * 100);
    }

    @Test
    void openCursorsHoldNextToNoNativeMemory() {
        List<ShardWriter> writers = List.of(new ShardWriter(store, TABLE, KeyBuckets.ALL));
        StoredShard shard =
                write(writers, LongStream.range(0, 50_000)).getFirst().shard();
        long before = directBytes();

        List<RowCursor> cursors = Stream.generate(() -> shard.rows(store, KeyBuckets.ALL))
                .limit(100)
                .toList();

        assertThat(cursors).allMatch(RowCursor::next);
        assertThat(directBytes() - before).isLessThan(5 << 20);
        assertThat(cursors).allMatch(cursor -> cursor.key() == expected.firstKey());
    }

    private static long directBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }

    @Test
    void aRunThatIsLeftOnOneMachineIsWrittenAgain() throws IOException {
        List<ShardWriter> writers = List.of(new ShardWriter(store, TABLE, KeyBuckets.ALL));
        FileRef first =
                manifestOf(write(writers, LongStream.range(0, 1000))).runFiles().getFirst();
        for (int node = 0; node < 2; node++) {
            try (Stream<Path> files = Files.walk(directory.resolve("node-" + node))) {
                Files.delete(files.filter(file -> file.endsWith(first.toString()))
                        .findFirst()
                        .orElseThrow());
            }
        }
        List<ShardWriter.Written> written = write(writers, LongStream.of(5));
        assertThat(written.getFirst().copies()).isEqualTo(3);
        assertThat(manifestOf(written).runFiles()).hasSize(1).doesNotContain(first);
        assertThat(rowsOf(manifestOf(written))).containsExactlyElementsOf(expected.entrySet());
    }

    @Test
    void aVersionThatLacksAShardIsRefused() {
        List<ShardWriter.Written> written = write(resume(manifestOf(List.of()), 3), LongStream.range(0, 10));
        assertThatThrownBy(() -> CoverageCheck.checkKeyed(List.of(TABLE), manifestOf(written.subList(0, 2))))
                .hasMessageContaining("hole");
    }

    private List<ShardWriter> resume(VersionManifest version, int owners) {
        SortedMap<Long, Float> loaded = new TreeMap<>();
        List<ShardWriter> writers = IntStream.range(0, owners)
                .mapToObj(owner -> new ShardWriter(store, TABLE, KeyBuckets.share(owner, owners)))
                .toList();
        writers.forEach(writer -> writer.resume(
                version,
                (row, key) -> assertThat(loaded.put(key, row.get(0, 2))).isNull()));
        assertThat(loaded).isEqualTo(expected);
        return writers;
    }

    /** Gives the keys of some ids new values, and has each writer write its own. */
    private List<ShardWriter.Written> write(List<ShardWriter> writers, LongStream ids) {
        long[] keys = ids.map(KeyEncoder::keyOf).sorted().distinct().toArray();
        List<ShardWriter.Written> written = new ArrayList<>();
        for (ShardWriter writer : writers) {
            Span buckets = KeyBuckets.share(written.size(), writers.size());
            Span own = KeyBuckets.among(keys, buckets);
            long replaced = 0;
            for (int index = own.from(); index < own.to(); index++) {
                Float before = expected.put(keys[index], random.nextFloat());
                replaced += before == null ? 0 : KeyedTable.fingerprint(keys[index], row(before));
            }
            written.add(writer.write(
                    new Changed(TABLE, buckets, 0, Arrays.copyOfRange(keys, own.from(), own.to()), replaced, expected),
                    lease));
        }
        return written;
    }

    private long fingerprintAtOnce() {
        long[] keys = expected.keySet().stream().mapToLong(Long::longValue).toArray();
        return new ShardWriter(store, TABLE, KeyBuckets.ALL)
                .write(new Changed(TABLE, KeyBuckets.ALL, 0, keys, 0, expected), lease)
                .fingerprint();
    }

    private List<Map.Entry<Long, Float>> rowsOf(VersionManifest version) {
        List<Map.Entry<Long, Float>> rows = new ArrayList<>();
        for (StoredShard shard : version.shardsOf(TABLE)) {
            for (RowCursor cursor = shard.rows(store, shard.buckets()); cursor.next(); ) {
                rows.add(Map.entry(cursor.key(), cursor.row().get(0, 2)));
            }
        }
        return rows;
    }

    private static VersionManifest manifestOf(List<ShardWriter.Written> written) {
        return VersionManifest.of(
                List.of(), written.stream().map(ShardWriter.Written::shard).toList(), LossHistory.EMPTY);
    }

    private static Matrix row(float value) {
        Matrix row = Matrix.zeros(1, TABLE.width());
        row.set(0, 2, value);
        return row;
    }

    private record Changed(
            KeyedTable table,
            Span buckets,
            long storedKeys,
            long[] changedKeys,
            long replacedFingerprint,
            Map<Long, Float> values)
            implements FrozenRows {
        @Override
        public void read(Span among, Matrix into) {
            for (int row = 0; row < among.length(); row++) {
                into.set(row, 2, values.get(changedKeys[among.from() + row]));
            }
        }
    }
}
