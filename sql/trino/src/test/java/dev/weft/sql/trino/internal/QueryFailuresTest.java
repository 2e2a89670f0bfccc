package dev.weft.sql.trino.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.rpc.RemoteFailure;
import io.trino.util.Failures;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QueryFailuresTest {
    @Test
    void aCauseFromAnotherNodeHasItsTypeAndItsSupertypesWhateverItsText() {
        var thrown = new IllegalStateException("java.io.IOException: a text", new EOFException("cut short"));
        List<RemoteFailure> causes =
                QueryFailures.causesOf(Failures.toFailure(thrown).toException());

        assertThat(causes).map(cause -> cause.is(IOException.class)).containsExactly(false, true);
        assertThat(causes.getLast()).hasMessage("cut short");
    }
}
