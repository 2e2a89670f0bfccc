package dev.weft.sql.lake.folder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Gives a file on a mount what an ETag is on S3: its time of change, which no program can set, and its inode's number, which tells
 * apart two files of one moment. See journal/replaced-files.md.
 *
 * @param hasLastingNumbers whether the mount's inodes keep their numbers, on all nodes alike. Others, as under FUSE, may make them up
 */
public record ChangeTags(boolean hasLastingNumbers) {
    private static final String PREFIX = "changed ";
    private static final String INODE = " inode ";

    /** The tag of a file that was replaced while it was looked at. It matches none. */
    private static final String UNSTEADY = "unsteady";

    static ChangeTags on(Path mount) {
        try {
            return new ChangeTags(Files.getFileStore(mount)
                    .type()
                    .matches("ext[234]|xfs|btrfs|zfs|tmpfs|overlay|nfs4?|ceph|lustre|gpfs"));
        } catch (IOException _) {
            return new ChangeTags(false);
        }
    }

    /** @param found through the folder's descriptor. Java gives a time of change only for a path, which may lead elsewhere by now */
    String of(Path file, BasicFileAttributes found) throws IOException {
        try {
            Map<String, Object> now = Files.readAttributes(file, "unix:ctime,ino,fileKey,size", NOFOLLOW_LINKS);
            return Objects.equals(now.get("fileKey"), found.fileKey()) && Objects.equals(now.get("size"), found.size())
                    ? PREFIX
                            + ((FileTime) Objects.requireNonNull(now.get("ctime"))).toInstant()
                            + (hasLastingNumbers ? INODE + now.get("ino") : "")
                    : UNSTEADY;
        } catch (NoSuchFileException _) {
            return UNSTEADY;
        }
    }

    /** Whether two tags, of a mount or of S3, are of one content. One node may see inodes' numbers where another does not. */
    public static boolean match(String one, String other) {
        return one.contains(INODE) == other.contains(INODE)
                ? one.equals(other) && !one.equals(UNSTEADY)
                : timeOf(one).equals(timeOf(other));
    }

    /** A tag's time of change. An ETag has none. */
    public static Optional<Instant> timeOf(String tag) {
        return Optional.of(tag)
                .filter(text -> text.startsWith(PREFIX))
                .map(text -> Instant.parse(text.substring(PREFIX.length()).replaceFirst(INODE + ".*", "")));
    }
}
