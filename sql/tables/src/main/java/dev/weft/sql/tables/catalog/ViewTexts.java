package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.cluster.base.Json;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdJavaDecompressor;
import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;

/**
 * The long parts of a {@link Relation.View}. They hold one query up to three times, and a table's columns once for each use. Zstandard finds
 * such repeats megabytes apart, as gzip would not.
 */
record ViewTexts(
        String definition,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> before) {
    /** It looks back four megabytes. The library has only its default level, and one megabyte, on a platform for which it brings no code. */
    private static final int LEVEL = 9;

    String packed() {
        byte[] json = Json.toBytes(this);
        ZstdCompressor zstd = ZstdNativeCompressor.isEnabled() ? ZstdCompressor.create(LEVEL) : ZstdCompressor.create();
        byte[] frame = new byte[zstd.maxCompressedLength(json.length)];
        int length = zstd.compress(json, 0, json.length, frame, 0, frame.length);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(frame, length));
    }

    static ViewTexts unpacked(String packed) {
        byte[] frame = Base64.getDecoder().decode(packed);
        var zstd = new ZstdJavaDecompressor();
        byte[] json = new byte[Math.toIntExact(zstd.getDecompressedSize(frame, 0, frame.length))];
        zstd.decompress(frame, 0, frame.length, json, 0, json.length);
        return Json.read(json, ViewTexts.class);
    }
}
