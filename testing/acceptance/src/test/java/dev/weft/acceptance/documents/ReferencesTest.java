package dev.weft.acceptance.documents;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the documents point at must be there, also after a move or a new heading. */
final class ReferencesTest {
    private static final String BUGS = "journal/bugs";
    private static final Document README = new Document(Path.of("README.md"));
    private static final Pattern KNOWN_ISSUES = Pattern.compile("(?ms)^## Known issues$.*?(?=^## |\\z)");
    private static final Pattern BUG_LINK = Pattern.compile("]\\(" + BUGS + "/([a-z0-9-]+)\\.md\\)");
    private static final Pattern KNOWN_BUG = Pattern.compile("@KnownBug\\(\\s*value = \"([^\"]+)\"");
    private static final List<String> WORST_FIRST = List.of("LOSS", "WRONG", "HOLE", "CRASH", "HANG", "PROMISE");
    private static final Pattern BUG_CLASS = Pattern.compile("Class:\\*\\* (" + String.join("|", WORST_FIRST) + ")");
    private static final Pattern COMMIT = Pattern.compile("\\b(?=\\d*[a-f])(?=[a-f]*\\d)([0-9a-f]{7,8})\\b");
    private static final Pattern WORD = Pattern.compile("(\\S+)");
    private static final Pattern LINK = Pattern.compile("]\\((?!\\w+:)([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
    private static final Pattern EMPTY_TABLE = Pattern.compile("(?m)^(\\|[-:|]+\\|)$(?!\\n\\|)");
    /** A test, such as {@code ExecutorTest}, or a class with some of its package, such as {@code executor.run.Run}. */
    private static final Pattern CLASS = Pattern.compile("`([A-Z]\\w+Test|(?:[a-z]+\\.)+[A-Z][a-z]\\w*)[`.]");

    @Test
    void linksLeadToAFileAndAHeading() throws IOException {
        List<String> broken = new ArrayList<>();
        for (Document document : Document.all()) {
            document.find(LINK).stream()
                    .filter(link -> !leadsSomewhere(document, link))
                    .forEach(link -> broken.add(document + ": " + link));
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void theClassesThatTheyNameExist() throws IOException {
        List<Path> sources = sources();
        List<String> missing = new ArrayList<>();
        for (Document document : current()) {
            document.find(CLASS).stream()
                    .filter(name -> sources.stream().noneMatch(file -> file.endsWith(name.replace('.', '/') + ".java")))
                    .forEach(name -> missing.add(document + ": " + name));
        }
        assertThat(missing).isEmpty();
    }

    @Test
    void everyTableHasRows() throws IOException {
        assertThat(Document.all())
                .filteredOn(document -> !document.find(EMPTY_TABLE).isEmpty())
                .isEmpty();
    }

    @Test
    void everyPageIsInItsFoldersIndex() throws IOException {
        for (String folder : List.of("docs", "journal", BUGS)) {
            var index = new Document(Path.of(folder, "README.md"));
            List<String> pages = Document.in(folder).stream()
                    .filter(page -> !page.equals(index))
                    .map(page -> page.path().getFileName().toString())
                    .toList();

            assertThat(index.find(LINK).stream().map(link -> link.split("#")[0]))
                    .as("the links in %s", index)
                    .containsAll(pages);
        }
    }

    @Test
    void eachOpenBugHasATestThatShowsItAndALineAmongTheKnownIssues() throws IOException {
        Map<String, Integer> gravityOfOpen = Document.in(BUGS).stream()
                .filter(bug -> bug.text().contains("**State:** open"))
                .collect(toMap(
                        bug -> bug.path().getFileName().toString().replace(".md", ""),
                        bug -> WORST_FIRST.indexOf(bug.find(BUG_CLASS).getFirst())));
        List<String> shown = sources().stream()
                .flatMap(source -> new Document(source).find(KNOWN_BUG).stream())
                .toList();

        assertThat(shown).as("the tests that are expected to fail").hasSameElementsAs(gravityOfOpen.keySet());
        assertThat(README.find(BUG_LINK))
                .as("the known issues")
                .containsExactlyInAnyOrderElementsOf(gravityOfOpen.keySet())
                .map(gravityOfOpen::get)
                .isSorted();
    }

    /** History belongs in the changelog and the journal. The known issues do not count, so that none is left out for want of room. */
    @Test
    void theManualIsShortAndNamesNoCommit() throws IOException {
        List<Document> pages = Document.in("docs");
        long inReadme = words(KNOWN_ISSUES.matcher(README.text()).replaceFirst(""));
        long inPages = pages.stream().mapToLong(page -> words(page.text())).sum();

        assertThat(Stream.concat(pages.stream(), Stream.of(README)))
                .filteredOn(page -> !page.find(COMMIT).isEmpty())
                .isEmpty();
        assertThat(inPages + inReadme).isLessThan(45_000);
        assertThat(inReadme).isLessThanOrEqualTo(1_100);
    }

    private static long words(String text) {
        return WORD.matcher(text).results().count();
    }

    /** The journal is left out, since it also tells of code that is gone. */
    private static List<Document> current() throws IOException {
        return Document.all().stream()
                .filter(document -> !document.path().startsWith("journal"))
                .toList();
    }

    private static boolean leadsSomewhere(Document from, String link) {
        String[] parts = link.split("#", 2);
        var target = parts[0].isEmpty() ? from : new Document(from.path().resolveSibling(parts[0]));
        return Files.exists(Document.ROOT.resolve(target.path()))
                && (parts.length == 1
                        || target.find(HEADING).stream()
                                .map(ReferencesTest::anchor)
                                .anyMatch(parts[1]::equals));
    }

    /** The anchor of a heading, as GitHub makes it. */
    private static String anchor(String heading) {
        return heading.toLowerCase().replaceAll("[^\\w -]", "").replace(' ', '-');
    }

    private static List<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (Stream<Path> modules = Files.walk(Document.ROOT, 2)) {
            for (Path folder : modules.map(module -> module.resolve("src"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(folder)) {
                    files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
                }
            }
        }
        return sources;
    }
}
