package dev.weft.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DirectGarbageTest {
    @Test
    void buffersThatPassTheBoundForceOneCollectionEvenIfTheyAreInUse() {
        var garbage = new DirectGarbage();
        List<ByteBuffer> inUse = new ArrayList<>();
        inUse.add(ByteBuffer.allocateDirect(1 << 20));
        assertThat(garbage.look()).isFalse();

        inUse.add(ByteBuffer.allocateDirect((int) (2 * DirectGarbage.BYTES_MAX)));
        assertThat(garbage.look()).isTrue();
        assertThat(garbage.look()).isFalse();
        assertThat(inUse).allMatch(ByteBuffer::isDirect);
    }
}
