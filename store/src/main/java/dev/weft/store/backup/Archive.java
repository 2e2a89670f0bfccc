package dev.weft.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.Json;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.disk.VerifiedInput;
import dev.weft.store.node.ManifestCache;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/**
 * The backups in one target. They share {@code files/}, where each file is named by its id and has the bytes that it has in the store, so
 * its reference verifies it. Each backup has a list of its files and an index in {@code dates/}, and counts once it has both.
 * A third item marks it as open while it is written or deleted. So a half without that mark is a backup that has lost its other half.
 *
 * <p>Formats 1 and 2 have one backup, whose index also lists its files. Those are named by their references, and manifests are JSON.
 */
public record Archive(TargetAddress address, BackupTarget target) implements AutoCloseable {
    static final String FILES = "files";

    /** Ends the name under which a file is saved while a paused writer may still delete its usual one. */
    static final String SPARE = ".spare";

    static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX").withZone(ZoneOffset.UTC);

    private static final String MARK = "weft-backups";
    private static final String DATES = "dates";
    private static final String INDEX = ".json.gz";
    private static final String LIST = ".files.gz";
    private static final String OPEN = ".open";
    private static final String SINGLE_INDEX = "backup.json.gz";
    private static final String SINGLE_LOCK = "backup.lock";
    private static final Pattern DATE_NAME = Pattern.compile("(\\d{9}-[\\w-]+)(\\.json\\.gz|\\.files\\.gz)");
    private static final Pattern TIME_IN_NAME = Pattern.compile("\\d{8}T\\d{6}Z");

    /** Format 3 marked nothing as open, and its names do not end with their format. */
    private static final Pattern NAME_OF_FORMAT_3 = Pattern.compile("\\d{9}-" + TIME_IN_NAME + "-\\p{XDigit}{8}");

    /** A backup's index or list is missing, or cannot be understood. That harms no other backup. */
    public static final class Damaged extends ClusterException {
        private Damaged(String message, Exception cause) {
            super(message, cause);
        }
    }

    /** One backup. The names begin with a count, so their order rests on no clock. */
    public record Dated(String name) {
        private static final Dated SINGLE = new Dated("000000000");

        /** When it was taken, to the second. The name of a backup of format 1 or 2 does not say. */
        public Optional<Instant> takenAt() {
            return TIME_IN_NAME
                    .matcher(name)
                    .results()
                    .findFirst()
                    .map(time -> TIME.parse(time.group(), Instant::from));
        }

        private boolean isOfFormatThree() {
            return NAME_OF_FORMAT_3.matcher(name).matches();
        }

        private String item(String suffix) {
            return equals(SINGLE) ? SINGLE_INDEX : DATES + "/" + name + suffix;
        }
    }

    private record Header(int format) {}

    private record SingleIndex(Map<String, Integer> checksums) {}

    /** The backups that were finished, oldest first. Some may have been damaged since. */
    public List<Dated> dates() throws IOException {
        Set<String> names = namesOfDates();
        Stream<Dated> dates = names.stream()
                .map(DATE_NAME::matcher)
                .filter(name -> name.matches() && isFinished(name.group(1), names))
                .map(name -> new Dated(name.group(1)))
                .distinct();
        return Stream.concat(target.has(SINGLE_INDEX) ? Stream.of(Dated.SINGLE) : Stream.empty(), dates)
                .toList();
    }

    private static boolean isFinished(String date, Set<String> names) {
        return !names.contains(date + OPEN) || names.containsAll(List.of(date + INDEX, date + LIST));
    }

    /** In format 3, a backup or an expiry that broke off left a list alone, just as the loss of an index does. */
    boolean mayHaveBrokenOff(Dated date) throws IOException {
        return date.isOfFormatThree() && !target.has(date.item(INDEX));
    }

    public <T> T index(Dated date, Class<T> type) throws IOException {
        try (var in = new GZIPInputStream(target.open(date.item(INDEX)))) {
            byte[] json = in.readAllBytes();
            int format = Json.read(json, Header.class).format();
            if (!DataFormat.isReadable(format)) {
                throw new ClusterException(
                        "the backup in %s %s".formatted(address, DataFormat.describeUnreadable(format)));
            }
            return Json.read(json, type);
        } catch (ZipException | EOFException | IllegalArgumentException e) {
            throw damaged(date, INDEX, "damaged", e);
        } catch (NoSuchFileException e) {
            String doubt = ", so that backup may have broken off. Choose another with --date, or put the file back";
            throw damaged(date, INDEX, date.isOfFormatThree() ? "missing" + doubt : "missing", e);
        }
    }

    /** @throws Damaged if the backup's index is */
    void checkIndex(Dated date) throws IOException {
        index(date, Header.class);
    }

    public FileSet filesOf(List<Dated> dates) throws IOException {
        return filesOf(dates, damage -> {
            throw damage;
        });
    }

    /** The files of those of the backups whose lists are sound. */
    public FileSet filesOf(List<Dated> dates, Consumer<Damaged> onDamage) throws IOException {
        var files = new FileSet();
        for (Dated date : dates) {
            try {
                FileSet listed = listOf(date);
                if (dates.size() == 1) {
                    return listed;
                }
                listed.stream().forEach(files::add);
            } catch (Damaged e) {
                onDamage.accept(e);
            }
        }
        return files;
    }

