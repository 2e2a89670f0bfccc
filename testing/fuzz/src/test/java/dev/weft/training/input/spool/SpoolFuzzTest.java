package dev.weft.training.input.spool;

import dev.weft.cluster.base.Json;
import dev.weft.executor.memory.RandomAccessBytes;
import dev.weft.fuzz.Fuzzer;
import dev.weft.fuzz.OneFileStore;
import dev.weft.language.Operator.BatchPart;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.ByteSink;
import dev.weft.training.input.scan.ExampleFormat;
import dev.weft.training.input.scan.KeyCounts;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SpoolPiece;
import dev.weft.training.input.scan.SpoolRecords;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's checksums stand before these readers, so any exception will do, but no hang and no great allocation. */
final class SpoolFuzzTest {
    private static final int ROWS = 5;
    private static final BatchShape SHAPE = new BatchShape(
            2,
            new ExampleFormat(
                    true,
                    false,
                    List.of(
                            new ExampleFormat.Field(
                                    ExampleFormat.Form.FLOATS,
                                    2,
                                    Optional.empty(),
                                    Optional.empty(),
                                    Optional.empty(),
                                    0,
                                    0),
                            new ExampleFormat.Field(
                                    ExampleFormat.Form.ONE_HOT,
                                    3,
                                    Optional.empty(),
                                    Optional.empty(),
                                    Optional.empty(),
                                    0,
                                    0),
                            new ExampleFormat.Field(
                                    ExampleFormat.Form.SPARSE,
                                    9,
                                    Optional.empty(),
                                    Optional.empty(),
                                    Optional.empty(),
                                    0,
                                    0)),
                    List.of()),
            List.of(1.0, 2.0),
            List.of(1.0, 2.0),
            List.of(),
            1.5,
            Portions.WHOLE_ROWS,
            Blend.uniform(ROWS, ROWS));

    @Test
    void records() throws Exception {
        Matrix into = Matrix.zeros(1, SHAPE.examples().width());
        Fuzzer.of("spooled records", List.of(sound().array()))
                .refusingWith(List.of(RuntimeException.class))
                .run(input -> {
                    SpoolRecords records = new SpoolRecords(
                            new RandomAccessBytes.InMemory(MemorySegment.ofArray(input)), input.length);
                    for (int record : records.sortedByContent(ROWS)) {
                        copy(records, record, into);
                    }
                });
    }

    @Test
    void indexes(@TempDir Path directory) throws Exception {
        try (var stored = OneFileStore.of(directory, sound())) {
            var piece = new SpoolPiece(
                    stored.file(),
                    new long[] {0, stored.file().size(), stored.file().size()});
            var sound = new SpoolIndex(
                    SpoolIndex.FORMAT,
                    SourceScan.Payload.EXAMPLE,
                    SHAPE,
                    List.of(new SpoolIndex.Part(
                            new Window(new Shuffle(7, 1), new SegmentRange(0, 2)), 0, new long[] {0, ROWS, ROWS})),
                    new Coverage(0, Coverage.ENDLESS),
                    ROWS,
                    List.of(piece),
                    Optional.empty());
            Matrix into = Matrix.zeros(1, SHAPE.examples().width());
            Fuzzer.of("spool indexes", List.of(Json.toBytes(sound)))
                    .refusingWith(List.of(RuntimeException.class))
                    .run(input -> {
                        SpoolIndex index = Json.read(input, SpoolIndex.class);
                        SpoolIndex.Stretch stretch =
                                index.stretchAt(0, index.shape().start(index.firstIteration()));
                        // A reference to another file would only make the store look for it.
                        if (index.pieces().stream().map(SpoolPiece::file).allMatch(stored.file()::equals)) {
                            try (Segment segment = Segment.load(
                                    stored.store(), directory, index, stretch, KeyCounts.empty(List.of()))) {
                                Arrays.stream(segment.order(stretch))
                                        .forEach(record -> copy(segment.records(), record, into));
                            }
                        }
                    });
        }
    }

    private static void copy(SpoolRecords records, int record, Matrix into) {
        for (BatchPart part : BatchPart.values()) {
            SHAPE.filler(part, Span.of(into.cols()), 7, into).fill(0, records.open(record), 0);
        }
    }

    /** Three single rows, and one that is there twice. */
    private static ByteBuffer sound() {
        var records = new ByteSink();
        for (int record = 0; record < 4; record++) {
            var example = new ByteSink();
            example.putVarint(record % 2);
            example.putFloats(new float[] {0.5f, record});
            List.of(record % 3, 2, 2, 7).forEach(example::putVarint);
            example.putFloat(-1);
            SpoolPiece.writeHeader(record, record == 3 ? 2 : 1, example.size(), records);
            records.put(Arrays.copyOf(example.contents().array(), example.size()));
        }
        return ByteBuffer.allocate(records.size()).put(records.contents()).flip();
    }
}
