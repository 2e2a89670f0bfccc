package dev.weft.acceptance.documents;

import dev.weft.harness.Distribution;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Markdown file, by its path from the root of the source tree. */
record Document(Path path) {
    static final Path ROOT = Distribution.sourceRoot();

    static List<Document> in(String... folders) throws IOException {
        List<Document> documents = new ArrayList<>();
        for (String folder : folders) {
            try (Stream<Path> files = Files.list(ROOT.resolve(folder).normalize())) {
                files.filter(file -> file.toString().endsWith(".md"))
                        .sorted()
                        .forEach(file -> documents.add(new Document(ROOT.relativize(file))));
            }
        }
        return documents;
    }

    /** The documents of the root, the manual and the journal, and those that lie beside the code. */
    static List<Document> all() throws IOException {
        List<Document> documents = new ArrayList<>(in(".", "docs", "journal", "journal/bugs", "journal/runs"));
        try (Stream<Path> paths = Files.walk(ROOT, 2)) {
            paths.filter(folder -> Files.exists(folder.resolve("README.md")))
                    .map(folder -> new Document(ROOT.relativize(folder.resolve("README.md"))))
                    .filter(readme ->
                            !documents.contains(readme) && !readme.path().startsWith("build"))
                    .forEach(documents::add);
        }
        return documents;
    }

    String text() {
        try {
            return Files.readString(ROOT.resolve(path));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first group of each match. */
    List<String> find(Pattern pattern) {
        return pattern.matcher(text()).results().map(match -> match.group(1)).toList();
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
