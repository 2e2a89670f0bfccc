package dev.weft.sql.io.lost;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.backup.Fan;
import dev.weft.store.backup.FileSet;
import dev.weft.training.job.records.JobDrawings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The files that a snapshot needs and that cannot be read now. What a manifest among them lists is not known.
 *
 * @param lost those of which no holder has a good copy
 * @param unreachable how many others have only holders that do not answer
 */
public record LostFiles(FileSet lost, long unreachable) {
    private static final int FILES_PER_QUESTION = 10_000;
    private static final int READ_BYTES = 1 << 20;

    public static LostFiles in(Snapshot snapshot, Store store, Fan fan) {
        return among(NeededFiles.of(needers(snapshot), store, fan), store, fan);
    }

    /** The records that need files. What a job has drawn is left out, since it draws that again by itself. */
    static List<Entry> needers(Snapshot snapshot) {
        return snapshot.scan("").stream()
                .filter(record -> !record.roots().isEmpty() && !record.key().startsWith(JobDrawings.PREFIX))
                .toList();
    }

    /** The lost files among this one and those that it lists. */
    static Stream<FileRef> under(FileRef root, Store store, Fan fan) {
        return among(NeededFiles.of(Stream.of(root.toString()), store, fan), store, fan).lost().stream();
    }

    public static LostFiles among(FileSet needed, Store store, Fan fan) {
        var lost = new FileSet();
        var unreachable = new AtomicLong();
        // Each try at holders that are silent takes seconds.
        Set<Integer> silentGroups = ConcurrentHashMap.newKeySet();
        Function<FileRef, Optional<FileRef>> ifLost = file -> {
            try {
                if (!silentGroups.contains(file.group())) {
                    readThrough(file, store);
                    return Optional.empty();
                }
            } catch (LostFileException _) {
                return Optional.of(file);
            } catch (UnreadableFileException _) {
                silentGroups.add(file.group());
            }
            unreachable.incrementAndGet();
            return Optional.empty();
        };
        Iterators.partition(needed.stream().iterator(), FILES_PER_QUESTION)
                .forEachRemaining(
                        some -> fan.map(unlocated(some, store), ifLost).forEach(file -> file.ifPresent(lost::add)));
        return new LostFiles(lost, unreachable.get());
    }

    /** Those of the files that no holder says it has. */
    public static List<FileRef> unlocated(List<FileRef> files, Store store) {
        return List.copyOf(Maps.filterValues(store.locate(files), List::isEmpty).keySet());
    }

    /** Only a read tells holders that are silent from those that say no, and two damaged copies may still add up to one. */
    private static void readThrough(FileRef file, Store store) {
        var buffer = ByteBuffer.allocate((int) Math.min(READ_BYTES, file.size()));
        for (long position = 0; position < file.size(); position += READ_BYTES) {
            store.read(file, position, buffer.clear().limit((int) Math.min(READ_BYTES, file.size() - position)));
        }
    }
}
