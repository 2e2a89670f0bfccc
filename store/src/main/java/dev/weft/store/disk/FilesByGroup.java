package dev.weft.store.disk;

import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A set of files that can be asked about one copy group at a time, from any thread. It keeps no object for a file, only
 * 40 to 60 bytes of an array, since a node may have millions. Its iterator sees each group as it was at one moment.
 */
public final class FilesByGroup extends AbstractSet<FileRef> {
    /** A number of files, and their bytes. */
    public record Amount(long files, long bytes) {
        public static final Amount NONE = new Amount(0, 0);
    }

    private final Map<Integer, Table> tables = new HashMap<>();
    private int files;
    private long bytes;
    private long changes;

    @Override
    public synchronized boolean add(FileRef file) {
        Table table = tables.computeIfAbsent(file.group(), _ -> new Table());
        return table.add(file) && count(table, file, 1);
    }

    @Override
    public synchronized boolean remove(Object object) {
        if (!(object instanceof FileRef file) || !(tables.get(file.group()) instanceof Table table)) {
            return false;
        }
        if (table.files == 1 && table.contains(file)) {
            tables.remove(file.group());
        }
        return table.remove(file) && count(table, file, -1);
    }

    @Override
    public synchronized boolean contains(Object object) {
        return object instanceof FileRef file
                && tables.get(file.group()) instanceof Table table
                && table.contains(file);
    }

    @Override
    public synchronized int size() {
        return files;
    }

    @Override
    public Iterator<FileRef> iterator() {
        return groups().stream().flatMap(group -> in(group).stream()).iterator();
    }

    public synchronized void removeGroup(int group) {
        if (tables.remove(group) instanceof Table table) {
            files -= table.files;
            bytes -= table.bytes;
        }
    }

    public synchronized Set<Integer> groups() {
        return new TreeSet<>(tables.keySet());
    }

    public synchronized List<FileRef> in(int group) {
        return tables.get(group) instanceof Table table ? table.list(group) : List.of();
    }

    public synchronized Amount amount() {
        return new Amount(files, bytes);
    }

    public synchronized Amount amountIn(int group) {
        return tables.get(group) instanceof Table table ? new Amount(table.files, table.bytes) : Amount.NONE;
    }

    /** A number that is the same at two times only if the group has the same files at both. */
    public synchronized long versionOf(int group) {
        return tables.get(group) instanceof Table table ? table.version : 0;
    }

    private boolean count(Table table, FileRef file, int change) {
        table.version = ++changes;
        table.files += change;
        table.bytes += change * file.size();
        files += change;
        bytes += change * file.size();
        return true;
    }

    /** One group's files, in a hash table with linear probing. A slot has the lease, the serial, the size and a tag. */
    private static final class Table {
        private static final int WORDS = 4;
        private static final int SLOTS_MIN = 4;
        private static final long MANIFEST = 1L << 32;
        private static final long TAKEN = 1L << 33;

        private long[] words = new long[WORDS * SLOTS_MIN];
        private int files;
        private long bytes;
        private long version;

        boolean contains(FileRef file) {
            return isTaken(find(file));
        }

        boolean add(FileRef file) {
            fit();
            int at = find(file);
            if (isTaken(at)) {
                return false;
            }
            words[at] = file.id().lease();
            words[at + 1] = file.id().serial();
            words[at + 2] = file.size();
            words[at + 3] = tagOf(file);
            return true;
        }

        boolean remove(FileRef file) {
            fit();
            int gap = find(file);
            if (!isTaken(gap)) {
                return false;
            }
            // Entries that were pushed past the gap move up, or a search for them would stop at it.
            for (int at = next(gap); isTaken(at); at = next(at)) {
                if (distance(home(words[at], words[at + 1]), at) >= distance(gap, at)) {
                    System.arraycopy(words, at, words, gap, WORDS);
                    gap = at;
                }
            }
            words[gap + 3] = 0;
            return true;
        }

        List<FileRef> list(int group) {
            List<FileRef> found = new ArrayList<>(files);
            for (int at = 0; at < words.length; at += WORDS) {
                if (isTaken(at)) {
                    var id = new FileId(words[at], words[at + 1]);
                    long tag = words[at + 3];
                    found.add(new FileRef(id, group, words[at + 2], (int) tag, (tag & MANIFEST) != 0));
                }
            }
            return found;
        }

        /** Keeps the table between a quarter and four fifths full. It comes before a change, so a want of memory spoils none. */
        private void fit() {
            long slots = words.length / WORDS;
            if (5L * (files + 1) <= 4 * slots && 4L * (files + SLOTS_MIN) >= slots) {
                return;
            }
            long[] old = words;
            words = new long[Math.toIntExact(WORDS * (SLOTS_MIN + 15L * files / 8))];
            for (int from = 0; from < old.length; from += WORDS) {
                if (old[from + 3] != 0) {
                    System.arraycopy(
                            old, from, words, find(old[from], old[from + 1], old[from + 2], old[from + 3]), WORDS);
                }
            }
        }

        private int find(FileRef file) {
            return find(file.id().lease(), file.id().serial(), file.size(), tagOf(file));
        }

        /** The slot that has the file, or else the one that would take it. */
        private int find(long lease, long serial, long size, long tag) {
            int at = home(lease, serial);
            while (isTaken(at)
                    && !(words[at + 1] == serial
                            && words[at] == lease
                            && words[at + 2] == size
                            && words[at + 3] == tag)) {
                at = next(at);
            }
            return at;
        }

        private int home(long lease, long serial) {
            long mixed = (serial + Long.rotateLeft(lease, 32)) * 0x9E3779B97F4A7C15L;
            return WORDS * (int) ((mixed >>> 32) % (words.length / WORDS));
        }

        private boolean isTaken(int at) {
            return words[at + 3] != 0;
        }

        private int next(int at) {
            return (at + WORDS) % words.length;
        }

        private int distance(int from, int to) {
            return Math.floorMod(to - from, words.length);
        }

        private static long tagOf(FileRef file) {
            return TAKEN | (file.manifest() ? MANIFEST : 0) | Integer.toUnsignedLong(file.checksum());
        }
    }
}
