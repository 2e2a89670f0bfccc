package dev.weft.server.admin;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StatusCommandTest {
    @Test
    void saysWhatItsWitnessesLeaveOpen() {
        assertThat(StatusCommand.witnessNote(3, 4)).contains("4 workers", "but two can lose");
        assertThat(StatusCommand.witnessNote(3, 6)).contains("6 workers", "but two can lose");
        assertThat(StatusCommand.witnessNote(3, 3)).contains("together with gateways");
        assertThat(StatusCommand.witnessNote(1, 0)).contains("on old disks", "one gateway that is resumed");
        assertThat(StatusCommand.witnessNote(5, 1)).contains("on old disks", "two gateways that are resumed");
        assertThat(StatusCommand.witnessNote(5, 2)).contains("three gateways that are resumed");
        assertThat(StatusCommand.witnessNote(3, 2))
                .contains("one gateway that is resumed", "waits for both witnesses")
                .doesNotContain("on old disks");
    }

    @Test
    void warnsOnlyALargeClusterThatNamesNoRacks() {
        assertThat(StatusCommand.rackWarning(nCopies(16, "default")).orElseThrow())
                .contains("16 machines", "--rack");
        assertThat(StatusCommand.rackWarning(nCopies(15, "default"))).isEmpty();
        assertThat(StatusCommand.rackWarning(nCopies(40, "the-only-one"))).isEmpty();
    }
}
