package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.rpc.Sessions;
import dev.weft.executor.CriticalPath;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.OutOfBudgetException;
import dev.weft.fuzz.Pipe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DamagedMessagesTest {
    private static final int NODES = 4;
    private static final int LENGTH = 24;

    @TempDir
    Path scratch;

    /** A sound block under a damaged header would go to the wrong operation. */
    @Test
    void noFlippedBitGoesUnnoticed() throws IOException {
        MemoryPool pool = new MemoryPool(1 << 20, scratch);
        MemoryPool.Block block = pool.allocate(LENGTH);
        int checksum = LinkProtocol.checksum(block.memory().asSlice(0, LENGTH));
        Pipe pipe = new Pipe();
        new LinkProtocol(Sessions.over(pipe), NODES)
                .write(new LinkProtocol.Envelope(
                        new BlockMessage(5, 2, 128, block, LENGTH, checksum, 7, CriticalPath.startingAt(0)),
                        List.of(3, 0)));
        pool.leave();

        assertThat(checksumOfMessageIn(pipe.written())).isEqualTo(checksum);
        for (int bit = 0; bit < pipe.written().length * Byte.SIZE; bit++) {
            byte[] damaged = pipe.written().clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThatThrownBy(() -> checksumOfMessageIn(damaged), "bit %d", bit)
                    .isInstanceOfAny(IOException.class, OutOfBudgetException.class);
        }
    }

    private int checksumOfMessageIn(byte[] bytes) throws IOException {
        MemoryPool pool = new MemoryPool(1 << 20, scratch);
        try {
            return new LinkProtocol(Sessions.over(new Pipe(bytes)), NODES)
                    .read(pool)
                    .message()
                    .checksum();
        } finally {
            pool.leave();
        }
    }
}
