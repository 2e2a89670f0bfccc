package dev.weft.sql.trino.task.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.knownbugs.KnownBug;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ResultSlotsTest {
    /** Buffers as large as the heap leave the least number of slots, which is sixteen. */
    private final ResultSlots slots = new ResultSlots(Runtime.getRuntime().maxMemory());

    @Test
    @KnownBug(value = "a-few-users-together-hold-up-the-rest", failsWith = "a sixth user's result gets a slot")
    void fiveUsersWhoReadSlowlyDoNotHoldUpEverybody() {
        assertThat(IntStream.range(0, 12)).allMatch(_ -> getsASlot("greedy"));
        assertThat(IntStream.range(0, 4)).allMatch(user -> getsASlot("slow" + user));

        assertThat(getsASlot("honest")).as("a sixth user's result gets a slot").isTrue();
    }

    private boolean getsASlot(String user) {
        ResultSlots.Claim claim = slots.claim(Optional.of(user));
        claim.awaitSlot();
        return claim.allowedBytes() == Long.MAX_VALUE;
    }
}
