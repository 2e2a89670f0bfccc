package dev.weft.sql.trino.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.UnreadableFileException;
import io.trino.client.FailureInfo;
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

    /** To create a file, the store may have to read its copy groups from the catalog, or record a new one. */
    @Test
    void anOutageOfTheCatalogIsNamedAndSaysThatNothingWasChanged() {
        var outage = new CatalogUnavailable("No majority");

        QueryError told = named(outage);

        assertThat(told.getErrorName()).isEqualTo("CATALOG_UNAVAILABLE");
        assertThat(told.getMessage()).isEqualTo("No majority; nothing was changed, and the statement can be retried");
        assertThat(nameOf(new StoreException(Reason.TOO_FEW_MACHINES, "Too few", outage)))
                .isEqualTo("CANNOT_STORE_FILES");
    }

    @Test
    void anOutageDuringACommitIsNotSaidToHaveChangedNothing() {
        var outage = new FailureInfo(CatalogUnavailable.class.getName(), "", null, List.of(), List.of(), null, null);
        var duringCommit = new FailureInfo(
                CatalogUnavailable.DuringCommit.class.getName(), "", outage, List.of(), List.of(), null, null);
        var error = new QueryError("Unknown", null, 0, "GENERIC_INTERNAL_ERROR", "", null, duringCommit);

        assertThat(StoreErrors.named(error)).isSameAs(error);
    }

    @Test
    void otherFailuresKeepTheirCodes() {
        var full = new StoreException(Reason.DISK_FULL, "Full");

        assertThat(nameOf(new IllegalStateException("A bug"))).isEqualTo("GENERIC_INTERNAL_ERROR");
        assertThat(nameOf(new TrinoException(StandardErrorCode.USER_CANCELED, "Cancelled", full)))
                .isEqualTo("USER_CANCELED");
    }

    private static String nameOf(RuntimeException thrown) {
        QueryError named = named(thrown);
        assertThat(named.getMessage()).isEqualTo(thrown.getMessage());
        return named.getErrorName();
    }

    /** The failure comes from another node, as the engine's copy of it. */
    private static QueryError named(RuntimeException thrown) {
        ExecutionFailureInfo failure =
                Failures.toFailure(Failures.toFailure(thrown).toException());
        return StoreErrors.named(new QueryError(
                failure.message(), null, 0, failure.errorCode().getName(), "", null, failure.toFailureInfo()));
    }
}
