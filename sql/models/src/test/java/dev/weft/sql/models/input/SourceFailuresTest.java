package dev.weft.sql.models.input;

import static io.trino.spi.StandardErrorCode.ABANDONED_QUERY;
import static io.trino.spi.StandardErrorCode.DIVISION_BY_ZERO;
import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;
import static io.trino.spi.StandardErrorCode.GENERIC_INTERNAL_ERROR;
import static io.trino.spi.StandardErrorCode.REMOTE_HOST_GONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.store.LostFileException;
import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.control.Diagnosis.Outlook;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorCodeSupplier;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

final class SourceFailuresTest {
    @Test
    void anErrorThatTheEngineHasNamedGoesByItsCode() {
        RemoteFailure cause = RemoteFailure.of(new IllegalStateException());
        assertThat(diagnosis(DIVISION_BY_ZERO, cause).outlook()).isEqualTo(Outlook.FINAL);
        assertThat(diagnosis(EXCEEDED_LOCAL_MEMORY_LIMIT, cause).outlook()).isEqualTo(Outlook.SUSPECT);
        assertThat(diagnosis(ABANDONED_QUERY, cause).outlook()).isEqualTo(Outlook.PASSING);
        assertThat(diagnosis(REMOTE_HOST_GONE, cause).outlook()).isEqualTo(Outlook.PASSING);
    }

    @Test
    void anyOtherGoesByTheTypesOfItsCauses() {
        assertThat(List.of(new ClusterException("down"), new EOFException(), new RejectedExecutionException()))
                .map(cause -> diagnosis(GENERIC_INTERNAL_ERROR, RemoteFailure.of(cause))
                        .outlook())
                .containsOnly(Outlook.PASSING);
        assertThat(diagnosis(GENERIC_INTERNAL_ERROR, RemoteFailure.of(new IllegalStateException("Interrupted")))
                        .outlook())
                .isEqualTo(Outlook.SUSPECT);
    }

    @Test
    void aLostFileIsNamed() {
        var lost = new RemoteFailure(List.of(LostFileException.class.getName()), "File 7 is lost");
        assertThat(diagnosis(GENERIC_INTERNAL_ERROR, lost))
                .isEqualTo(new Diagnosis(Outlook.LOST, "Cannot read the model's source: It failed: File 7 is lost"));
    }

    @Test
    void anAttachedStoreIsWaitedForUnlessItHasAnswered() {
        assertThat(List.of(
                        new IOException(),
                        new FileNotFoundException(),
                        new AccessDeniedException("f"),
                        new EOFException(),
                        new IllegalStateException()))
                .map(cause -> diagnosis(StandardErrorCode.INVALID_VIEW, RemoteFailure.of(cause))
                        .outlook())
                .containsExactly(Outlook.PASSING, Outlook.FINAL, Outlook.FINAL, Outlook.SUSPECT, Outlook.FINAL);
        assertThat(List.of(new SocketException(), new IOException()))
                .map(cause -> diagnosis(StandardErrorCode.NOT_SUPPORTED, RemoteFailure.of(cause))
                        .outlook())
                .containsExactly(Outlook.PASSING, Outlook.FINAL);
    }

    @Test
    void aCatalogServiceIsWaitedForUnlessItHasAnswered() {
        ErrorCodeSupplier code = () -> new ErrorCode(0x0504_000d, "ICEBERG_CATALOG_ERROR", ErrorType.EXTERNAL);
        assertThat(List.of(
                        "org.apache.hc.client5.http.HttpHostConnectException",
                        "org.apache.hc.core5.http.NoHttpResponseException",
                        "org.apache.iceberg.exceptions.RESTException",
                        "org.apache.iceberg.exceptions.NotAuthorizedException"))
                .map(type -> SourceFailures.translate(
                        new TrinoException(code, "It failed"), List.of(new RemoteFailure(List.of(type), "No"))))
                .map(failure -> Diagnosis.of(failure).outlook())
                .containsExactly(Outlook.PASSING, Outlook.PASSING, Outlook.PASSING, Outlook.SUSPECT);
    }

    private static Diagnosis diagnosis(StandardErrorCode code, RemoteFailure cause) {
        return Diagnosis.of(SourceFailures.translate(new TrinoException(code, "It failed"), List.of(cause)));
    }
}
