package dev.weft.store.backup;

import com.google.common.collect.Iterators;
import dev.weft.store.FileRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What one listing found among an archive's files. It reads none of them: a file has its name only once it is whole. */
public final class Inventory {
    private static final Pattern BY_ID = Pattern.compile("[fm](-[0-9a-z]{1,13}){2}");

    private static final int DELETIONS_PER_NOTICE = 64;

    /** References that have only a kind, an id and a size. */
    private final FileSet byId = new FileSet();

    private final FileSet spares = new FileSet();

    /** The files of formats 1 and 2, which were written in place. */
    private final FileSet byReference = new FileSet();

    private final List<String> drafts = new ArrayList<>();

    private Inventory() {}

    public static Inventory of(Archive archive) throws IOException {
        var inventory = new Inventory();
        archive.target().list(Archive.FILES, inventory::note);
        return inventory;
    }

    private void note(BackupTarget.Item item) {
        Matcher name = BY_ID.matcher(item.name());
        try {
            if (name.matches()) {
                byId.add(partialReference(item.name(), item.size()));
            } else if (name.lookingAt() && item.name().equals(name.group() + Archive.SPARE)) {
                spares.add(partialReference(name.group(), item.size()));
            } else if (name.lookingAt() && item.name().endsWith(".draft")) {
                drafts.add(item.name());
            } else {
                byReference.add(FileRef.parse(item.name()));
            }
        } catch (IllegalArgumentException _) {
            // It is not ours, and is left alone.
        }
    }

    private static FileRef partialReference(String kindAndId, long size) {
        return FileRef.parse(kindAndId + "-0-" + Long.toString(size, Character.MAX_RADIX) + "-0");
    }

    /**
     * What another writer may still delete does not count.
     *
     * @param vouchedFor the files of finished backups
     */
    boolean hasWhole(FileRef file, FileSet vouchedFor, Predicate<String> mayStillGo) {
        String name = Archive.nameOf(file);
        if (byId.contains(file) && !mayStillGo.test(name)) {
            return isWholeIn(byId, file);
        }
        return (isWholeIn(spares, file) && !mayStillGo.test(name + Archive.SPARE))
                || (byReference.contains(file)
                        && vouchedFor.contains(file)
                        && !mayStillGo.test(Archive.FILES + "/" + file));
    }

    public boolean hasWhole(FileRef file, FileSet vouchedFor) {
        return hasWhole(file, vouchedFor, _ -> false);
    }

    private static boolean isWholeIn(FileSet found, FileRef file) {
        int position = found.positionOf(file);
        return position >= 0 && found.get(position).size() == file.size();
    }

    /** Deletes the drafts, and the files that pass the test, which may go only by their ids. */
    void delete(Predicate<FileRef> unneeded, ArchiveDeletions deletions) throws IOException {
        Iterator<String> names = Iterators.concat(
                drafts.stream().map(name -> Archive.FILES + "/" + name).iterator(),
                byId.stream().filter(unneeded).map(Archive::nameOf).iterator(),
                spares.stream()
                        .filter(unneeded)
                        .map(file -> Archive.nameOf(file) + Archive.SPARE)
                        .iterator(),
                byReference.stream()
                        .filter(unneeded)
                        .map(file -> Archive.FILES + "/" + file)
                        .iterator());
        for (var batches = Iterators.partition(names, DELETIONS_PER_NOTICE); batches.hasNext(); ) {
            deletions.delete(batches.next());
        }
    }
}
