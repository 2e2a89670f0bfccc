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
