package dev.weft.knownbugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class ExpectedFailureTest {
    @Test
    void aTestThatFailsForItsReasonIsSkipped() {
        assertThatThrownBy(() -> ExpectedFailure.expect("lost-row", "one row", () -> {
                    throw new IllegalStateException(new AssertionError("expected two, but saw one row"));
                }))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void aTestThatFailsForAnotherReasonFails() {
        assertThatThrownBy(() -> ExpectedFailure.expect("lost-row", "one row", () -> {
                    throw new IllegalStateException("no free port");
                }))
                .isInstanceOf(AssertionError.class)
                .hasRootCauseMessage("no free port");
    }

    @Test
    void aTestThatPassesFails() {
        assertThatThrownBy(() -> ExpectedFailure.expect("lost-row", "one row", () -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("lost-row is gone");
    }
}
