package dev.weft.sql.lake.backup;

import dev.weft.store.backup.BackupTarget;
import dev.weft.store.backup.Movers;
import dev.weft.store.backup.TargetAddress;
import io.trino.spi.classloader.ThreadContextClassLoader;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Opens backups' folders on S3. A node finds this class by its name. */
public final class S3Targets implements Movers.Targets {
    private static final Pattern LOCATION = Pattern.compile("s3://([^/@]+)/*(.*?)/*");

    @Override
    public BackupTarget open(TargetAddress address) throws IOException {
        Matcher location = LOCATION.matcher(address.location());
        if (!location.matches()) {
            throw new IOException("it is not of the form s3://bucket/folder");
        }
        try (var _ = new ThreadContextClassLoader(getClass().getClassLoader())) {
            // Many other servers refuse Amazon's newer checksums, so each upload gets the old one.
            var client = S3Client.builder()
                    .httpClientBuilder(ApacheHttpClient.builder().connectionTimeout(Duration.ofSeconds(5)))
                    .region(Region.of(address.region()))
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
            address.endpoint()
                    .ifPresent(endpoint ->
                            client.endpointOverride(URI.create(endpoint)).forcePathStyle(true));
            address.keys()
                    .ifPresent(
                            keys -> client.credentialsProvider(StaticCredentialsProvider.create(credentialsOf(keys))));
            return new S3Target(
                    client.build(), location.group(1), location.group(2).isEmpty() ? "" : location.group(2) + "/");
        }
    }

    private static AwsCredentials credentialsOf(TargetAddress.Keys keys) {
        return keys.sessionToken()
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(keys.access(), keys.secret(), token))
                .orElseGet(() -> AwsBasicCredentials.create(keys.access(), keys.secret()));
    }
}
