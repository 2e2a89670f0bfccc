package dev.weft.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class DirectGarbageTest {
    @Test
    void buffersThatPassTheBoundForceOneCollectionEvenIfTheyAreInUse() {
        var garbage = new DirectGarbage();
        ByteBuffer few = ByteBuffer.allocateDirect(1 << 20);
        assertThat(garbage.look()).isFalse();

        ByteBuffer many = ByteBuffer.allocateDirect((int) (2 * DirectGarbage.BYTES_MAX));
        assertThat(garbage.look()).isTrue();
        assertThat(garbage.look()).isFalse();
        Reference.reachabilityFence(few);
        Reference.reachabilityFence(many);
    }
}
