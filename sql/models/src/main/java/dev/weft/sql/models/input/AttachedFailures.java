package dev.weft.sql.models.input;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.SuspectFailure;
import dev.weft.training.job.control.Diagnosis;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells an outage of an attached catalog, which is waited out, from an answer that will stay the same. The connectors have a
 * class loader of their own, so their types are known here by name.
 */
final class AttachedFailures {
    private static final Pattern CODES = Pattern.compile("(HIVE|ICEBERG)_.*");
    private static final Pattern LIBRARIES =
            Pattern.compile("(org\\.apache\\.(iceberg|avro)|software\\.amazon|io\\.trino\\.filesystem)\\..*");

    private static final Set<String> GONE_OR_REFUSED = Set.of(
            "HIVE_FILE_NOT_FOUND",
            "ICEBERG_MISSING_METADATA",
            "java.io.FileNotFoundException",
            "java.nio.file.NoSuchFileException",
            "java.nio.file.AccessDeniedException",
            "org.apache.iceberg.exceptions.NotFoundException",
            "org.apache.iceberg.exceptions.ForbiddenException",
            "software.amazon.awssdk.services.s3.model.NoSuchBucketException");

    /** A connection that breaks can look like these too, so they are tried a few times. */
    private static final Set<String> DAMAGED = Set.of(
            "HIVE_BAD_DATA",
            "ICEBERG_BAD_DATA",
            "java.io.EOFException",
            "java.util.zip.ZipException",
            "com.fasterxml.jackson.core.JacksonException",
            "org.apache.avro.AvroRuntimeException",
            "org.apache.avro.InvalidAvroMagicException");

    private static final Set<String> UNREACHABLE = Set.of(
            "java.net.SocketException",
            "java.io.InterruptedIOException",
            "javax.net.ssl.SSLException",
            "software.amazon.awssdk.core.exception.SdkClientException",
            "org.apache.iceberg.exceptions.ServiceFailureException",
            "org.apache.iceberg.exceptions.ServiceUnavailableException",
            "org.apache.thrift.transport.TTransportException");

    /**
     * What a client throws when it gets no proper answer. A failed query does not name the superclasses of the connectors' types, so
     * these go by their own names. A bare RESTException is a status that the protocol does not know, such as a proxy's 502.
     */
    private static final Pattern UNANSWERED = Pattern.compile(String.join(
            "|",
            "org\\.apache\\.(hc|http)\\..*",
            "software\\.amazon\\..*TimeoutException",
            "org\\.apache\\.iceberg\\.exceptions\\.RESTException"));

    private AttachedFailures() {}

    /** Gives nothing for a failure that does not come from an attached catalog. */
    static Optional<RuntimeException> translate(TrinoException failure, List<RemoteFailure> causes) {
        String code = failure.getErrorCode().getName();
        Set<String> kinds = Stream.concat(Stream.of(code), causes.stream().flatMap(cause -> cause.types().stream()))
                .collect(Collectors.toSet());
        if (!isOfACatalog(failure.getErrorCode(), kinds, causes)) {
            return Optional.empty();
        }
        String root = causes.isEmpty()
                ? ""
                : String.valueOf(causes.getLast().getMessage())
                        .lines()
                        .findFirst()
                        .orElse("");
        String reason = failure.getRawMessage().contains(root)
                ? failure.getRawMessage()
                : failure.getRawMessage() + ": " + root;
        if (!Collections.disjoint(kinds, GONE_OR_REFUSED)) {
            return Optional.of(new FeedException(
                    "The model's source needs a file that has been removed, or may not be read: " + reason, failure));
        }
        boolean outage = causes.stream().anyMatch(AttachedFailures::isUnreachable)
                || (Collections.disjoint(kinds, DAMAGED) && causes.stream().anyMatch(Diagnosis::isFaultOfTheCluster));
        String message = "Cannot read the model's source: " + reason;
        return Optional.of(
                outage ? new ClusterException(message, failure) : new SuspectFailure(message, false, failure));
    }

    private static boolean isUnreachable(RemoteFailure cause) {
        return !Collections.disjoint(cause.types(), UNREACHABLE)
                || cause.types().stream().limit(1).anyMatch(UNANSWERED.asMatchPredicate());
    }

    private static boolean isOfACatalog(ErrorCode code, Set<String> kinds, List<RemoteFailure> causes) {
        boolean ofALibrary = kinds.stream().anyMatch(LIBRARIES.asMatchPredicate());
        // The engine blames a view for whatever goes wrong while its tables are looked up.
        if (code.equals(StandardErrorCode.INVALID_VIEW.toErrorCode())) {
            return ofALibrary || causes.stream().anyMatch(Diagnosis::isFaultOfTheCluster);
        }
        // A file counts as damaged if the store fails in the middle of a page's header.
        if (code.equals(StandardErrorCode.NOT_SUPPORTED.toErrorCode())) {
            return causes.stream().anyMatch(AttachedFailures::isUnreachable)
                    || kinds.contains("software.amazon.awssdk.services.s3.model.S3Exception");
        }
        return code.getType() != ErrorType.USER_ERROR
                && (ofALibrary || CODES.matcher(code.getName()).matches());
    }
}
