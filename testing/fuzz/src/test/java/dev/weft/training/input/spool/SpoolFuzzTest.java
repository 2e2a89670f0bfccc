package dev.weft.training.input.spool;

import dev.weft.cluster.base.Json;
import dev.weft.fuzz.Fuzzer;
import dev.weft.fuzz.OneFileStore;
import dev.weft.language.Operator.BatchPart;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.scan.SpoolPiece;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's checksums stand before these readers, so any exception will do, but no hang and no great allocation. */
final class SpoolFuzzTest {
    private static final int ROWS = 5;
    private static final BatchShape SHAPE = new BatchShape(2, 3, List.of(1.0, 2.0));

    @Test
    void records() throws Exception {
        Matrix into = Matrix.zeros(1, SHAPE.featureWidth());
        Fuzzer.of("spooled records", List.of(sound().array()))
                .refusingWith(List.of(RuntimeException.class))
                .run(input -> {
                    SpoolRecords records = new SpoolRecords(MemorySegment.ofArray(input));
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
                    SHAPE,
                    new Shuffle(7, 1, 64),
                    new SegmentRange(0, 2),
                    ROWS,
                    new long[] {0, ROWS, ROWS},
                    List.of(piece));
            Matrix into = Matrix.zeros(1, SHAPE.featureWidth());
            Fuzzer.of("spool indexes", List.of(Json.toBytes(sound)))
                    .refusingWith(List.of(RuntimeException.class))
                    .run(input -> {
                        SpoolIndex index = Json.read(input, SpoolIndex.class);
                        SpoolIndex.Stretch stretch =
                                index.stretchAt(index.shape().start(index.firstIteration()));
                        // A reference to another file would only make the store look for it.
                        if (index.pieces().stream().map(SpoolPiece::file).allMatch(stored.file()::equals)) {
                            try (Segment segment = Segment.load(stored.store(), directory, index, stretch.slot())) {
                                Arrays.stream(segment.order(stretch))
                                        .forEach(record -> copy(segment.records(), record, into));
                            }
                        }
                    });
        }
    }

    private static void copy(SpoolRecords records, int record, Matrix into) {
        for (BatchPart part : BatchPart.values()) {
            SHAPE.copy(records.memory(), SpoolRecords.payloadOffset(record), part, Span.of(into.cols()), into, 0);
        }
    }

    /** Three single rows, and one that is there twice. */
    private static ByteBuffer sound() {
        ByteBuffer bytes = ByteBuffer.allocate(4 * 32).order(ByteOrder.LITTLE_ENDIAN);
        for (int record = 0; record < 4; record++) {
            bytes.putLong(record).putInt(record == 3 ? 2 : 0).putInt(16);
            bytes.putFloat(0.5f).putFloat(-1).putFloat(record).putFloat(record % 2);
        }
        return bytes.flip();
    }
}
