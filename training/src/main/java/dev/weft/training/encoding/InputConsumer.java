package dev.weft.training.encoding;

/** Takes those inputs of an example that are not zero, in the order of their positions. */
public interface InputConsumer {
    void accept(int position, float value);
}
