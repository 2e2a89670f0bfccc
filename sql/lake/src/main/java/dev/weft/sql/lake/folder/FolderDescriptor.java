package dev.weft.sql.lake.folder;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A folder that Linux holds open. Java makes folders and hard links only by their paths, on which someone else may swap a symbolic link
 * in at any moment, so these two are made by system calls of our own.
 */
final class FolderDescriptor implements AutoCloseable {
    /** The flags O_DIRECTORY and O_NOFOLLOW, whose numbers depend on the processor. */
    private static final int PLAIN_FOLDER_ONLY =
            System.getProperty("os.arch").matches("aarch64|ppc64.*") ? 0x4000 | 0x8000 : 0x10000 | 0x20000;

    private static final int WORKING_FOLDER = -100;
    private static final int AS_THE_UMASK_ALLOWS = 0777;
    private static final int NO_SUCH_FILE = 2;
    private static final int ALREADY_EXISTS = 17;

    private static final Charset FILE_NAMES = Charset.forName(System.getProperty("sun.jnu.encoding"));
    private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
    private static final long ERRNO_OFFSET = CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    private static final MethodHandle OPENAT = function("openat", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle MKDIRAT = function("mkdirat", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle LINKAT =
            function("linkat", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);
    private static final MethodHandle STRERROR = function("strerror", ADDRESS, JAVA_INT);

    private final Path path;
    private final int number;

    private FolderDescriptor(Path path, int number) {
        this.path = path;
        this.number = number;
    }

    /** Opens a folder at or below a root. Each folder on the way is opened from the one above it, and none may be a link. */
    static FolderDescriptor open(Path root, Path path) throws IOException {
        var folder = new FolderDescriptor(root, call(OPENAT, root, WORKING_FOLDER, root, PLAIN_FOLDER_ONLY));
        for (int depth = root.getNameCount(); depth < path.getNameCount(); depth++) {
            try (FolderDescriptor parent = folder) {
                Path name = path.getName(depth);
                Path below = parent.path.resolve(name);
                folder = new FolderDescriptor(below, call(OPENAT, below, parent.number, name, PLAIN_FOLDER_ONLY));
            }
        }
        return folder;
    }

    void createFolder(Path name) throws IOException {
        call(MKDIRAT, path.resolve(name), number, name, AS_THE_UMASK_ALLOWS);
    }

    /** Gives a file in this folder a second name there, unless that is taken. */
    void createLink(Path name, Path existing) throws IOException {
        call(LINKAT, path.resolve(name), number, existing, number, name, 0);
    }

    @Override
    public void close() throws IOException {
        call(CLOSE, path, number);
    }

    private static MethodHandle function(String name, MemoryLayout result, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(result, arguments),
                Linker.Option.captureCallState("errno"));
    }

    /** @param subject the file that a failure names */
    private static int call(MethodHandle function, Path subject, Object... arguments) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(CALL_STATE);
            List<Object> all = new ArrayList<>(List.of(state));
            for (Object argument : arguments) {
                all.add(argument instanceof Path name ? text(name, arena) : argument);
            }
            int result = (int) invoke(function, all);
            if (result < 0) {
                throw failure(subject.toString(), state);
            }
            return result;
        }
    }

    private static MemorySegment text(Path name, Arena arena) {
        byte[] bytes = name.toString().getBytes(FILE_NAMES);
        return arena.allocate(bytes.length + 1L).copyFrom(MemorySegment.ofArray(bytes));
    }

    private static IOException failure(String file, MemorySegment state) {
        int errno = state.get(JAVA_INT, ERRNO_OFFSET);
        return switch (errno) {
            case NO_SUCH_FILE -> new NoSuchFileException(file);
            case ALREADY_EXISTS -> new FileAlreadyExistsException(file);
            default -> {
                var reason = (MemorySegment) invoke(STRERROR, List.of(state, errno));
                yield new FileSystemException(
                        file, null, reason.reinterpret(Integer.MAX_VALUE).getString(0));
            }
        };
    }

    private static Object invoke(MethodHandle function, List<Object> arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException(e);
        }
    }
}
