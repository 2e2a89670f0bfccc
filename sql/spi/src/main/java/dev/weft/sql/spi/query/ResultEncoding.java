package dev.weft.sql.spi.query;

/**
 * The names by which {@code weft unload} asks for a result as the bytes of a file. When the session property names a format, the
 * engine passes the finished plan's rows through the table function.
 */
public final class ResultEncoding {
    public static final String PROPERTY = "unload_format";
    public static final String FUNCTION = "encode_rows";
    public static final String INPUT = "INPUT";
    public static final String FORMAT = "FORMAT";

    private ResultEncoding() {}
}
