package dev.weft.sql.lake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.iceberg.Files;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShortFileMendsTest {
    /** Each record has 150 bytes. */
    @ParameterizedTest
    @CsvSource({
        "64000, 0, true",
        "64000, 1, false",
        "64000, 160, false",
        "64000, 426, false",
        "64000, 427, true",
        "64000, 428, false",
        "64000, 854, true",
        "16000, 107, true",
        "16000, 108, false"
    })
    void aListCouldGoOnOnlyWhereAWriterEndsABlock(int blockBytes, int records, boolean couldGoOn, @TempDir File dir)
            throws IOException {
        var list = new File(dir, "list.avro");
        try (var writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
            writer.setCodec(CodecFactory.deflateCodec(1))
                    .setSyncInterval(blockBytes)
                    .create(Schema.create(Schema.Type.STRING), list);
            for (int record = 0; record < records; record++) {
                writer.append("x".repeat(148));
            }
        }

        assertThat(ShortFileMends.couldGoOn(Files.localInput(list))).isEqualTo(couldGoOn);
    }
}
