package dev.weft.server.admin;

import dev.weft.cluster.rpc.Secret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "secret", description = "Makes the secret that a cluster's nodes share.")
public final class SecretCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A new file, which only you will be able to read.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        Secret.create(file);
        System.out.println("Copy " + file + " to every machine, and give it to weft node as --secret-file.");
        System.out.println("weft credentials tells you how to sign in.");
        return 0;
    }
}
