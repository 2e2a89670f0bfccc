package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.rpc.Sessions;
import dev.weft.executor.flow.BlockMessage;
import dev.weft.executor.memory.MemoryPool;
import dev.weft.executor.memory.OutOfBudgetException;
import dev.weft.fuzz.Pipe;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job waits out a damaged link, so no message that a node sends may look like one. */
final class LargeMessagesTest {
    @Test
    void theReceiverLooksForRoomForTheLargestMessageThatCanBeSent(@TempDir Path scratch) {
        byte[] header = ByteBuffer.allocate(128)
                .putInt(BlockMessage.checkedLength(BlockMessage.LENGTH_MAX))
                .array();
        MemoryPool pool = new MemoryPool(1 << 20, scratch);
        assertThatThrownBy(() -> new LinkProtocol(Sessions.over(new Pipe(header)), 2).read(pool))
                .isInstanceOf(OutOfBudgetException.class);
        pool.leave();
    }

    @Test
    void theSenderRefusesALargerOneAndSaysWhatToDo() {
        assertThatThrownBy(() -> BlockMessage.checkedLength(BlockMessage.LENGTH_MAX + 1L))
                .hasMessageContaining("use a smaller batch_size");
    }
}
