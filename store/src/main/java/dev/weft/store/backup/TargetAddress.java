package dev.weft.store.backup;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where a backup is. It travels with each request, and is stored nowhere.
 *
 * @param location an absolute path, or {@code s3://bucket/folder}
 * @param keys without them, each node signs in to S3 as its machine
 */
public record TargetAddress(String location, Optional<String> endpoint, String region, Optional<Keys> keys) {
    public record Keys(String access, String secret, Optional<String> sessionToken) {
        @Override
        public String toString() {
            return "***";
        }
    }

    public static TargetAddress of(Path folder) {
        return new TargetAddress(folder.toAbsolutePath().toString(), Optional.empty(), "", Optional.empty());
    }

    public boolean isS3() {
        return location.startsWith("s3://");
    }

    /** A failure in one line. The keys are taken out, since a server may quote one that it does not like. */
    public String describe(IOException failure) {
        String text = switch (failure) {
            case AccessDeniedException e -> e.getFile() + " is closed to the user that the node runs as";
            case NoSuchFileException e -> e.getFile() + " does not exist";
            case FileAlreadyExistsException e -> e.getFile() + " is not a folder";
            case NotDirectoryException e -> e.getFile() + " is not a folder";
            default -> String.valueOf(failure.getMessage());
        };
        return keys.stream()
                .flatMap(given ->
                        Stream.concat(Stream.of(given.access(), given.secret()), given.sessionToken().stream()))
                .filter(key -> !key.isEmpty())
                .reduce(text, (clean, key) -> clean.replace(key, "***"));
    }

    @Override
    public String toString() {
        return location;
    }
}
