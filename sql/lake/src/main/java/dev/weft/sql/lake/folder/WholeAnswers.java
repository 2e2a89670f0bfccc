package dev.weft.sql.lake.folder;

import com.google.common.base.Strings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Has every client of S3 repeat a request whose answer broke off. Its HTTP library takes the end of a connection for that of the headers,
 * and the SDK then takes the missing body for an empty file, or for a listing's empty last page. The SDK finds this class by a resource.
 */
public final class WholeAnswers implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        SdkHttpResponse answer = context.httpResponse();
        Optional<InputStream> body = context.responseBody();
        if (answer.isSuccessful() && context.request() instanceof GetObjectRequest) {
            if (!marksItsEnd(answer)) {
                body.filter(Abortable.class::isInstance)
                        .map(Abortable.class::cast)
                        .ifPresent(Abortable::abort);
                throw brokenOff();
            }
            return body;
        }
        if (answer.isSuccessful()
                && context.request() instanceof HeadObjectRequest
                && !marksItsEnd(answer)
                && answer.firstMatchingHeader("Connection").isEmpty()) {
            throw brokenOff();
        }
        boolean isDocument = switch (context.httpRequest().method()) {
            case GET, POST -> true;
            case HEAD -> false;
            default -> !answer.isSuccessful();
        };
        return isDocument ? body.map(document -> readWhole(document, answer)) : body;
    }

    /** A page says that it is the last, or where the next begins. */
    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        if (context.response() instanceof ListObjectsV2Response page
                && !Boolean.FALSE.equals(page.isTruncated())
                && Strings.isNullOrEmpty(page.nextContinuationToken())) {
            throw brokenOff();
        }
    }

    /** The SDK would report a connection that breaks within a document as a document that it cannot parse, and not try again. */
    private static InputStream readWhole(InputStream document, SdkHttpResponse answer) {
        try (document) {
            byte[] bytes = document.readAllBytes();
            if (bytes.length == 0 && !marksItsEnd(answer)) {
                throw brokenOff();
            }
            return new ByteArrayInputStream(bytes);
        } catch (IOException e) {
            throw RetryableException.create("The server's answer broke off", e);
        }
    }

    /** The HTTP library notices if the body of such an answer is short. */
    private static boolean marksItsEnd(SdkHttpResponse answer) {
        return answer.firstMatchingHeader("Content-Length")
                        .filter(length -> length.matches("\\d+"))
                        .isPresent()
                || answer.firstMatchingHeader("Transfer-Encoding")
                        .filter("chunked"::equalsIgnoreCase)
                        .isPresent();
    }

    private static RetryableException brokenOff() {
        return RetryableException.create("The server's answer broke off");
    }
}
