package dev.weft.server.admin;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StatusCommandTest {
    @Test
    void saysWhatFewerThanThreeWitnessesLeaveOpen() {
        assertThat(StatusCommand.witnessNote(3, 3)).isEmpty();
        assertThat(StatusCommand.witnessNote(1, 0).orElseThrow()).contains("a gateway that is put back");
        assertThat(StatusCommand.witnessNote(3, 1).orElseThrow()).contains("one that is resumed");
        assertThat(StatusCommand.witnessNote(5, 1).orElseThrow()).contains("several at once");
    }

    @Test
    void warnsOnlyALargeClusterThatNamesNoRacks() {
        assertThat(StatusCommand.rackWarning(nCopies(16, "default")).orElseThrow())
                .contains("16 machines", "--rack");
        assertThat(StatusCommand.rackWarning(nCopies(15, "default"))).isEmpty();
        assertThat(StatusCommand.rackWarning(nCopies(40, "the-only-one"))).isEmpty();
    }
}
