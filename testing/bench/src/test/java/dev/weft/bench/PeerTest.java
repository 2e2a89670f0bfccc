package dev.weft.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PeerTest {
    @Test
    void aProcessorWithoutBfloat16RunsThatPeerInFloat32() {
        assertThat(Peer.DDP_BFLOAT16.on("fma avx2 f16c")).isEqualTo(Peer.DDP);
        assertThat(Peer.DDP_BFLOAT16.on("avx2 avx512_bf16")).isEqualTo(Peer.DDP_BFLOAT16);
        assertThat(Peer.ZERO3.on("fma avx2 f16c")).isEqualTo(Peer.ZERO3);
    }
}
