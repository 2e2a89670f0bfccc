package dev.weft.server.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The list of further users and groups that Linux admits to a file. Java cannot see it. Where there is one, what Java takes for the
 * group's permissions is the most that anyone on the list may do.
 */
final class AccessControlList {
    private static final String ATTRIBUTE = "system.posix_acl_access";
    private static final long BYTES_MAX = 64 << 10;
    private static final int NO_SUCH_ATTRIBUTE = 61;
    private static final int NOT_SUPPORTED = 95;

    private static final Charset FILE_NAMES = Charset.forName(System.getProperty("sun.jnu.encoding"));
    private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
    private static final long ERRNO_OFFSET = CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    private AccessControlList() {}

    /** A file's list in the form in which Linux keeps it. */
    static Optional<byte[]> read(Path file) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment list = arena.allocate(BYTES_MAX);
            long size = call("lgetxattr", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG), file, list, BYTES_MAX);
            return size <= 0
                    ? Optional.empty()
                    : Optional.of(list.asSlice(0, size).toArray(JAVA_BYTE));
        }
    }

    /** Gives a file a list, and with it the permissions that are part of that. */
    static void write(Path file, byte[] list) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            var signature = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
            if (call("lsetxattr", signature, file, arena.allocateFrom(JAVA_BYTE, list), (long) list.length, 0) < 0) {
                throw new FileSystemException(file.toString(), null, "it cannot have an access control list");
            }
        }
    }

    static void remove(Path file) throws IOException {
        call("lremovexattr", FunctionDescriptor.of(JAVA_INT), file);
    }

    /**
     * Calls a function whose first arguments are a file and the name of an attribute. The signature and the arguments leave those out.
     *
     * @return a negative number if the file has no list, or can have none
     */
    private static long call(String function, FunctionDescriptor signature, Path file, Object... arguments)
            throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(CALL_STATE);
            byte[] name = file.toString().getBytes(FILE_NAMES);
            MemorySegment path = arena.allocate(name.length + 1L).copyFrom(MemorySegment.ofArray(name));
            List<Object> all = new ArrayList<>(List.of(state, path, arena.allocateFrom(ATTRIBUTE)));
            all.addAll(List.of(arguments));
            long result = invoke(function, signature.insertArgumentLayouts(0, ADDRESS, ADDRESS), all);
            int errno = state.get(JAVA_INT, ERRNO_OFFSET);
            if (result < 0 && errno != NO_SUCH_ATTRIBUTE && errno != NOT_SUPPORTED) {
                throw new FileSystemException(
                        file.toString(), null, "its access control list gives the error " + errno);
            }
            return result;
        }
    }

    private static long invoke(String function, FunctionDescriptor signature, List<Object> arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            Object result = linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(function),
                            signature,
                            Linker.Option.captureCallState("errno"))
                    .invokeWithArguments(arguments);
            return ((Number) result).longValue();
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException(e);
        }
    }
}
