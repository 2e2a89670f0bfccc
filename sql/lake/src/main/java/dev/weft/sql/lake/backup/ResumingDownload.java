package dev.weft.sql.lake.backup;

import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads an object, and asks for the rest if its connection breaks. The client repeats a request only until it has the headers. */
final class ResumingDownload extends InputStream {
    /** How often in a row it asks again without getting a byte. */
    private static final int RESUMPTIONS_MAX = 3;

    /** Sends one request. */
    interface Sender {
        ResponseInputStream<GetObjectResponse> send(GetObjectRequest request) throws IOException;
    }

    private final GetObjectRequest request;
    private final Sender sender;
    private ResponseInputStream<GetObjectResponse> rest;
    private long position;

    ResumingDownload(GetObjectRequest request, Sender sender) throws IOException {
        this.request = request;
        this.sender = sender;
        rest = sender.send(request);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        for (int resumptions = 0; ; resumptions++) {
            try {
                int count = rest.read(into, offset, length);
                position += Math.max(0, count);
                return count;
            } catch (IOException e) {
                if (resumptions == RESUMPTIONS_MAX) {
                    // The type of the cause could be one that stands for a damaged file.
                    throw new IOException("the connection keeps breaking: " + e.getMessage(), e);
                }
                rest.abort();
                rest = sender.send(request.toBuilder()
                        .range("bytes=" + position + "-")
                        .ifMatch(rest.response().eTag())
                        .build());
            }
        }
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public void close() {
        try {
            rest.close();
        } catch (IOException _) {
            // Closing reads what is left, to keep the connection. Nobody wants those bytes.
            rest.abort();
        }
    }
}
