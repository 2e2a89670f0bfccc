package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.rpc.Sessions;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.OutOfBudgetException;
import dev.weft.fuzz.Fuzzer;
import dev.weft.fuzz.Pipe;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.wire.MatrixCodec;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BlocksFuzzTest {
    private static final int NODES = 4;
    private static final int ROWS = 5;
    private static final int COLS = 71;
    private static final int MARGIN = 32;
    private static final float UNTOUCHED = 12345;

    @Test
    void links(@TempDir Path scratch) throws Exception {
        MemoryPool pool = new MemoryPool(1 << 20, scratch);
        Pipe sound = new Pipe();
        LinkProtocol.greet(Sessions.over(sound), new LinkProtocol.Greeting("job 7, attempt 2", 1));
        LinkProtocol sender = new LinkProtocol(Sessions.over(sound), NODES);
        for (List<Integer> onward : List.of(List.<Integer>of(), List.of(3, 0))) {
            MemoryPool.Block block = pool.allocate(24);
            sender.writeSignOfLife();
            sender.write(new LinkProtocol.Envelope(
                    new BlockMessage(
                            5,
                            2,
                            128,
                            block,
                            24,
                            LinkProtocol.checksum(block.memory().asSlice(0, 24)),
                            7,
                            CriticalPath.startingAt(0)),
                    onward));
        }
        pool.leave();
        Fuzzer.of("block links", List.of(sound.written()))
                .refusingWith(List.of(IOException.class, OutOfBudgetException.class))
                .run(input -> {
                    MemoryPool budget = new MemoryPool(1 << 20, scratch);
                    try {
                        Pipe pipe = new Pipe(input);
                        LinkProtocol.readGreeting(Sessions.over(pipe));
                        LinkProtocol linkProtocol = new LinkProtocol(Sessions.over(pipe), NODES);
                        while (!pipe.isDrained()) {
                            assertThat(linkProtocol.read(budget).onward()).allMatch(node -> node >= 0 && node < NODES);
                        }
                    } finally {
                        budget.leave();
                    }
                });
    }

    /** The decoder uses raw addresses, so a stray write would throw nothing. It must leave a margin alone. */
    @Test
    void matrices() throws Exception {
        Matrix frame = Matrix.zeros(ROWS + 2, COLS + 2 * MARGIN);
        Matrix out = frame.window(new Rect(new Span(1, 1 + ROWS), new Span(MARGIN, MARGIN + COLS)));
        for (int row = 0; row < frame.rows(); row++) {
            for (int col = 0; col < frame.cols(); col++) {
                frame.set(row, col, UNTOUCHED);
            }
        }
        out.clear();
        byte[] blank = frame.data().toArray(ValueLayout.JAVA_BYTE);
        Fuzzer.of("encoded matrices", encodings())
                .refusingWith(List.of(IllegalArgumentException.class))
                .run(input -> {
                    try (Arena arena = Arena.ofConfined()) {
                        MatrixCodec.decode(arena.allocateFrom(ValueLayout.JAVA_BYTE, input), out);
                    } finally {
                        out.clear();
                        assertThat(frame.data().mismatch(MemorySegment.ofArray(blank)))
                                .isEqualTo(-1);
                    }
                });
    }

    private static List<byte[]> encodings() {
        Random random = new Random(1);
        Matrix matrix = Matrix.zeros(ROWS, COLS);
        for (int row = 1; row < ROWS; row++) {
            for (int col = 0; col < COLS; col++) {
                matrix.set(row, col, random.nextInt(row) > 0 ? 0 : (float) Math.pow(random.nextGaussian(), 7));
            }
        }
        MemorySegment room = Arena.ofAuto().allocate(MatrixCodec.maxBytes(ROWS, COLS), Matrix.ALIGNMENT);
        return Stream.of(MatrixCodec.Effort.values())
                .map(effort -> room.asSlice(0, MatrixCodec.encode(matrix, null, effort, room))
                        .toArray(ValueLayout.JAVA_BYTE))
                .toList();
    }
}