    private FileSet listOf(Dated date) throws IOException {
        var files = new FileSet();
        if (date.equals(Dated.SINGLE)) {
            index(date, SingleIndex.class).checksums().keySet().forEach(name -> files.add(FileRef.parse(name)));
            return files;
        }
        try (var lines =
                new BufferedReader(new InputStreamReader(new GZIPInputStream(target.open(date.item(LIST))), UTF_8))) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                files.add(FileRef.parse(line));
            }
        } catch (ZipException | EOFException | IllegalArgumentException e) {
            throw damaged(date, LIST, "damaged", e);
        } catch (NoSuchFileException e) {
            throw damaged(date, LIST, "missing", e);
        }
        return files;
    }

    /** Reads a file's bytes to their end, and leaves nothing behind if that fails. */
    interface Reading<T> {
        T of(InputStream bytes) throws IOException;
    }

    /**
     * Tries each name that a file may have, until one gives its bytes.
     *
     * @throws VerifiedInput.Mismatch if none does
     */
    <T> T read(FileRef file, Reading<T> reading) throws IOException {
        String byReference = FILES + "/" + file;
        for (String name : List.of(nameOf(file), nameOf(file) + SPARE, byReference)) {
            try (InputStream bytes = target.open(name)) {
                boolean isJson = file.manifest() && name.equals(byReference);
                return reading.of(new VerifiedInput(file, isJson ? fromJson(file, bytes) : bytes));
            } catch (NoSuchFileException | VerifiedInput.Mismatch _) {
                // The next name may have a sound copy.
            }
        }
        throw new VerifiedInput.Mismatch(file);
    }

    private static InputStream fromJson(FileRef file, InputStream json) throws IOException {
        try {
            return new ByteArrayInputStream(ManifestCache.encode(Json.read(json.readAllBytes(), Manifest.class))
                    .array());
        } catch (IllegalArgumentException _) {
            throw new VerifiedInput.Mismatch(file);
        }
    }

    public Manifest manifest(FileRef file) {
        try {
            return read(file, bytes -> ManifestCache.decode(file, ByteBuffer.wrap(bytes.readAllBytes())));
        } catch (VerifiedInput.Mismatch e) {
            throw new ClusterException(describeDamage(file), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String describeDamage(FileRef file) {
        return "%s/%s is missing or damaged".formatted(address, nameOf(file));
    }

    /** The kind and the id, which are the first three parts of a reference. */
    public static String nameOf(FileRef file) {
        return FILES + "/" + String.join("-", Arrays.copyOf(file.toString().split("-", -1), 3));
    }

    /** Makes an empty place into an archive, and refuses one that holds other things. */
    void establish() throws IOException {
        if (target.has(MARK)) {
            return;
        }
        if (!target.prepare() && !target.has(SINGLE_LOCK) && !target.has(MARK) && dates().isEmpty()) {
            throw new ClusterException(address + " is neither empty nor a backup");
        }
        target.put(MARK, new byte[0]);
        // A writer of format 2 would delete every file that it does not know, but refuses a folder without this.
        target.delete(SINGLE_LOCK);
        target.sync("");
    }

    /** Writes the list of a backup that follows these. It counts once it is {@linkplain #confirm confirmed}. */
    Dated announce(List<Dated> earlier, String label, FileSet files) throws IOException {
        int count = earlier.isEmpty() ? 0 : Integer.parseInt(earlier.getLast().name(), 0, 9, 10);
        var date = new Dated("%09d-%s-%d".formatted(count + 1, label, DataFormat.CURRENT));
        var bytes = new ByteArrayOutputStream();
        try (var lines = new PrintWriter(new GZIPOutputStream(bytes), false, UTF_8)) {
            files.stream().forEach(lines::println);
        }
        target.sync(FILES);
        markAsOpen(date);
        target.put(date.item(LIST), bytes.toByteArray());
        return date;
    }

    void confirm(Dated date, Object index) throws IOException {
        target.put(date.item(INDEX), Json.pack(index));
        target.sync(DATES);
    }

    private void markAsOpen(Dated date) throws IOException {
        target.put(date.item(OPEN), new byte[0]);
        target.sync(DATES);
    }

    /** Only for a backup that is whole and that no other writer can have taken for unfinished, or for one that is gone. */
    void markAsClosed(Dated date) throws IOException {
        target.delete(date.item(OPEN));
        target.sync(DATES);
    }

    /**
     * Deletes the halves of open backups. Afterwards no writer that has lost its claim can complete one. Their marks stay, since such a
     * writer may still add its index.
     */
    void dropUnfinished(TargetClaim claim) throws IOException {
        Set<String> names = namesOfDates();
        claim.check();
        for (String name : names) {
            Matcher parts = DATE_NAME.matcher(name);
            if (parts.lookingAt() && !(parts.matches() && isFinished(parts.group(1), names))) {
                target.delete(DATES + "/" + name);
            }
        }
        target.sync(DATES);
    }

    void drop(Dated date) throws IOException {
        if (date.equals(Dated.SINGLE)) {
            target.delete(SINGLE_INDEX);
            target.sync("");
            return;
        }
        markAsOpen(date);
        target.delete(date.item(INDEX));
        target.delete(date.item(LIST));
        target.sync(DATES);
        markAsClosed(date);
    }

    private Set<String> namesOfDates() throws IOException {
        Set<String> names = new TreeSet<>();
        target.list(DATES, item -> names.add(item.name()));
        return names;
    }

    private Damaged damaged(Dated date, String suffix, String state, Exception cause) {
        return new Damaged(
                "%s/%s is %s; delete %s to give up that backup"
                        .formatted(address, date.item(suffix), state, date.item(".*")),
                cause);
    }

    @Override
    public void close() {
        target.close();
    }
}
