package dev.weft.server.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads the names of files and folders on the command line. */
public final class LocalPaths {
    private static final Pattern ADDRESS = Pattern.compile("([^/]+):/");

    private LocalPaths() {}

    /** Refuses an address such as {@code s3://bucket/x}, which would otherwise name a local folder called {@code s3:}. */
    public static Path parse(String text) {
        var address = ADDRESS.matcher(text);
        if (address.lookingAt()) {
            throw new TypeConversionException(
                    "'%s' begins an address; give a file or folder of this machine".formatted(address.group(1) + ":"));
        }
        return Path.of(text);
    }
}
