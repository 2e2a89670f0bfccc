package dev.weft.server.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "secret", description = "Makes the secret that a cluster's nodes share (see node --secret-file).")
public final class SecretCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "A new file for it. Default: print it.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        if (file == null) {
            System.out.println(newSecret());
        } else {
            writeNewSecret(file);
        }
        return 0;
    }

    /** Only the owner may read the file. An existing one is never replaced, as that would lock nodes out. */
    public static void writeNewSecret(Path file) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, newSecret() + "\n");
    }

    private static String newSecret() {
        var bytes = new byte[32];
        new SecureRandom().nextBytes(bytes);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
