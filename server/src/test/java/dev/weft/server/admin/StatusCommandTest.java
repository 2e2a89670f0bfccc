package dev.weft.server.admin;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StatusCommandTest {
    @Test
    void warnsOnlyALargeClusterThatNamesNoRacks() {
        assertThat(StatusCommand.rackWarning(nCopies(16, "default")).orElseThrow())
                .contains("16 machines", "--rack");
        assertThat(StatusCommand.rackWarning(nCopies(15, "default"))).isEmpty();
        assertThat(StatusCommand.rackWarning(nCopies(40, "the-only-one"))).isEmpty();
    }
}
