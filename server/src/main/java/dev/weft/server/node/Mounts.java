package dev.weft.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A machine's mount points. Both lists are empty on a system that does not tell.
 *
 * @param mounted those in use now
 * @param expected those that {@code /etc/fstab} has mounted at boot
 */
record Mounts(List<Path> mounted, List<Path> expected) {
    static final Path ROOT = Path.of("/");

    private static final int LINKS_MAX = 40;
    private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
    private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    static Mounts ofThisMachine() {
        return parse(readIfThere(Path.of("/proc/self/mounts")), readIfThere(Path.of("/etc/fstab")));
    }

    /** Both texts are in the format of {@code fstab}. */
    static Mounts parse(String mounts, String fstab) {
        List<Path> mounted = entries(mounts).map(Mounts::mountPoint).toList();
        List<Path> expected = entries(fstab)
                .filter(fields -> fields.size() < 4 || !("," + fields.get(3) + ",").contains(",noauto,"))
                .map(fields -> real(mountPoint(fields)))
                .toList();
        return new Mounts(mounted, mounted.isEmpty() ? List.of() : expected);
    }

    /** The mount point of the file system on which a path lies, or would lie if it were made. */
    Path holding(Path path) {
        Path real = real(path);
        return mounted.stream()
                .filter(real::startsWith)
                .max(Comparator.comparingInt(Path::getNameCount))
                .orElse(ROOT);
    }

    /** Whether the path has fallen through to a file system above a mount point, because nothing is mounted there. */
    boolean liesBeneathMissing(Path path, Path mountPoint) {
        return !mounted.isEmpty()
                && !mounted.contains(mountPoint)
                && real(path).startsWith(mountPoint)
                && mountPoint.startsWith(holding(path))
                && !mountPoint.equals(ROOT);
    }

    /** The path with its links followed, also those that lead to nothing, as into a missing disk. */
    static Path real(Path path) {
        return real(path, LINKS_MAX);
    }

    private static Path real(Path path, int linksLeft) {
        Path absolute = path.toAbsolutePath();
        try {
            return absolute.toRealPath();
        } catch (IOException _) {
            Path parent = absolute.getParent();
            if (parent == null) {
                return absolute;
            }
            Path found = real(parent, linksLeft).resolve(absolute.getFileName()).normalize();
            try {
                return linksLeft == 0
                        ? found
                        : real(found.resolveSibling(Files.readSymbolicLink(found)), linksLeft - 1);
            } catch (IOException _) {
                // It is no link.
                return found;
            }
        }
    }

    private static Stream<List<String>> entries(String table) {
        return table.lines()
                .map(FIELDS::splitToList)
                .filter(fields -> fields.size() >= 2
                        && !fields.getFirst().startsWith("#")
                        && fields.get(1).startsWith("/"));
    }

    private static Path mountPoint(List<String> fields) {
        return Path.of(ESCAPE.matcher(fields.get(1))
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8)))));
    }

    private static String readIfThere(Path file) {
        try {
            return new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
