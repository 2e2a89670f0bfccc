package dev.weft.sql.trino.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.UnreadableFileException;
import io.trino.client.QueryError;
import io.trino.execution.ExecutionFailureInfo;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.util.Failures;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StoreErrorsTest {
    private static final FileRef FILE = new FileRef(new FileId(1, 2), 3, 4, 5, false);

    @Test
    void theStoresFailuresAreToldApartHoweverTheyAreWrapped() {
        var lost = new LostFileException(FILE, List.of(), "no copy");

        assertThat(nameOf(lost)).isEqualTo("FILE_LOST");
        assertThat(nameOf(new StoreException(Reason.LOST, "Cannot read a block", lost)))
                .isEqualTo("FILE_LOST");
        assertThat(nameOf(new IllegalStateException(UnreadableFileException.collected(FILE, List.of()))))
                .isEqualTo("FILE_UNAVAILABLE");
        assertThat(nameOf(new StoreException(Reason.TOO_FEW_MACHINES, "Too few")))
                .isEqualTo("CANNOT_STORE_FILES");
    }

    @Test
    void aCommandDoesNotBlameTheUserForThem() {
        var tooFew = new StoreException(Reason.TOO_FEW_MACHINES, "Too few");

        assertThat(nameOf(new TrinoException(StandardErrorCode.GENERIC_USER_ERROR, "Too few", tooFew)))
                .isEqualTo("CANNOT_STORE_FILES");
    }

    @Test
    void otherFailuresKeepTheirCodes() {
        var full = new StoreException(Reason.DISK_FULL, "Full");

        assertThat(nameOf(new IllegalStateException("A bug"))).isEqualTo("GENERIC_INTERNAL_ERROR");
        assertThat(nameOf(new TrinoException(StandardErrorCode.USER_CANCELED, "Cancelled", full)))
                .isEqualTo("USER_CANCELED");
    }

    /** The failure comes from another node, as the engine's copy of it. */
    private static String nameOf(RuntimeException thrown) {
        ExecutionFailureInfo failure =
                Failures.toFailure(Failures.toFailure(thrown).toException());
        QueryError named = StoreErrors.named(new QueryError(
                failure.message(), null, 0, failure.errorCode().getName(), "", null, failure.toFailureInfo()));
        assertThat(named.getMessage()).isEqualTo(thrown.getMessage());
        return named.getErrorName();
    }
}
