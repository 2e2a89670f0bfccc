package dev.weft.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.HandClock;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewayClocksTest {
    private static final List<Address> GATEWAYS =
            Stream.of("a:1", "b:1", "c:1").map(Address::parse).toList();

    private final HandClock clock = new HandClock();
    private final long[] errorSeconds = new long[GATEWAYS.size()];
    private final Map<Address, GatewayClocks> running = new HashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {-200_000, -5, 5, 200_000})
    void oneClockThatIsWrongAtTheStartOrJumpsMovesNobodysTime(long seconds) {
        errorSeconds[0] = seconds;
        IntStream.range(0, 3).forEach(this::start);
        assertAllAreRight();

        errorSeconds[0] = -seconds;
        assertAllAreRight();
        clock.sleep(Duration.ofHours(1));
        running.values().forEach(this::compare);
        assertAllAreRight();
    }

    @ParameterizedTest
    @ValueSource(longs = {-200_000, 200_000})
    void aGatewayThatIsDownStillOutvotesOneThatStartsWithAWrongClock(long seconds) {
        IntStream.range(0, 3).forEach(this::start);
        running.values().forEach(this::compare);
        running.remove(GATEWAYS.get(2));
        clock.sleep(Duration.ofHours(1));

        errorSeconds[0] = seconds;
        start(0);

        assertAllAreRight();
    }

    @ParameterizedTest
    @ValueSource(longs = {-60, 60})
    void slowAnswersDoNotMoveTheTimeOfAGatewayWhoseClockIsWrong(long seconds) {
        errorSeconds[0] = seconds;
        IntStream.range(0, 3).forEach(this::start);
        GatewayClocks wrong = running.get(GATEWAYS.getFirst());
        compare(wrong);

        wrong.compareWith(GATEWAYS, (other, ours) -> {
            clock.sleep(Duration.ofMillis(200));
            GatewayClocks.Readings theirs = running.get(other).answer(ours);
            clock.sleep(Duration.ofMillis(200));
            return theirs;
        });

        assertThat(wrong.instant()).isEqualTo(now());
    }

    @Test
    void clocksThatWereAllWrongAreFollowedOnceTheyAreSetRight() {
        Arrays.fill(errorSeconds, 200_000);
        IntStream.range(0, 3).forEach(this::start);

        Arrays.fill(errorSeconds, 0);
        running.values().forEach(this::compare);

        assertAllAreRight();
    }

    private void start(int index) {
        var gateway = new GatewayClocks(GATEWAYS.get(index), () -> now().plusSeconds(errorSeconds[index]), clock);
        running.put(GATEWAYS.get(index), gateway);
        compare(gateway);
    }

    private void compare(GatewayClocks gateway) {
        gateway.compareWith(
                GATEWAYS,
                (other, ours) -> Optional.ofNullable(running.get(other))
                        .orElseThrow(() -> new ClusterException("down"))
                        .answer(ours));
    }

    private void assertAllAreRight() {
        assertThat(running.values())
                .allSatisfy(gateway -> assertThat(gateway.instant())
                        .isBetween(now(), now().plus(GatewayClocks.TIMEOUT.multipliedBy(2))));
    }

    private Instant now() {
        return Instant.parse("2027-01-01T00:00:00Z").plusNanos(clock.nanos());
    }
}
