package dev.weft.trainer.exec.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.rpc.Sessions;
import dev.weft.fuzz.Fuzzer;
import dev.weft.fuzz.Pipe;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.wire.Wire;
import dev.weft.trainer.exec.flow.Message;
import dev.weft.trainer.exec.memory.OutOfBudgetException;
import dev.weft.trainer.exec.memory.Pool;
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
        Pool pool = new Pool(1 << 20, scratch);
        Pipe sound = new Pipe();
        Link.greet(Sessions.over(sound), new Link.Greeting("job 7, epoch 2", 1));
        Link sender = new Link(Sessions.over(sound), NODES);
        for (List<Integer> onward : List.of(List.<Integer>of(), List.of(3, 0))) {
            Pool.Block block = pool.allocate(24);
            sender.writeSignOfLife();
            sender.write(new Link.Envelope(
                    new Message(
                            5, 2, 128, block, 24, Link.checksum(block.memory().asSlice(0, 24))),
                    onward));
        }
        pool.leave();
        Fuzzer.of("block links", List.of(sound.written()))
                .refusingWith(List.of(IOException.class, OutOfBudgetException.class))
                .run(input -> {
                    Pool budget = new Pool(1 << 20, scratch);
                    try {
                        Pipe pipe = new Pipe(input);
                        Link.readGreeting(Sessions.over(pipe));
                        Link link = new Link(Sessions.over(pipe), NODES);
                        while (!pipe.isDrained()) {
                            assertThat(link.read(budget).onward()).allMatch(node -> node >= 0 && node < NODES);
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
                        Wire.decode(arena.allocateFrom(ValueLayout.JAVA_BYTE, input), out);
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
        MemorySegment room = Arena.ofAuto().allocate(Wire.maxBytes(ROWS, COLS), Matrix.ALIGNMENT);
        return Stream.of(Wire.Effort.values())
                .map(effort ->
                        room.asSlice(0, Wire.encode(matrix, null, effort, room)).toArray(ValueLayout.JAVA_BYTE))
                .toList();
    }
}
