package dev.weft.acceptance.documents;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Distribution;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps each module's table of mends, and its hashes of the methods that they wrap, in step with the built jars. */
final class MendsTest {
    /**
     * With -Dgolden.rewrite=true the tables are written anew, and new mends get their hashes. That saves editing by hand, and is off
     * because the test would then check nothing. Turn it on after changing a mend; see journal/mending-trino.md.
     */
    private static final boolean REWRITE = Boolean.getBoolean("golden.rewrite");

    private static final String BEGINNING = "<!-- MendsTest writes this table. -->\n\n";
    private static final String END = "\n<!-- End of the table. -->";

    @ParameterizedTest
    @ValueSource(strings = {"trino", "lake"})
    void theTableSaysWhatTheMendsSay(String module) throws IOException {
        List<BuiltMend> mends = mendsOf(module);
        List<BuiltMend> described =
                mends.stream().filter(mend -> !mend.fault().isEmpty()).toList();
        assertThat(mends.stream().map(BuiltMend::sameAs))
                .as("each mend has a @Fault, or names one that has with @Fault.SameAs")
                .isSubsetOf(described.stream().map(BuiltMend::name).toList());

        String table = "| Theirs | Its fault | Our cure | Mend | Test |\n|---|---|---|---|---|\n"
                + described.stream().map(mend -> row(mend, mends)).collect(joining());
        Path page = Document.ROOT.resolve(Path.of("sql", module, "README.md"));
        String text = Files.readString(page);
        String current =
                text.substring(0, text.indexOf(BEGINNING)) + BEGINNING + table + text.substring(text.indexOf(END));
        if (REWRITE) {
            Files.writeString(page, current);
        }
        assertThat(Files.readAllLines(page))
                .as("%s, which ./weft test MendsTest -Dgolden.rewrite=true brings up to date", page)
                .containsExactlyElementsOf(current.lines().toList());
    }

    private static String row(BuiltMend mend, List<BuiltMend> all) {
        String targets = all.stream()
                .filter(other -> other.sameAs().equals(mend.name()))
                .map(other -> "`" + other.target() + "`")
                .distinct()
                .collect(joining(", "));
        Map<String, String> fault = mend.fault();
        return "| %s | %s | %s | `%s` | %s |\n"
                .formatted(targets, fault.get("is"), fault.get("cure"), mend.name(), fault.get("test"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"trino", "lake"})
    void eachWrappedMethodIsAsItWasWhenLastRead(String module) throws IOException {
        Map<String, String> hashes = new TreeMap<>();
        try (URLClassLoader libraries = libraries()) {
            mendsOf(module)
                    .forEach(mend ->
                            hashes.merge(mend.name() + " " + mend.target(), mend.hash(libraries), String::concat));
        }
        Path file = Document.ROOT.resolve(Path.of("sql", module, "mended-methods.txt"));
        Map<String, String> read = new TreeMap<>();
        Files.readAllLines(file).stream().map(line -> line.split(" ", 2)).forEach(line -> read.put(line[1], line[0]));

        assertThat(hashes.keySet().stream()
                        .filter(mend ->
                                read.containsKey(mend) && !read.get(mend).equals(hashes.get(mend))))
                .as("the mends whose method has changed. Read each again, and then delete its line in %s", file)
                .isEmpty();
        if (REWRITE) {
            Files.write(
                    file,
                    hashes.keySet().stream()
                            .map(mend -> hashes.get(mend) + " " + mend)
                            .toList());
        } else {
            assertThat(read)
                    .as("%s, which ./weft test MendsTest -Dgolden.rewrite=true brings up to date", file)
                    .containsExactlyInAnyOrderEntriesOf(hashes);
        }
    }

    private static List<BuiltMend> mendsOf(String module) throws IOException {
        List<BuiltMend> mends = BuiltMend.in(jars().stream()
                .filter(jar -> jar.getFileName().toString().startsWith("weft-sql-" + module + "-"))
                .collect(onlyElement()));
        assertThat(mends).isNotEmpty();
        return mends;
    }

    private static URLClassLoader libraries() throws IOException {
        List<URL> urls = new ArrayList<>();
        for (Path jar : jars()) {
            urls.add(jar.toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), null);
    }

    private static List<Path> jars() throws IOException {
        try (Stream<Path> files = Files.walk(Distribution.launcher().getParent().resolveSibling("lib"))) {
            return files.filter(file -> file.toString().endsWith(".jar"))
                    .sorted()
                    .toList();
        }
    }
}
