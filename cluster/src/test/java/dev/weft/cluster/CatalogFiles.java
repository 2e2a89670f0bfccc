package dev.weft.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files of one gateway's catalog, and ways to damage them and to make writes to them fail or hang. */
record CatalogFiles(Path cluster) {
    /** A fault that lasts until it is lifted. */
    interface Fault {
        void lift() throws IOException;
    }

    static CatalogFiles of(TestCluster cluster, int gateway) {
        return new CatalogFiles(cluster.directory(gateway).resolve("cluster"));
    }

    Path root() {
        return cluster.resolve("raft");
    }

    Path logs() {
        return root().resolve("00000000-5745-4654-0000-000000000001/current");
    }

    /** The files whose names match, in the order of their paths. */
    List<Path> named(String regex) {
        while (true) {
            try (Stream<Path> paths = Files.walk(root())) {
                return paths.filter(path -> path.getFileName().toString().matches(regex))
                        .filter(Files::isRegularFile)
                        .sorted()
                        .toList();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (UncheckedIOException e) {
                // A file may go while we look.
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }

    List<Path> images() {
        return named("snapshot\\.\\d+_\\d+");
    }

    Path openSegment() {
        return named("log_inprogress_.*").getFirst();
    }

    boolean logHolds(String text) {
        return named("log_.*").stream().anyMatch(segment -> {
            try {
                return find(Files.readAllBytes(segment), text) >= 0;
            } catch (IOException _) {
                // The segment has just been renamed.
                return false;
            }
        });
    }

    boolean hasSavedATerm() {
        try {
            return Files.readString(logs().resolve("raft-meta"), ISO_8859_1).matches("(?s).*term=[1-9].*");
        } catch (IOException _) {
            // The gateway has not made the file yet.
            return false;
        }
    }

    Map<Path, String> contents() throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        for (Path file : named(".*")) {
            contents.put(file, Files.readString(file, ISO_8859_1));
        }
        return contents;
    }

    /** The names of the folders into which the gateway has put files aside. */
    List<String> setAside() throws IOException {
        try (Stream<Path> paths = Files.list(cluster)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> name.matches("(damaged|abandoned)-.*"))
                    .toList();
        }
    }

    static void edit(Path file, Consumer<byte[]> change) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        change.accept(bytes);
        Files.write(file, bytes);
    }

    static int find(byte[] bytes, String text) {
        return new String(bytes, ISO_8859_1).indexOf(text);
    }

    static void flipMiddleBit(Path file) throws IOException {
        edit(file, bytes -> {
            int used = bytes.length;
            while (used > 0 && bytes[used - 1] == 0) {
                used--;
            }
            bytes[used / 2] ^= 1;
        });
    }

    /** Nothing can be written at a path that a directory has taken. */
    static Fault occupy(Path path) throws IOException {
        Files.deleteIfExists(path);
        Path content = Files.createDirectories(path.resolve("content"));
        return () -> {
            Files.delete(content);
            Files.delete(path);
        };
    }

    /** The log's next segment cannot be made, since its name leads nowhere. */
    Fault failNextSegment() throws IOException {
        List<Path> links = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            Path name = logs().resolve("log_inprogress_" + index);
            if (Files.notExists(name)) {
                links.add(Files.createSymbolicLink(name, cluster.resolve("nowhere/segment")));
            }
        }
        return () -> {
            for (Path link : links) {
                Files.deleteIfExists(link);
            }
        };
    }

    static void makePipes(List<Path> pipes) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("mkfifo"));
        pipes.forEach(pipe -> command.add(pipe.toString()));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    }

    /** The gateway's first image hangs, and it applies nothing meanwhile, since the file is a pipe without a reader. */
    Fault hangFirstImage() throws IOException, InterruptedException {
        List<Path> pipes = IntStream.range(1, 30)
                .boxed()
                .flatMap(term -> IntStream.range(63, 75)
                        .mapToObj(index -> logs().resolveSibling("sm/draft-snapshot.%d_%d.tmp".formatted(term, index))))
                .toList();
        makePipes(pipes);
        return () -> {
            for (Path pipe : pipes) {
                try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                    Files.deleteIfExists(pipe);
                }
            }
        };
    }
}
