package dev.weft.server.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import dev.weft.cluster.base.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file that a command writes for its user. It appears whole or not at all, a link keeps leading to it, and it keeps the group, the permissions
 * and the access control list of the file that it replaces. A pipe, a device or a file that the caller has opened is a stream, which is written as it stands.
 */
public final class OutputFile {
    public static final String INCOMPLETE = "The output is incomplete";

    /** These names stand for a file that the caller has opened, and which must not be replaced. */
    private static final Pattern OPEN_FILE = Pattern.compile("/dev/std(out|err)|/(dev|proc/\\w+)/fd/\\d+");

    private static final String DRAFT_ENDING = ".partial";
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rw-------");

    /** Writes what it gets from a gateway. */
    public interface Source<T> {
        T write(Gateway gateway, OutputStream out) throws IOException, InterruptedException;
    }

    private final Path target;
    private final Path draft;
    private final boolean stream;

    public OutputFile(Path name) throws IOException {
        target = behindLinks(name);
        // Two commands must not write into each other's draft.
        draft = target.resolveSibling(draftPrefix() + ProcessHandle.current().pid() + DRAFT_ENDING);
        stream = isOpenFile(target) || Files.exists(target) && !Files.isRegularFile(target);
    }

    /** The file itself, behind any links. */
    public Path target() {
        return target;
    }

    public boolean isStream() {
        return stream;
    }

    /** Writes and publishes the file. If a gateway is lost, a file is begun again with the next, which a stream cannot be. */
    public <T> T fetch(GatewayOptions server, Source<T> source) throws IOException, SQLException {
        if (stream) {
            try (OutputStream out = open()) {
                return server.once(gateway -> source.write(gateway, out), () -> INCOMPLETE);
            }
        }
        Interruption.advise(() -> target + " is either whole or as it was before");
        T result = server.inTurn(gateway -> {
            try (OutputStream out = open()) {
                return source.write(gateway, out);
            }
        });
        publish();
        return result;
    }

    /** Begins the contents. Unless this is a stream, nobody sees them before {@link #publish}. */
    public OutputStream open() throws IOException {
        return stream ? new FileOutputStream(target.toFile(), true) : createDraft();
    }

    public void publish() throws IOException {
        if (!stream) {
            DurableFiles.sync(draft);
            DurableFiles.rename(draft, target);
        }
    }

    /** Where a name leads, even if no file is there yet. */
    private static Path behindLinks(Path name) throws IOException {
        Path path = name.toAbsolutePath();
        while (!isOpenFile(path) && Files.isSymbolicLink(path)) {
            try {
                // This throws for a loop, and for another user's link that the system would not follow, as in /tmp.
                Files.readAttributes(path, BasicFileAttributes.class);
            } catch (NoSuchFileException _) {
                // The file is still to be made.
            }
            path = path.resolveSibling(Files.readSymbolicLink(path));
        }
        return path;
    }

    private static boolean isOpenFile(Path path) {
        return OPEN_FILE.matcher(path.normalize().toString()).matches();
    }

    /** The dot hides a draft from whatever reads its folder as a table. */
    private String draftPrefix() {
        return "." + target.getFileName() + ".";
    }

    /** A command that is killed leaves its draft, which nobody sees. The next that writes the same file removes it. */
    private void removeAbandonedDrafts() {
        Pattern drafts = Pattern.compile(Pattern.quote(draftPrefix()) + "(\\d{1,9})" + Pattern.quote(DRAFT_ENDING));
        try (DirectoryStream<Path> folder = Files.newDirectoryStream(draft.getParent())) {
            for (Path file : folder) {
                Matcher name = drafts.matcher(file.getFileName().toString());
                if (name.matches()
                        && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (IOException | DirectoryIteratorException _) {
            // One may be allowed to write in a folder, but not to list it or to remove others' files.
        }
    }

    /** Makes a new file, whatever someone has put under its name, that is at no moment open to more users than the target. */
    private OutputStream createDraft() throws IOException {
        draft.toFile().deleteOnExit();
        Files.deleteIfExists(draft);
        removeAbandonedDrafts();
        if (!Files.exists(target)) {
            return Files.newOutputStream(draft, CREATE_NEW);
        }
        PosixFileAttributes old = Files.readAttributes(target, PosixFileAttributes.class);
        OutputStream out = Channels.newOutputStream(Files.newByteChannel(
                draft, Set.of(CREATE_NEW, WRITE), PosixFilePermissions.asFileAttribute(OWNER_ONLY)));
        try {
            admitThoseOfTarget(old);
            return out;
        } catch (IOException e) {
            out.close();
            throw e;
        }
    }

    /** The draft stays its owner's alone if the target's rights would admit other people under the draft's group. */
    private void admitThoseOfTarget(PosixFileAttributes old) throws IOException {
        var view = Files.getFileAttributeView(draft, PosixFileAttributeView.class, NOFOLLOW_LINKS);
        boolean hasSameGroup = keepGroup(view, old);
        Optional<byte[]> list = AccessControlList.read(target);
        if (list.isPresent() && hasSameGroup) {
            AccessControlList.write(draft, list.get());
        } else if (list.isEmpty() && (hasSameGroup || treatsGroupAsOthers(old.permissions()))) {
            // The draft may have got a list from its folder.
            AccessControlList.remove(draft);
            view.setPermissions(old.permissions());
        }
    }

    /** Gives a file the old one's group, which only its members can, and returns whether it has that now. */
    private static boolean keepGroup(PosixFileAttributeView file, PosixFileAttributes old) throws IOException {
        try {
            if (!file.readAttributes().group().equals(old.group())) {
                file.setGroup(old.group());
            }
            return true;
        } catch (FileSystemException _) {
            return false;
        }
    }

    private static boolean treatsGroupAsOthers(Set<PosixFilePermission> permissions) {
        return permissions.contains(GROUP_READ) == permissions.contains(OTHERS_READ)
                && permissions.contains(GROUP_WRITE) == permissions.contains(OTHERS_WRITE);
    }
}
