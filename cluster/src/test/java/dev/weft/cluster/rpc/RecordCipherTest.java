package dev.weft.cluster.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import org.junit.jupiter.api.Test;

final class RecordCipherTest {
    private static final byte[] ONE_WAY = "a".repeat(32).getBytes(ISO_8859_1);
    private static final byte[] OTHER_WAY = "b".repeat(32).getBytes(ISO_8859_1);

    private final RecordCipher sender = new RecordCipher(ONE_WAY, OTHER_WAY);

    @Test
    void theTextArrivesButCannotBeReadOnTheWay() throws IOException {
        byte[] wire = Bytes.concat(seal("the weights "), seal("of layer 3"));
        assertThat(new String(wire, ISO_8859_1)).doesNotContain("weights");
        assertThat(open(wire)).isEqualTo("the weights of layer 3");
    }

    @Test
    void aChangedRepeatedOrMissingRecordIsRefused() throws IOException {
        byte[] first = seal("first");
        byte[] second = seal("second");
        assertThatThrownBy(() -> open(Bytes.concat(first, first))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> open(second)).isInstanceOf(IOException.class);
        first[6] ^= 1;
        assertThatThrownBy(() -> open(first)).isInstanceOf(IOException.class);
    }

    private byte[] seal(String text) throws IOException {
        ByteArrayOutputStream wire = new ByteArrayOutputStream();
        sender.write(Channels.newChannel(wire), new ByteBuffer[] {ByteBuffer.wrap(text.getBytes(ISO_8859_1))}, 0, 1);
        return wire.toByteArray();
    }

    private static String open(byte[] wire) throws IOException {
        RecordCipher receiver = new RecordCipher(OTHER_WAY, ONE_WAY);
        var channel = Channels.newChannel(new ByteArrayInputStream(wire));
        ByteBuffer text = ByteBuffer.allocate(100);
        while (receiver.read(channel, text) >= 0) {
            assertThat(text.hasRemaining()).isTrue();
        }
        return new String(text.array(), 0, text.position(), ISO_8859_1);
    }
}
