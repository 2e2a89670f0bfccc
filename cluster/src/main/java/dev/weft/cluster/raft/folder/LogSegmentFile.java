package dev.weft.cluster.raft.folder;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Comparator.comparingLong;

import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.raft.log.LogPosition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * What can be read of one file of Ratis's log. We read these ourselves, because Ratis cuts and deletes them as it reads,
 * and takes some damage for an unfinished write. A file is a header, then entries, then zeros. An entry is its length,
 * its message, and a checksum of both.
 *
 * @param namedEnd the last index according to the file's name; it is empty for the segment that was being written
 * @param last the last of the entries that are sound and in order
 * @param soundBytes where that entry ends
 * @param garbled whether the file holds anything but the header, those entries and zeros
 * @param marked whether any of those entries shows that the folder had a {@link ConfirmedMark}
 * @param configurations those of the entries that name the voters
 */
public record LogSegmentFile(
        Path path,
        long start,
        OptionalLong namedEnd,
        LogPosition last,
        int soundBytes,
        boolean garbled,
        boolean marked,
        List<LogEntryProto> configurations) {
    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");

    /** Reads all segments in a directory, and returns them by their starts, the longer first. */
    static List<LogSegmentFile> allIn(Path directory) throws IOException {
        List<LogSegmentFile> segments = new ArrayList<>();
        if (!Files.notExists(directory)) {
            try (Stream<Path> files = Files.list(directory)) {
                for (Path file : files.toList()) {
                    Matcher name = NAME.matcher(file.getFileName().toString());
                    if (name.matches()) {
                        segments.add(read(file, name));
                    }
                }
            }
        }
        segments.sort(comparingLong(LogSegmentFile::start).thenComparingLong(segment -> -segment.end()));
        return segments;
    }

    private static LogSegmentFile read(Path file, Matcher name) throws IOException {
        boolean open = name.group(1) != null;
        long start = Long.parseLong(name.group(open ? 1 : 2));
        OptionalLong namedEnd = open ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(name.group(3)));
        return read(file, start, namedEnd);
    }

    private static LogSegmentFile read(Path file, long start, OptionalLong namedEnd) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        List<LogEntryProto> configurations = new ArrayList<>();
        LogPosition last = LogPosition.NONE;
        int offset = HEADER.length;
        boolean marked = false;
        // What lies beyond the end in the name was cut off, and is back because Ratis did not sync that.
        for (long index = start; index <= namedEnd.orElse(Long.MAX_VALUE); index++) {
            Optional<Framed> framed = Framed.at(bytes, offset);
            if (framed.isEmpty() || framed.get().entry.getIndex() != index) {
                break;
            }
            LogEntryProto entry = framed.get().entry;
            last = new LogPosition(entry.getTerm(), index);
            offset = framed.get().end;
            marked |= LogEntries.wasWrittenUnderAMark(entry);
            if (entry.hasConfigurationEntry()) {
                configurations.add(entry);
            }
        }
        boolean headed = Arrays.equals(HEADER, Arrays.copyOf(bytes, HEADER.length));
        boolean garbled = IntStream.range(headed ? offset : 0, bytes.length).anyMatch(at -> bytes[at] != 0);
        return new LogSegmentFile(file, start, namedEnd, last, offset, garbled, marked, configurations);
    }

    private record Framed(LogEntryProto entry, int end) {
        static Optional<Framed> at(byte[] bytes, int offset) {
            if (offset >= bytes.length || bytes[offset] == 0) {
                return Optional.empty();
            }
            try {
                CodedInputStream in = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
                byte[] message = in.readByteArray();
                int length = in.getTotalBytesRead();
                int checksum = Integer.reverseBytes(in.readRawLittleEndian32());
                return checksum == checksum(bytes, offset, length)
                        ? Optional.of(new Framed(LogEntryProto.parseFrom(message), offset + length + Integer.BYTES))
                        : Optional.empty();
            } catch (IOException _) {
                // The bytes are in memory, so this says that they are no entry.
                return Optional.empty();
            }
        }
    }

    /** Writes a segment that has just this entry. */
    static void write(Path directory, LogEntryProto entry) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(HEADER);
        entry.writeDelimitedTo(out);
        int checksum = checksum(out.toByteArray(), HEADER.length, out.size() - HEADER.length);
        out.write(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
        DurableFiles.replace(directory.resolve(name(entry.getIndex(), entry.getIndex())), out.toByteArray());
    }

    /** The index of the last sound entry, or the one before the start if there is none. */
    long end() {
        return isEmpty() ? start - 1 : last.index();
    }

    boolean isEmpty() {
        return last.equals(LogPosition.NONE);
    }

    public boolean isWhole() {
        return !garbled && namedEnd.orElse(end()) == end();
    }

    /** Writes the sound entries to the disk anew, as a finished segment in the place of this one. */
    void rewrite() throws IOException {
        byte[] bytes = Arrays.copyOf(Files.readAllBytes(path), soundBytes);
        System.arraycopy(HEADER, 0, bytes, 0, HEADER.length);
        DurableFiles.replace(path, bytes);
        DurableFiles.rename(path, path.resolveSibling(name(start, end())));
    }

    /** Leaves no entry beyond the index. The new name does that at once, and the bytes follow. */
    void cutAfter(long index) throws IOException {
        if (start > index) {
            Files.delete(path);
            DurableFiles.sync(path.getParent());
        } else if (end() > index) {
            Path cut = path.resolveSibling(name(start, index));
            DurableFiles.rename(path, cut);
            read(cut, start, OptionalLong.of(index)).rewrite();
        }
    }

    private static String name(long start, long end) {
        return "log_" + start + "-" + end;
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
