package dev.weft.cluster.raft.folder;

import static java.util.Comparator.comparing;

import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.UnknownFormat;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.raft.log.LogPosition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;

/** A saved image of the catalog, which stands for the log up to a position. Its only checksum is that of gzip. */
public record ImageFile(Path path, LogPosition position) {
    private static final Pattern NAME = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");

    /** The images in a directory, the newest first. */
    static List<ImageFile> allIn(Path directory) throws IOException {
        if (Files.notExists(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> NAME.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> new ImageFile(
                            directory.resolve(name.group()),
                            new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))))
                    .sorted(comparing(ImageFile::position).reversed())
                    .toList();
        }
    }

    public static ImageFile write(Path directory, LogPosition position, CatalogState.Image image) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(CatalogMachine.FORMAT);
            Json.MAPPER.writeValue(out, image);
        }
        Path file = directory.resolve("snapshot." + position.term() + "_" + position.index());
        DurableFiles.replace(file, bytes.toByteArray());
        return new ImageFile(file, position);
    }

    /**
     * @throws IOException if the file cannot be read, which proves nothing about it
     * @throws UnknownFormat if it is sound, but another release wrote it
     */
    public boolean isSound() throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (NoSuchFileException _) {
            return false;
        }
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            int format = in.read();
            in.transferTo(OutputStream.nullOutputStream());
            CatalogMachine.checkFormat(format);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    public CatalogState.Image read() throws IOException {
        // Reading to the end checks gzip's CRC.
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(path)))) {
            int format = in.read();
            byte[] json = in.readAllBytes();
            CatalogMachine.checkFormat(format);
            return Json.read(json, CatalogState.Image.class);
        }
    }

    /** The image as Ratis knows it, with the digest by which a follower checks what it is sent. */
    SnapshotInfo describe() throws IOException {
        return new SingleFileSnapshotInfo(
                new FileInfo(path, MD5FileUtil.computeMd5ForFile(path.toFile())), position.term(), position.index());
    }

    /** Deletes the image, and the file with its digest that Ratis puts beside one that it has received. */
    public void delete() throws IOException {
        Files.deleteIfExists(path.resolveSibling(path.getFileName() + ".md5"));
        Files.deleteIfExists(path);
    }
}
