package dev.weft.sql.lake.folder;

import java.util.List;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Trino asks in every listing whether files were restored from Amazon's Glacier, and some other S3 servers refuse the whole
 * request for that. Weft never skips archived files, so it has no use for the answer. The SDK finds this class by a resource.
 */
public final class PlainListings implements ExecutionInterceptor {
    @Override
    public SdkRequest modifyRequest(Context.ModifyRequest context, ExecutionAttributes attributes) {
        return context.request() instanceof ListObjectsV2Request listing
                ? listing.toBuilder()
                        .optionalObjectAttributesWithStrings((List<String>) null)
                        .build()
                : context.request();
    }
}
