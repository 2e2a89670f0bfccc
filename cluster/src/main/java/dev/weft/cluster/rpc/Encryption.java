package dev.weft.cluster.rpc;

/** What one end asks of a link. The link is encrypted if either end asks for that. */
public enum Encryption {
    /** Asks for nothing, as on loopback, where clients are trusted, and in an operator's command. */
    UNASKED(0),
    /** Encrypts every link, also with an end that has not asked, such as a gateway that trusts its clients while passwords are replaced. */
    USUAL(3),
    /** Refuses an end that has not asked, since two of those would speak to each other in the clear. */
    REQUIRED(2);

    /** In the greeting. The code 1 stood for the first release's own encryption. */
    final byte code;

    Encryption(int code) {
        this.code = (byte) code;
    }

    public static Encryption requiredIf(boolean required) {
        return required ? REQUIRED : UNASKED;
    }
}
